package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import reach.catalog.StateMachine;

/// A set of words in order of arrival. A command adds one, and the empty command lists them.
final class ListMachine implements StateMachine {
  private final Set<String> words = new LinkedHashSet<>();

  static List<String> parse(byte[] saved) {
    return new String(saved, UTF_8).lines().toList();
  }

  @Override
  public void check(byte[] command) {
    require(!new String(command, UTF_8).contains("\n"), "a word has no line break");
  }

  @Override
  public boolean isRead(byte[] command) {
    return command.length == 0;
  }

  @Override
  public synchronized List<byte[]> preface() {
    return words.contains("ping") ? List.of("pong".getBytes(UTF_8)) : List.of();
  }

  @Override
  public synchronized byte[] apply(byte[] command) {
    if (command.length == 0) {
      return save();
    }
    words.add(new String(command, UTF_8));
    return command;
  }

  @Override
  public synchronized Supplier<byte[]> capture() {
    String saved = String.join("\n", words);
    return () -> saved.getBytes(UTF_8);
  }

  @Override
  public synchronized void restore(byte[] checkpoint) {
    words.clear();
    words.addAll(parse(checkpoint));
  }
}
