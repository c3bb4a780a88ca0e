package reach.load;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.FileErrors;

/// Turns the paths that a user names into inputs.
final class Inputs {
  private static final Path STANDARD_INPUT = Path.of("-");

  private Inputs() {}

  /// Refuses a path that is missing, or a folder with no data, before anything is loaded.
  static List<Input> of(
      List<Path> paths, InputStream stdin, ReadOptions options, Consumer<String> notes) {
    List<Input> inputs = new ArrayList<>();
    for (Path path : paths) {
      try {
        if (path.equals(STANDARD_INPUT)) {
          inputs.add(new Pipe(stdin).toInput("standard input", Loader.CHECKED_BYTES));
        } else if (Files.isDirectory(path)) {
          inputs.addAll(Folder.inputs(path, options, notes));
        } else if (Files.isRegularFile(path)) {
          inputs.add(new Input.Stored(path.toString(), path, Files.size(path), false));
        } else {
          InputStream pipe = Files.newInputStream(path);
          inputs.add(new Pipe(pipe).toInput(path.toString(), Loader.CHECKED_BYTES));
        }
      } catch (IOException e) {
        throw FileErrors.cannotRead(path.toString(), e);
      } catch (UncheckedIOException e) {
        throw FileErrors.cannotRead(path.toString(), Objects.requireNonNull(e.getCause()));
      }
    }
    return inputs;
  }

  /// Refuses a load before any of it has been read.
  static Refusal refusal(String cause) {
    return new Refusal(Reason.MALFORMED, cause + ". Nothing was saved.");
  }
}
