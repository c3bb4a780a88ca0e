package reach.load.text;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.regex.Pattern;

/// What the first IDs of a list have in common, by which a line that is no ID stands out. Codes of
/// different kinds may share a list, so one code is odd among others only if it is very short.
final class ListShape {
  /// A file has no more headers and closing lines of one shape. More show that its IDs are mixed.
  private static final int MOST_STRAYS = 2;

  /// Notes in words run to more lines.
  private static final int MOST_PHRASES = 20;

  /// Lists that are joined have at least so many lines on average.
  private static final int LINES_TO_A_SEAM = 10;

  private static final int FEW_LENGTHS = 3;
  private static final int MOST_STEMS = 20;
  private static final int STEMS_COMPARED = 500;
  private static final int LONG_CODE = 5;
  private static final int LONG_RANDOM_CODE = 16;
  private static final int SHORTEST_DIGEST = 32;
  private static final Pattern NAME = Pattern.compile("[\\p{L} '-]+");

  /// An e-mail address, a digest, or a long number after a letter or two. No note is so.
  private static final Pattern PLAIN_ID =
      Pattern.compile(".+@.+|[\\p{XDigit}-]{16,}|\\p{L}{0,2}\\W?\\d{3,}");

  /// A digest or UUID after its source's name, as in `idfa:6d92078a-…`.
  private static final Pattern SOURCED_ID = Pattern.compile("\\$?\\w+[:|][\\p{XDigit}-]{16,}");

  /// Where a capital follows a small letter, or a digit meets a letter.
  private static final Pattern SEAM =
      Pattern.compile("[a-z](?=[A-Z])|[A-Za-z](?=\\d)|\\d(?=[A-Za-z])");

  /// `HashedEmailAddressSha256` has four seams, and 22 random characters have about nine.
  private static final int MOST_SEAMS_IN_NAME = 5;

  /// What tools call a first column, such as `V1`, `f0_` or `column00`.
  private static final Pattern FIRST_COLUMN = Pattern.compile("\\D*0?[01]\\D*");

  /// A long number that starts with no year, after any word. No tool names a column so.
  private static final Pattern NUMBERED_ID = Pattern.compile("[\\p{L}_-]+(?!20)\\d{4,}");

  private static final Pattern PROPER_NAME =
      Pattern.compile("(?:[\\p{Lu}\\d][\\p{L}\\d.'-]*+ ?)++");

  /// The start of XML or HTML.
  private static final Pattern MARKUP =
      Pattern.compile("(?i)<(\\?xml|!doctype|html|(\\w+)>.*</\\2>).*");

  /// What servers and tools answer in one word.
  private static final Pattern FAILURE =
      Pattern.compile(
          "(?i)(forbidden|unauthori[sz]ed|fail(ed|ure)|timeout|nosuch(key|bucket)|not[_-]?found"
              + "|[a-z._-]*(denied|unavailable|exception)|((?-i:[A-Z][a-z]{2,}))*error)([.!]|:.*)?");

  /// Any word that is not in small letters, or the status of a failed request.
  private static final Pattern LIKE_FAILURE =
      Pattern.compile("\\p{Lu}[\\p{L}_.:!-]+|40[0134]|429|50[0234]");

  private final int size;
  private final int codes;
  private final boolean hasZero;
  private final boolean startsWithCode;
  private final Map<IdShape, Integer> counts = new EnumMap<>(IdShape.class);

  /// The distinct lengths of the codes that are no e-mail addresses, in order.
  private final int[] lengths;

  /// The length of the shortest code, but for a few that may be strays.
  private final int usualLeast;

  /// The length of the longest ID, but for a few that may each be two.
  private final int usualMost;

  /// Whether the codes' letters vary. Such an ID now and then has no digit, or starts with `--`.
  private final boolean random;

  /// @param ids in their order, with no spaces around them
  ListShape(SequencedSet<String> ids) {
    size = ids.size();
    hasZero = ids.contains("0");
    startsWithCode = !ids.isEmpty() && IdShape.of(ids.getFirst()) == IdShape.CODE;
    ids.forEach(id -> counts.merge(IdShape.of(id), 1, Integer::sum));
    List<String> all = ids.stream().filter(id -> IdShape.of(id) == IdShape.CODE).toList();
    codes = all.size();
    usualLeast =
        all.stream().mapToInt(String::length).sorted().skip(MOST_STRAYS).findFirst().orElse(0);
    int longest = Math.max(Math.min(MOST_STRAYS, size / 2), size / LINES_TO_A_SEAM);
    usualMost =
        ids.stream().mapToInt(String::length).sorted().limit(size - longest).max().orElse(0);
    List<String> bare = all.stream().filter(id -> !id.contains("@")).toList();
    lengths = bare.stream().mapToInt(String::length).distinct().sorted().toArray();
    long stems = bare.stream().limit(STEMS_COMPARED).map(IdShape::stem).distinct().count();
    random = stems > Math.clamp(bare.size() / 2, 1, MOST_STEMS);
  }

  /// How many of the IDs are codes.
  int codes() {
    return codes;
  }

  boolean isOverlong(int length) {
    return length > usualMost;
  }

  /// Whether the codes have few lengths, and none comes between the usual ones and this. Among
  /// codes of many lengths, any may be the sum of two others.
  boolean standsApart(int length) {
    return Arrays.stream(lengths).filter(each -> each <= usualMost).count() <= FEW_LENGTHS
        && Arrays.stream(lengths).noneMatch(each -> each > usualMost + 1 && each < length - 2);
  }

  boolean hasOneLength() {
    return lengths.length > 0 && lengths[0] == usualMost;
  }

  boolean isRandom() {
    return random;
  }

  /// Whether a cell is an ID, and no word of a title: one like this list's, or a digest.
  static boolean isIdBeside(String cell, List<String> ids) {
    return IdShape.of(cell) == IdShape.CODE
        && ((cell.length() >= LONG_RANDOM_CODE && PLAIN_ID.matcher(cell).matches())
            || isGenerated(cell)
            || ids.stream().limit(STEMS_COMPARED).anyMatch(id -> areAlike(cell, id)));
  }

  private static boolean areAlike(String one, String other) {
    return (one.contains("@") && other.contains("@"))
        || (one.length() == other.length()
            && one.length() >= LONG_RANDOM_CODE
            && !one.contains("."))
        || (Math.abs(one.length() - other.length()) <= 1
            && IdShape.stem(one).equals(IdShape.stem(other)));
  }

  /// Whether a line has a shape that the list does not.
  ///
  /// @param rowsAbove a line that is this number may be the count that closes an export
  boolean isOdd(String id, long rowsAbove) {
    IdShape shape = IdShape.of(id);
    return switch (shape) {
      case CODE -> isShort(id, rowsAbove);
      case WORD -> isRare(shape) && !(random && id.length() >= lengths[0] - 2) && !isGenerated(id);
      case LABEL ->
          isRare(shape)
              && count(IdShape.WORD) <= MOST_STRAYS
              && !isAsRandom(id)
              && !isGenerated(id);
      case PHRASE ->
          count(shape) <= MOST_PHRASES
              && (startsWithCode || count(shape) <= size / 2)
              && !(count(IdShape.WORD) > codes && NAME.matcher(id).matches());
      case COMMENT -> count(shape) < size && (id.startsWith("#") || !isAsRandom(id));
    };
  }

  /// Whether all the lines of a list may be what a failed export wrote in its place. No line of
  /// such a file stands out, since it has no IDs.
  ///
  /// @param trustsNames whether `Jo Lee` and `12 Main St` are IDs, though `Not Found` looks alike
  static boolean mayBeMessage(List<String> lines, boolean trustsNames) {
    if (!lines.isEmpty() && MARKUP.matcher(lines.getFirst()).matches()) {
      return true;
    }
    var shape = new ListShape(new LinkedHashSet<>(lines));
    if (shape.size == 1
        && (FAILURE.matcher(lines.getFirst()).matches()
            || (!trustsNames && LIKE_FAILURE.matcher(lines.getFirst()).matches()))) {
      return true;
    }
    return lines.size() <= MOST_PHRASES
        && shape.codes == 0
        && 2 * lines.stream().filter(line -> line.contains(" ")).count()
            >= Math.max(1, lines.size())
        && !(trustsNames && lines.stream().allMatch(PROPER_NAME.asMatchPredicate()));
  }

  /// Whether the first cell of a column may be its name, such as `email`, `0`, `V1` or `_col0`.
  static boolean mayBeHeader(List<String> cells) {
    if (cells.isEmpty()) {
      return false;
    }
    String first = cells.getFirst();
    SequencedSet<String> others = new LinkedHashSet<>(cells);
    others.remove(first);
    var rest = new ListShape(others);
    if (others.isEmpty()
        || PLAIN_ID.matcher(first).matches()
        || isGenerated(first)
        || NUMBERED_ID.matcher(first).matches()
        || rest.isAsRandom(first)) {
      return false;
    }
    if (first.equals("0")) {
      return others.stream().noneMatch(id -> id.matches("\\d"));
    }
    IdShape shape = IdShape.of(first);
    if (shape != IdShape.CODE && shape != IdShape.LABEL) {
      return rest.count(shape) * 2 < others.size();
    }
    if (shape == IdShape.CODE && rest.spans(first, 0) && !FIRST_COLUMN.matcher(first).matches()) {
      return false;
    }
    Function<String, String> family = id -> IdShape.of(id) == IdShape.WORD ? "" : IdShape.stem(id);
    Map<String, Long> families = others.stream().collect(groupingBy(family, counting()));
    long regular =
        others.stream()
            .filter(
                id ->
                    PLAIN_ID.matcher(id).matches()
                        || rest.isAsRandom(id)
                        || families.getOrDefault(family.apply(id), 0L) > 1)
            .count();
    return !families.containsKey(family.apply(first)) && regular * 2 > others.size();
  }

  /// Whether a line is too scrambled for a column's name or a note, whatever the list is like.
  private static boolean isGenerated(String id) {
    return SOURCED_ID.matcher(id).matches()
        || (id.chars().noneMatch(next -> next == ' ' || next == ':' || next == '=')
            && SEAM.matcher(id).results().count() > MOST_SEAMS_IN_NAME);
  }

  /// Whether the codes are long enough to have come from a program.
  boolean hasLongCodes() {
    return usualLeast >= LONG_CODE;
  }

  /// Past the first rows, a 0 may start the numbers of another source.
  private boolean isShort(String id, long rowsAbove) {
    if (id.length() + 2 > usualLeast) {
      return false;
    }
    return (usualLeast >= SHORTEST_DIGEST
            && id.length() < SHORTEST_DIGEST / 2
            && !PLAIN_ID.matcher(id).matches())
        || (id.equals("0") && hasLongCodes() && hasZero)
        || (rowsAbove > MOST_STRAYS && id.equals(Long.toString(rowsAbove)));
  }

  private boolean isRare(IdShape shape) {
    return count(shape) <= MOST_STRAYS && codes > Math.max(MOST_STRAYS, 2 * count(shape) - 1);
  }

  /// Whether the codes are random, and as long as this one. They must all be long, or of about one
  /// length, since a name would otherwise fit among them.
  boolean isAsRandom(String id) {
    if (!random || id.contains(" ")) {
      return false;
    }
    int slack = lengths[0] > 2 * LONG_CODE && IdShape.of(id) == IdShape.CODE ? 1 : 0;
    return (lengths[0] >= LONG_RANDOM_CODE || lengths[lengths.length - 1] - lengths[0] <= 2)
        && spans(id, slack);
  }

  /// Whether the codes are random, and this one's length is within theirs.
  private boolean spans(String id, int slack) {
    return random
        && id.length() >= lengths[0] - slack
        && id.length() <= lengths[lengths.length - 1] + slack;
  }

  private int count(IdShape shape) {
    return Objects.requireNonNullElse(counts.get(shape), 0);
  }
}
