package reach.load.text;

import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.load.row.ColumnNames;

/// Finds a line of a list that holds more than one ID: two columns with a space between them, or
/// the seam of two joined files, of which the first had no last line end.
final class DoubleLines {
  /// Shorter IDs differ too much in length for one to be told from two.
  private static final int SHORTEST_ID = 4;

  /// An ID may end in a shorter name by chance.
  private static final int TELLING_NAME = 5;

  /// A date, an e-mail address or a long code. No word of a name or a street address is one.
  private static final Pattern WHOLE_VALUE =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d.*|\\d\\d?[/.]\\d\\d?[/.]\\d+|.+@.+|.*\\d{6}.*|(?=.*\\d).{16,}");

  private static final Pattern RANDOM = Pattern.compile("[\\w+/=-]+");

  /// The headers that a joined file may have, less any in which the IDs themselves end.
  private final List<String> names;

  DoubleLines(TextHeader header) {
    List<String> ids = header.cells(0);
    names =
        Stream.of(header.names().getFirst().strip(), "household", "household_id")
            .distinct()
            .filter(
                name ->
                    ids.stream().filter(id -> endsIn(id, name)).count()
                        <= Math.max(1, ids.size() / 2))
            .toList();
  }

  static boolean hasTwoColumns(String line) {
    return line.indexOf(' ') >= 0
        && Stream.of(line.split(" ", -1)).anyMatch(WHOLE_VALUE.asMatchPredicate());
  }

  /// @param above empty for the first line
  /// @param below empty for the last. It may wait for a stream, so it is asked only of a long line.
  boolean isSeam(String line, ListShape shape, String above, Supplier<String> below) {
    for (String name : names) {
      if (endsIn(line, name) && isIdAndName(line, name, shape)) {
        return true;
      }
    }
    if (above.indexOf('@') >= 0 && hasTwoAddresses(line) && !hasTwoAddresses(above)) {
      return true;
    }
    if (line.length() < 2 * SHORTEST_ID
        || !shape.isOverlong(line.length() - 1)
        || !shape.standsApart(line.length())) {
      return false;
    }
    String next = below.get();
    String first = above.isEmpty() ? next : above;
    // Between two quoted cells, a parser leaves one quote.
    return isJoined(line.replace("\"", ""), first, next.isEmpty() ? first : next, shape);
  }

  private static boolean isIdAndName(String line, String name, ListShape shape) {
    int seam = line.length() - name.length();
    return name.length() >= TELLING_NAME
        ? ".-_/@ ".indexOf(line.charAt(seam - 1)) < 0
        : name.length() > 1
            && shape.hasOneLength()
            && shape.isOverlong(seam + 1)
            && !shape.isOverlong(seam);
  }

  private static boolean isJoined(String line, String first, String second, ListShape shape) {
    int slack = shape.hasOneLength() || shape.isRandom() ? 0 : 1;
    return IntStream.rangeClosed(first.length() - slack, first.length() + slack)
        .filter(seam -> seam >= SHORTEST_ID && seam < line.length())
        .filter(seam -> isLike(line.substring(0, seam), first, slack, shape))
        .mapToObj(line::substring)
        .anyMatch(rest -> ColumnNames.isName(rest) || isLike(rest, second, slack, shape));
  }

  private static boolean isLike(String part, String id, int slack, ListShape shape) {
    return part.length() >= SHORTEST_ID
        && Math.abs(part.length() - id.length()) <= slack
        && (IdShape.stem(part).equals(IdShape.stem(id))
            || (shape.isRandom() && RANDOM.matcher(part + id).matches()));
  }

  private static boolean hasTwoAddresses(String line) {
    return line.indexOf('@') != line.lastIndexOf('@');
  }

  private static boolean endsIn(String line, String name) {
    int seam = line.length() - name.length();
    return seam > 0 && line.regionMatches(true, seam, name, 0, name.length());
  }
}
