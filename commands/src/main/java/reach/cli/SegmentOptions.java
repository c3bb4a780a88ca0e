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
import reach.api.When;
import reach.base.Words;
import reach.client.ReachClient;
import reach.load.input.ReadOptions;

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

  /// How a command that changes segments reads their files.
  static final class Reading {
    @Option(names = "--unended-line", description = ReadOptions.UNENDED_LINE)
    private boolean unendedLine;

    @Option(
        names = "--verbatim-ids",
        description = "Take the files' IDs as written, with any quotes or spaces around them.")
    private boolean verbatim;
  }

  boolean isEmpty() {
    return segments.isEmpty() && files.isEmpty();
  }

  List<String> ids(IdLists lists) {
    return lists.of(segments, files);
  }

  /// These segments and those under some prefixes, for a command that changes them.
  Selection selection(ReachClient client, List<String> prefixes, Reading reading, String command) {
    List<String> ids = new ArrayList<>(IdLists.decoded(segments));
    var lists = new IdLists(client, When.NOW);
    files.forEach(file -> ids.addAll(lists.toChange(file, reading.verbatim, !reading.unendedLine)));
    var all = new Selection(IdLists.decoded(prefixes), ids);
    require(!all.equals(Selection.NONE), "name the segments to " + command + ", or give --prefix");
    require(
        all.segments().size() <= IdLimits.PER_LIST,
        "name at most %s segments at once".formatted(Words.grouped(IdLimits.PER_LIST)));
    require(!prefixes.contains(""), "an empty --prefix would " + command + " every segment");
    return all;
  }
}
