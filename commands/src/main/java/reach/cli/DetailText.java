package reach.cli;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.SegmentList;

/// Segments' names and prices, as the last columns of a table or of CSV.
final class DetailText {
  /// A longer ID moves only its own name.
  private static final int WIDEST_ID = 48;

  private DetailText() {}

  /// A table with some columns of figures first. Their first row is the headings.
  static List<String> after(List<List<String>> figures, List<SegmentList.Entry> segments) {
    List<String> left = Columns.ofNumbers(figures);
    List<String> right = lines(segments);
    return IntStream.range(0, left.size())
        .mapToObj(i -> left.get(i) + "  " + right.get(i))
        .toList();
  }

  /// A heading, and then each segment's share of a seed, price, ID and name. A detail that none has
  /// gets no column.
  static List<String> lines(List<SegmentList.Entry> segments) {
    List<String> prices =
        column("cpm", segments, each -> each.cpm() == null ? "" : price(each.cpm()));
    List<String> ids = column("segment", segments, SegmentList.Entry::id);
    List<String> names = column("name", segments, each -> requireNonNullElse(each.name(), ""));
    List<String> shares = SeedText.columns(segments);
    String priceFormat = widthOf(prices) == 0 ? "%s" : "%" + widthOf(prices) + "s  ";
    String namedFormat = "%-" + Math.min(WIDEST_ID, widthOf(ids)) + "s  %s";
    return IntStream.range(0, ids.size())
        .mapToObj(
            i ->
                shares.get(i)
                    + priceFormat.formatted(prices.get(i))
                    + (names.get(i).isEmpty()
                        ? ids.get(i)
                        : namedFormat.formatted(ids.get(i), names.get(i))))
        .toList();
  }

  private static List<String> column(
      String heading, List<SegmentList.Entry> segments, Function<SegmentList.Entry, String> cell) {
    List<String> cells = segments.stream().map(cell).map(Terminal::printable).toList();
    return Stream.concat(Stream.of(widthOf(cells) == 0 ? "" : heading), cells.stream()).toList();
  }

  private static int widthOf(List<String> cells) {
    return cells.stream().mapToInt(String::length).max().orElse(0);
  }

  /// With two decimals, or three if it needs them.
  private static String price(BigDecimal cpm) {
    return cpm.setScale(Math.max(2, cpm.scale())).toPlainString();
  }

  /// The cells `name` and `cpm`, each after a comma.
  static String cells(@Nullable String name, @Nullable BigDecimal cpm) {
    return ","
        + (name == null ? "" : AnswerText.cell(name))
        + ","
        + (cpm == null ? "" : cpm.toPlainString());
  }
}
