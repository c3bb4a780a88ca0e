package reach.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static reach.base.Checks.require;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.api.IdLimits;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.load.input.BadInput;
import reach.load.row.PairCheck;
import reach.load.text.Escapes;
import reach.load.text.SegmentFile;
import reach.load.text.SegmentFile.Line;

/// Lists of segment IDs, from the command line and from files. A line that a spreadsheet may have
/// written is taken bare, unless a segment has it exactly as it is.
record IdLists(ReachClient client, When when) {
  private static final int PAGE = 1_000;

  /// Each line takes a request, and a table with no header may have any number.
  private static final int MOST_UNKNOWN = 200;

  /// The order in which a search lists IDs.
  private static final Comparator<String> BY_BYTES =
      Comparator.comparing(id -> id.getBytes(UTF_8), Arrays::compareUnsigned);

  List<String> of(List<String> ids, List<Path> files) {
    List<String> all = new ArrayList<>(decoded(ids));
    for (Path file : files) {
      List<Line> lines =
          SegmentFile.read(
              file,
              /* changes= */ false,
              /* needsLineEnd= */ false,
              this::refuseSegments,
              this::hasHad);
      all.addAll(
          unescaped(meant(withoutTotals(lines)), "name it on the command line", this::existing));
    }
    return all;
  }

  /// Keeps a segment that has such a name. An empty list would be no constraint, so none results.
  private List<Line> withoutTotals(List<Line> lines) {
    Set<String> segments =
        existing(
            lines.stream()
                .filter(IdLists::isTotal)
                .flatMap(line -> Stream.of(line.written(), line.bare())));
    List<Line> kept =
        lines.stream()
            .filter(
                line ->
                    !isTotal(line)
                        || segments.contains(line.written())
                        || segments.contains(line.bare()))
            .toList();
    return kept.isEmpty() ? lines : kept;
  }

  private static boolean isTotal(Line line) {
    return !line.hasMore() && PairCheck.isTotal(line.bare());
  }

  /// An exclusion that matches nothing is no error, so one that was pasted is read as a file's is.
  List<String> exclusions(List<String> ids, List<Path> files) {
    return of(meant(decoded(ids).stream().map(Line::of).toList()), files);
  }

  /// A line that a segment has as it is needs `verbatim`. Otherwise a repeat of a deletion would
  /// find that segment gone, and delete the bare or the decoded one.
  List<String> toChange(Path file, boolean verbatim, boolean needsLineEnd) {
    List<Line> lines =
        SegmentFile.read(
            file, /* changes= */ true, needsLineEnd, this::refuseSegments, this::hasHad);
    if (verbatim) {
      return lines.stream().map(Line::written).toList();
    }
    List<String> ids = meant(lines);
    for (int at = 0; at < ids.size(); at++) {
      Line line = lines.get(at);
      if (isTotal(line)) {
        throw new Refusal(
            Reason.MALFORMED,
            "%s: %s looks like a row of totals; remove the row, or pass --verbatim-ids if it is a segment"
                .formatted(file, BadInput.quote(line.bare())));
      }
      if (!line.hasMore() && !ids.get(at).equals(line.bare())) {
        throw twoReadings(
            line.written(),
            line.bare(),
            "pass --verbatim-ids if it is meant as written, or write it bare");
      }
    }
    return unescaped(
        ids, "pass --verbatim-ids", escaped -> escaped.filter(this::hasHad).collect(toSet()));
  }

  /// Decodes each ID that is a database's spelling of a segment.
  ///
  /// @param asWritten how to name a segment that has such a spelling itself
  /// @param rivals finds the IDs that may be meant as they are written
  private List<String> unescaped(
      List<String> ids, String asWritten, Function<Stream<String>, Set<String>> rivals) {
    Set<String> escaped =
        ids.stream().filter(id -> Escapes.areIn(id) && hasHad(Escapes.decode(id))).collect(toSet());
    Optional<String> both = rivals.apply(escaped.stream()).stream().min(BY_BYTES);
    if (both.isPresent()) {
      throw twoReadings(
          both.get(),
          Escapes.decode(both.get()),
          "remove its backslash escapes, or %s if it is meant as written".formatted(asWritten));
    }
    return ids.stream().map(id -> escaped.contains(id) ? Escapes.decode(id) : id).toList();
  }

  /// Returns the arguments, unless the JVM has put U+FFFD in place of bytes that are not UTF-8.
  static List<String> decoded(List<String> arguments) {
    for (String argument : arguments) {
      require(
          argument.indexOf('\uFFFD') < 0,
          "the argument \"%s\" is not UTF-8 text; set the terminal to UTF-8, or list IDs in a UTF-8 file"
              .formatted(argument));
    }
    return arguments;
  }

  private void refuseSegments(List<String> skipped) {
    List<String> segments = existing(skipped.stream()).stream().sorted().toList();
    require(
        segments.isEmpty(),
        BadInput.quote(segments)
            + " is a segment, but stands where a title or header would; start the file with the header segment");
  }

  private List<String> meant(List<Line> lines) {
    Set<String> existing =
        existing(
            lines.stream()
                .filter(line -> !line.written().equals(line.bare()))
                .flatMap(
                    line ->
                        line.hasMore() || line.isListed()
                            ? Stream.of(line.written(), line.bare())
                            : Stream.of(line.written())));
    refuseRows(lines, existing);
    return lines.stream().map(line -> meant(line, existing)).toList();
  }

  /// Refuses what may be the row of a table with no header: a segment's ID and more cells. A list
  /// in which some line is a segment as it stands is no table, so its `|` and `;` are part of IDs.
  /// A comma is too common for that.
  private void refuseRows(List<Line> lines, Set<String> existing) {
    List<Line> doubtful =
        lines.stream()
            .filter(line -> line.hasMore() && existing.contains(line.bare()))
            .filter(line -> !existing.contains(line.written()))
            .toList();
    if (doubtful.isEmpty()) {
      return;
    }
    boolean isNoTable =
        !existing(lines.stream().map(Line::written)).isEmpty()
            || doubtful.stream().limit(MOST_UNKNOWN).map(Line::written).anyMatch(this::hasHad);
    for (Line line : doubtful) {
      boolean isChild =
          line.written().startsWith(line.bare() + "|")
              || line.written().startsWith(line.bare() + ";");
      if (!(isChild && isNoTable) && !hasHad(line.written())) {
        throw twoReadings(
            line.written(),
            line.bare(),
            "put it in quotes if it is one ID, or name the columns in a header");
      }
    }
  }

  boolean hasHad(String id) {
    return !id.isEmpty() && id.getBytes(UTF_8).length <= IdLimits.BYTES && client.hasHadSegment(id);
  }

  private static String meant(Line line, Set<String> existing) {
    if (line.isListed()
        && line.written().equals("'" + line.bare())
        && existing.contains(line.bare())) {
      return line.bare();
    }
    if (existing.contains(line.written())) {
      return line.written();
    }
    return line.hasMore() ? line.written() : line.bare();
  }

  private static Refusal twoReadings(String written, String other, String remedy) {
    return new Refusal(
        Reason.MALFORMED,
        "%s could be a segment, or stand for %s; %s"
            .formatted(BadInput.quote(written), BadInput.quote(other), remedy));
  }

  /// Lists the segments from just before each of the IDs, so that one page settles many.
  private Set<String> existing(Stream<String> ids) {
    NavigableSet<String> sought = new TreeSet<>(BY_BYTES);
    ids.filter(id -> id.getBytes(UTF_8).length <= IdLimits.BYTES).forEach(sought::add);
    Set<String> found = new HashSet<>();
    for (String after = ""; after != null; ) {
      String next = sought.higher(after);
      if (next == null) {
        break;
      }
      String before = next.substring(0, next.offsetByCodePoints(next.length(), -1));
      String from = BY_BYTES.compare(before, after) > 0 ? before : after;
      SegmentList page =
          client.segments(new SearchRequest("", "", PAGE, from, when.snapshot(), when.cluster()));
      page.segments().stream()
          .map(SegmentList.Entry::id)
          .filter(sought::contains)
          .forEach(found::add);
      after = page.next();
    }
    return found;
  }
}
