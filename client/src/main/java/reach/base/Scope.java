package reach.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/// The segments whose IDs start with any of a few prefixes, such as those that a token may use.
public final class Scope {
  public static final Scope ALL = new Scope(List.of(""));

  private static final int QUOTED_CHARACTERS = 256;
  private static final int QUOTED_PREFIXES = 3;

  private final List<String> prefixes;
  private final byte[][] encoded;

  public Scope(List<String> prefixes) {
    this.prefixes = List.copyOf(prefixes);
    encoded = prefixes.stream().map(prefix -> prefix.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  public List<String> prefixes() {
    return prefixes;
  }

  public boolean isAll() {
    return prefixes.contains("");
  }

  /// Whether it has the segment with this ID, and so every one that starts with it.
  public boolean covers(String id) {
    return prefixes.stream().anyMatch(id::startsWith);
  }

  /// The same for an ID in UTF-8.
  public boolean covers(byte[] bytes, int start, int length) {
    for (byte[] prefix : encoded) {
      if (prefix.length <= length
          && Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length)) {
        return true;
      }
    }
    return false;
  }

  /// The prefixes that select just those of its segments that some others select.
  public List<String> narrow(List<String> others) {
    return others.stream()
        .flatMap(
            other ->
                covers(other)
                    ? Stream.of(other)
                    : prefixes.stream().filter(own -> own.startsWith(other)))
        .distinct()
        .toList();
  }

  /// Why a token with this scope may not name an ID or a prefix.
  public String objectionTo(String id) {
    return "%s is outside the token's prefixes (%s)".formatted(quoted(id), this);
  }

  /// The first few prefixes, for a message.
  @Override
  public String toString() {
    return prefixes.stream().limit(QUOTED_PREFIXES).map(Scope::quoted).collect(joining(", "))
        + (prefixes.size() > QUOTED_PREFIXES ? ", ..." : "");
  }

  private static String quoted(String text) {
    return Words.quoted(text, QUOTED_CHARACTERS);
  }
}
