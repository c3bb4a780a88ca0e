package reach.load.folder;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOSupplier;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.FileErrors;
import reach.load.input.Input;
import reach.load.input.Pipe;
import reach.load.input.ReadOptions;
import reach.load.text.TextHeader;

/// Turns the paths that a user names into inputs.
public final class Inputs {
  /// How much input, as it is stored, is checked first. That takes a second or two.
  public static final int CHECKED_BYTES = 32 * 1024 * 1024;

  private static final Path STANDARD_INPUT = Path.of("-");

  private Inputs() {}

  /// Refuses a path that is missing, or a folder with no data, before anything is loaded.
  ///
  /// It waits for each pipe to end or to prove long or slow. Once one has proved so, it does not
  /// wait for the others, since that one's rows must not.
  public static List<Input> of(
      List<Path> paths, InputStream stdin, ReadOptions options, Consumer<String> notes) {
    List<Input> inputs = new ArrayList<>();
    for (Path path : paths) {
      try {
        if (path.equals(STANDARD_INPUT)) {
          inputs.add(awaited("standard input", () -> stdin));
        } else if (Files.isDirectory(path)) {
          inputs.addAll(Folder.inputs(path, options, notes));
        } else if (Files.isRegularFile(path)) {
          inputs.add(new Input.Stored(path.toString(), path, Files.size(path), false));
        } else {
          path.getFileSystem().provider().checkAccess(path, AccessMode.READ);
          inputs.add(awaited(path.toString(), () -> Files.newInputStream(path)));
        }
      } catch (IOException e) {
        throw FileErrors.cannotRead(path.toString(), e);
      } catch (UncheckedIOException e) {
        throw FileErrors.cannotRead(path.toString(), Objects.requireNonNull(e.getCause()));
      }
    }
    awaitPipes(inputs);
    return inputs;
  }

  /// Refuses a load before any of it has been read.
  public static Refusal refusal(String cause) {
    return new Refusal(Reason.MALFORMED, cause + ". Nothing was saved.");
  }

  /// Even opening a named pipe waits for its writer.
  private static Input awaited(String name, IOSupplier<InputStream> pipe) {
    IOSupplier<Input> start =
        () -> new Pipe(pipe.get()).toInput(name, CHECKED_BYTES, TextHeader::usableLines);
    return new Input.Awaited(name, CompletableFuture.supplyAsync(start.asSupplier(), Pipe.THREADS));
  }

  private static void awaitPipes(List<Input> inputs) {
    while (inputs.stream().noneMatch(Input.Piped.class::isInstance)) {
      CompletableFuture<?>[] starts =
          inputs.stream()
              .filter(Input.Awaited.class::isInstance)
              .map(input -> ((Input.Awaited) input).start())
              .toArray(CompletableFuture<?>[]::new);
      if (starts.length == 0) {
        return;
      }
      CompletableFuture.anyOf(starts).exceptionally(failure -> failure).join();
      inputs.replaceAll(Inputs::settledIfKnown);
    }
  }

  private static Input settledIfKnown(Input input) {
    try {
      return input instanceof Input.Awaited pipe && pipe.start().isDone() ? pipe.settled() : input;
    } catch (IOException e) {
      throw FileErrors.cannotRead(input.name(), e);
    }
  }
}
