package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// The segments that `count` or `delete` is given.
final class SegmentOptions {
  @Parameters(
      paramLabel = "SEGMENT",
      description = "The segments to ${COMMAND-NAME}.",
      showDefaultValue = NEVER)
  private List<String> segments = new ArrayList<>();

  @Option(
      names = "--segment-file",
      paramLabel = "FILE",
      description = "More segments, from a file with one ID a line.",
      showDefaultValue = NEVER)
  private List<Path> files = new ArrayList<>();

  List<String> ids() {
    return ids(false);
  }

  /// @param needsLineEnd whether to refuse a file that may be cut inside its last ID
  List<String> ids(boolean needsLineEnd) {
    return IdLists.of(segments, files, needsLineEnd);
  }
}
