package reach.runtime;

import java.io.File;
import java.nio.file.Path;
import java.util.stream.Stream;

/// Lists the folders of nodes that are running.
public final class LiveFiles {
  private LiveFiles() {}

  /// Like [java.nio.file.Files#walk], which fails if a file is renamed or deleted meanwhile.
  public static Stream<Path> walk(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? Stream.of(path)
        : Stream.concat(
            Stream.of(path), Stream.of(children).map(File::toPath).flatMap(LiveFiles::walk));
  }
}
