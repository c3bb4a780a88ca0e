package reach.load.row;

import static reach.load.row.ChangeColumns.NONE;
import static reach.load.row.ChangeColumns.VERSION;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.FileNames;
import reach.load.input.Input;
import reach.load.input.ReadOptions;

/// Finds the IDs among one input's columns, or in what its path and the options supply.
public final class Schema {
  private static final Set<String> ONE_SEGMENT = Set.of("segment", "segmentid");
  private static final Set<String> MANY_SEGMENTS = Set.of("segments", "segmentids", "segmentlist");
  private static final Set<String> HOUSEHOLD = Set.of("household", "householdid");
  private static final Pattern DECORATION = Pattern.compile("[\\h_\\-.\"\\uFEFF]|^#");
  private static final Pattern EXTENSIONS =
      Pattern.compile(
          "(?i)(\\.snappy|\\.gz|\\.zstd)?(" + FileNames.FORMAT + ")?(" + FileNames.PACKING + ")?$");

  private final ReadOptions options;
  private final String householdName;

  /// The columns that have one value for the whole input, as in Hive's `segment=cars/`.
  private final Map<String, String> constants = new LinkedHashMap<>();

  private final Partitions partitions;
  private final Map<String, Set<String>> exportPartitions;
  private final ChangeCodes changeCodes = new ChangeCodes();

  /// The columns that the input says it was partitioned by.
  private List<String> partitionedBy = List.of();

  public Schema(Input input, ReadOptions options) {
    this(input, options, Map.of());
  }

  /// @param exportPartitions see [Partitions#valuesIn]
  public Schema(Input input, ReadOptions options, Map<String, Set<String>> exportPartitions) {
    this.exportPartitions = exportPartitions;
    this.options = options;
    householdName = plain(options.householdColumn == null ? "household" : options.householdColumn);
    Path path = input instanceof Input.Stored stored ? stored.path() : null;
    partitions = new Partitions(path);
    constants.putAll(partitions.values());
    if (options.namesSegment()) {
      constants.keySet().removeIf(name -> !segments(List.of(name)).isEmpty());
      constants.put("segment", options.segment != null ? options.segment : stem(path));
    }
  }

  public ReadOptions options() {
    return options;
  }

  public void partitionedBy(List<String> columns) {
    partitionedBy = columns;
  }

  /// Empty unless the names give an ID, and they or the constants the other. Refuses names that
  /// give either twice.
  public Optional<IdColumns> find(List<String> names) {
    List<Integer> segments =
        segments(names).stream()
            .filter(column -> !(options.namesSegment() && isIgnored(names.get(column))))
            .toList();
    List<Integer> households = households(names);
    if (segments.isEmpty() && households.isEmpty()) {
      return Optional.empty();
    }
    List<String> all = new ArrayList<>(names);
    all.addAll(constants.keySet());
    segments = withConstants(segments, segments(all), names.size(), all);
    households = withConstants(households, households(all), names.size(), all);
    if (segments.isEmpty() || households.isEmpty()) {
      return Optional.empty();
    }
    if (options.namesSegment() && segments.getFirst() < names.size()) {
      throw unwantedSegments(names.get(segments.getFirst()));
    }
    int segment = only(segments, all, "segment");
    int household = only(households, all, "household");
    if (segment == household) {
      throw new BadInput("one column cannot hold both the segment and the household");
    }
    for (int id : List.of(segment, household)) {
      boolean given = id == segment && options.namesSegment();
      if (id >= names.size() && !given && !options.partitionSubfolders) {
        partitions.requireWhole(all.get(id), partitionedBy, this::isUsed);
      }
    }
    boolean listed =
        options.listSeparator() != null || MANY_SEGMENTS.contains(plain(all.get(segment)));
    List<String> values = List.copyOf(constants.values());
    int op = namedColumn(options.opColumn, "op", names, all);
    if (op == segment || op == household) {
      throw new BadInput("one column cannot hold both an ID and the op");
    }
    // A row of JSON that removes may leave its day out.
    String dayName = options.dayColumn;
    String lack =
        op != NONE && dayName != null && matching(all, dayName, List.of()).isEmpty()
            ? lacking(dayName, "day", names)
            : null;
    int day = lack == null ? namedColumn(dayName, "day", names, all) : NONE;
    if (day != NONE && List.of(segment, household, op).contains(day)) {
      throw new BadInput("the day needs a column of its own");
    }
    List<Integer> versions = matching(all, VERSION, List.of());
    int version =
        op == NONE || isIgnored(VERSION) || versions.isEmpty() ? NONE : versions.getFirst();
    var change = new ChangeColumns(op, day, version, lack);
    boolean mayAdd = !options.remove && !options.erasing;
    var others =
        new OtherColumns(all, List.of(segment, household, op, day), mayAdd, options, changeCodes);
    others.setRowAdds(op == NONE);
    for (int constant = 0; constant < values.size(); constant++) {
      others.check(names.size() + constant, values.get(constant));
    }
    exportPartitions.forEach(
        (name, inExport) -> {
          if (op == NONE || !OtherColumns.isFlag(name)) {
            changeCodes.judgeWhole(name, inExport);
          }
        });
    return Optional.of(
        new IdColumns(segment, household, change, listed, names.size(), values, others));
  }

  /// A constant is a rival to a stored column, unless it is that column's copy in the path.
  private static List<Integer> withConstants(
      List<Integer> stored, List<Integer> amongAll, int firstConstant, List<String> all) {
    List<String> taken = stored.stream().map(column -> plain(all.get(column))).toList();
    return Stream.concat(
            stored.stream(),
            amongAll.stream()
                .filter(at -> at >= firstConstant && !taken.contains(plain(all.get(at)))))
        .toList();
  }

  private BadInput unwantedSegments(String column) {
    return new BadInput(
        "it has a column of segments, where households alone were expected; "
            + (options.erasing
                ? "to erase them from every segment, pass --ignore-column %s, and to take out only these pairs, use `reach load`"
                    .formatted(BadInput.quote(column))
                : "to add or remove its pairs, use `reach load` with neither --segment nor --segment-from-name"));
  }

  /// Judges what only all of the input's rows can show.
  public ChangeCodes finish() {
    changeCodes.finish();
    return changeCodes;
  }

  private boolean isIgnored(String column) {
    return options.ignoredColumns.stream().anyMatch(named -> plain(named).equals(plain(column)));
  }

  private boolean isUsed(String column) {
    return !segments(List.of(column)).isEmpty()
        || !households(List.of(column)).isEmpty()
        || Stream.of(options.opColumn, options.dayColumn)
            .anyMatch(named -> named != null && plain(named).equals(plain(column)))
        || isIgnored(column);
  }

  /// For a format in which every file or row names its columns.
  public IdColumns require(List<String> names) {
    return find(names)
        .orElseThrow(
            () ->
                new BadInput(
                    "it has the columns %s and needs %s"
                        .formatted(BadInput.quote(names), wanted())));
  }

  /// Whether the ID columns that an input needs are among these names.
  public boolean namesIds(List<String> names) {
    return !households(names).isEmpty() && (suppliesSegment() || !segments(names).isEmpty());
  }

  /// The segment that the path or an option gives to households alone.
  public Optional<String> suppliedSegment() {
    return segments(List.copyOf(constants.keySet())).stream()
        .findFirst()
        .map(List.copyOf(constants.values())::get);
  }

  /// Whether a file of households alone is enough.
  public boolean suppliesSegment() {
    return !segments(List.copyOf(constants.keySet())).isEmpty();
  }

  /// A quick test for the cells of every row: it passes the household column's names, and little
  /// else.
  public boolean mayNameHousehold(String cell) {
    int matched = 0;
    for (int at = 0; at < cell.length() && matched < householdName.length(); at++) {
      char next = cell.charAt(at);
      if (Character.toLowerCase(next) == householdName.charAt(matched)) {
        matched++;
      } else if (Character.isLetterOrDigit(next)) {
        return false;
      }
    }
    return matched == householdName.length()
        && (options.householdColumn != null || !Character.isDigit(cell.charAt(cell.length() - 1)))
        && !households(List.of(cell)).isEmpty();
  }

  /// Says which columns were looked for, and how to name others.
  public String wanted() {
    String household =
        BadInput.quote(options.householdColumn == null ? "household" : options.householdColumn);
    return suppliesSegment()
        ? "a %s column (--household-column names another)".formatted(household)
        : "a %s column and a %s column (--segment-column and --household-column name others)"
            .formatted(
                BadInput.quote(options.segmentColumn == null ? "segment" : options.segmentColumn),
                household);
  }

  /// Whether a column has one of the usual names for a single segment.
  public static boolean namesOneSegment(String column) {
    return ONE_SEGMENT.contains(plain(column));
  }

  /// A column's name without what does not matter in it.
  public static String plain(String name) {
    return DECORATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /// @param all the stored columns, and then the constants
  private static int namedColumn(
      @Nullable String name, String role, List<String> stored, List<String> all) {
    if (name == null) {
      return NONE;
    }
    List<Integer> found = matching(stored, name, List.of());
    found = found.isEmpty() ? matching(all, name, List.of()) : found;
    if (found.isEmpty()) {
      throw new BadInput(lacking(name, role, stored));
    }
    return only(found, all, role);
  }

  private static String lacking(String name, String role, List<String> stored) {
    return "it has the columns %s, and --%s-column names %s"
        .formatted(BadInput.quote(stored), role, BadInput.quote(name));
  }

  private static String stem(@Nullable Path path) {
    if (path == null) {
      throw new BadInput("a pipe has no name to take the segment from; give it with --segment");
    }
    return EXTENSIONS.matcher(String.valueOf(path.getFileName())).replaceFirst("");
  }

  private List<Integer> segments(List<String> names) {
    return matching(names, options.segmentColumn, List.of(ONE_SEGMENT, MANY_SEGMENTS));
  }

  private List<Integer> households(List<String> names) {
    return matching(names, options.householdColumn, List.of(HOUSEHOLD));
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
              .formatted(BadInput.quote(rivals), role, role));
    }
    return columns.getFirst();
  }
}
