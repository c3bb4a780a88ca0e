package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reach.api.IdLimits;
import reach.api.Selection;
import reach.base.Words;

/// The segments that `count`, `delete` or `revert` is given.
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

  /// These segments and those under some prefixes, for a command that changes them.
  Selection selection(List<String> prefixes, boolean needsLineEnd, String command) {
    var all = new Selection(IdLists.decoded(prefixes), ids(needsLineEnd));
    require(!all.equals(Selection.NONE), "name the segments to " + command + ", or give --prefix");
    require(
        all.segments().size() <= IdLimits.PER_LIST,
        "name at most %s segments at once".formatted(Words.grouped(IdLimits.PER_LIST)));
    require(!prefixes.contains(""), "an empty --prefix would " + command + " every segment");
    return all;
  }
}
