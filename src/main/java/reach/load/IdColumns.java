package reach.load;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Which columns of a header hold the IDs.
///
/// @param listed whether the segment column holds a list of segments
record IdColumns(int segment, int household, boolean listed) {
  private static final Set<String> ONE_SEGMENT = Set.of("segment", "segmentid");
  private static final Set<String> MANY_SEGMENTS = Set.of("segments", "segmentids", "segmentlist");
  private static final Set<String> HOUSEHOLD = Set.of("household", "householdid");
  private static final Pattern DECORATION = Pattern.compile("[\\h_\\-.\\uFEFF]|^#");
  private static final int NAMES_SHOWN = 8;

  /// Empty unless the names have both columns. Refuses names that have either one twice.
  static Optional<IdColumns> find(List<String> names, Layout layout) {
    List<Integer> segments =
        matching(names, layout.segmentColumn(), List.of(ONE_SEGMENT, MANY_SEGMENTS));
    List<Integer> households = matching(names, layout.householdColumn(), List.of(HOUSEHOLD));
    if (segments.isEmpty() || households.isEmpty()) {
      return Optional.empty();
    }
    int segment = only(segments, names, "segment");
    int household = only(households, names, "household");
    if (segment == household) {
      throw new BadInput("one column cannot hold both the segment and the household");
    }
    boolean listed =
        layout.listSeparator() != null || MANY_SEGMENTS.contains(plain(names.get(segment)));
    return Optional.of(new IdColumns(segment, household, listed));
  }

  /// Says which columns were looked for, and how to name others.
  static String wanted(Layout layout) {
    return "a %s column and a %s column (--segment-column and --household-column name others)"
        .formatted(
            BadInput.quote(layout.segmentColumn() == null ? "segment" : layout.segmentColumn()),
            BadInput.quote(
                layout.householdColumn() == null ? "household" : layout.householdColumn()));
  }

  static String show(List<String> names) {
    return names.stream().limit(NAMES_SHOWN).map(BadInput::quote).collect(joining(", "));
  }

  private static List<Integer> matching(
      List<String> names, @Nullable String chosen, List<Set<String>> usual) {
    if (chosen != null && names.contains(chosen)) {
      return IntStream.range(0, names.size())
          .filter(column -> names.get(column).equals(chosen))
          .boxed()
          .toList();
    }
    List<Set<String>> accepted = chosen == null ? usual : List.of(Set.of(plain(chosen)));
    return IntStream.range(0, names.size())
        .filter(column -> accepted.stream().anyMatch(set -> set.contains(plain(names.get(column)))))
        .boxed()
        .toList();
  }

  private static int only(List<Integer> columns, List<String> names, String role) {
    if (columns.size() > 1) {
      List<String> rivals = columns.stream().map(names::get).toList();
      throw new BadInput(
          "the columns %s could each be the %s; rename one, or choose with --%s-column"
              .formatted(show(rivals), role, role));
    }
    return columns.getFirst();
  }

  private static String plain(String name) {
    return DECORATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
