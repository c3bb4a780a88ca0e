package reach.load.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.load.text.SegmentSheet.ABSENT;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.base.Refusal.BadRow;
import reach.io.DetailCsv;
import reach.load.input.BadInput;
import reach.load.row.ChangeCodes;
import reach.load.row.OtherColumns;
import reach.load.row.Schema;
import reach.load.text.SegmentSheet.Header;

/// Reads a file of segments' names and prices.
public final class RateCard {
  private static final int MOST_BAD_ROWS = 1000;
  private static final List<String> LISTING = List.of("segment", "size");
  private static final Pattern NAME = Pattern.compile("(segment)?name");
  private static final Pattern CPM = Pattern.compile("cpm(?:\\((\\p{Sc}|usd|eur|gbp)\\))?");

  /// Those that are no words too, as `ALL` and `TOP` are.
  private static final Pattern CURRENCY_CODE =
      Pattern.compile(
          "USD|EUR|GBP|JPY|CAD|AUD|NZD|CHF|CNY|INR|BRL|MXN|SEK|NOK|DKK|PLN|KRW|SGD|HKD|ZAR");

  private static final Pattern LIKE_PRICE = Pattern.compile("price|cpm|cmp|rate|cost");
  private static final Pattern LIKE_NAME = Pattern.compile("name|label|title");

  /// `None` and `NA` are names too.
  private static final Pattern NO_NAME =
      Pattern.compile("\\\\N|NULL|null|\\(null\\)|<NA>|NaN|nan|#N/A|#[A-Z/0]+[!?]");

  private final Header header;
  private final int segment;
  private final int name;
  private final int cpm;
  private final int currency;
  private final Apostrophes apostrophes;
  private final boolean takesBackslashes;
  private final ChangeCodes codes = new ChangeCodes();
  private final OtherColumns unread;
  private final Prices prices = new Prices();

  /// A hash of each segment's details by a hash of its ID, if some column is ignored.
  private @Nullable Long2IntMap earlier;

  /// A column with no name counts only once it has held something.
  private boolean ignoresCells;

  /// What the user has said about a card.
  public static final class Options {
    @Option(
        names = "--apostrophes",
        negatable = true,
        description =
            "Keep or drop the apostrophe of cells such as '96. Default: as the file shows.")
    @Nullable Boolean keepsApostrophes;

    @Option(
        names = "--verbatim-ids",
        description = "Take IDs and names as written, though they seem to have backslash escapes.")
    boolean verbatim;

    @Option(
        names = "--ignore-column",
        paramLabel = "NAME",
        description = "Take every row, though this column seems to end some or to hold a detail.",
        showDefaultValue = NEVER)
    List<String> ignoredColumns = new ArrayList<>();
  }

  private RateCard(Header header, Options options) {
    this.header = header;
    takesBackslashes = options.verbatim || isListing(header);
    segment = header.segment();
    name = header.column(RateCard::namesName);
    cpm = header.column(RateCard::namesCpm);
    currency = header.column(column -> Schema.plain(column).matches("(cpm)?currency(code)?|ccy"));
    Matcher priced = CPM.matcher(cpm == ABSENT ? "" : Schema.plain(header.names().get(cpm)));
    if (priced.matches() && priced.group(1) != null) {
      var _ = prices.takeCurrency(priced.group(1).toUpperCase(Locale.ROOT));
    }
    Boolean keeps = options.keepsApostrophes;
    apostrophes = new Apostrophes(keeps == null ? null : !keeps, isListing(header));
    unread =
        new OtherColumns(
            header.names(),
            List.of(segment, name, cpm),
            /* mayAdd= */ true,
            options.ignoredColumns,
            codes,
            path ->
                "keep only the current rows, and pass --ignore-column "
                    + BadInput.quote(path.strip()));
  }

  /// Gives the valid rows to `sink`, and returns the first of the others.
  ///
  /// @param mayBeSegment whether the cluster may ever have had an ID
  public static List<BadRow> read(
      InputStream in,
      Options options,
      Predicate<String> mayBeSegment,
      Consumer<String> notes,
      Consumer<DetailCsv.Row> sink)
      throws IOException {
    var sheet = new SegmentSheet(in);
    List<BadRow> bad = new ArrayList<>();
    Consumer<BadInput> refuse =
        fault -> {
          if (bad.size() < MOST_BAD_ROWS) {
            bad.add(new BadRow((int) sheet.line(), String.valueOf(fault.getMessage())));
          }
        };
    try {
      var card = new RateCard(headerOf(sheet), options);
      card.checkOtherColumns(notes);
      sheet.readRows(
          card.header,
          Math.max(card.segment, Math.max(card.name, card.cpm)),
          mayBeSegment,
          cells -> {
            try {
              sink.accept(card.row(cells));
            } catch (BadInput fault) {
              refuse.accept(fault);
            }
          });
      card.apostrophes.finish();
      card.codes.finish();
    } catch (BadInput fault) {
      refuse.accept(fault);
    }
    return bad;
  }

  private static Header headerOf(SegmentSheet sheet) {
    return sheet
        .header(line -> line.names().stream().anyMatch(RateCard::namesDetail))
        .orElseThrow(
            () -> new BadInput("the header must have segment, and one or both of name and cpm"));
  }

  /// Whether it starts as `reach segments --csv` does, less any column of details. That has no
  /// tabs.
  private static boolean isListing(Header header) {
    return header.delimiter() != '\t'
        && header.names().stream()
            .map(Schema::plain)
            .limit(LISTING.size())
            .toList()
            .equals(LISTING);
  }

  static boolean namesDetail(String column) {
    return namesName(column) || namesCpm(column);
  }

  private static boolean namesName(String column) {
    return NAME.matcher(Schema.plain(column)).matches();
  }

  private static boolean namesCpm(String column) {
    return CPM.matcher(Schema.plain(column)).matches();
  }

  /// One of them may be meant as the detail that the header lacks.
  private void checkOtherColumns(Consumer<String> notes) {
    List<String> others =
        IntStream.range(0, header.names().size())
            .filter(column -> !isRead(column))
            .mapToObj(header.names()::get)
            .filter(column -> !column.isBlank() && !Schema.plain(column).equals("size"))
            .toList();
    for (String column : others) {
      boolean mayBePrice = cpm == ABSENT && LIKE_PRICE.matcher(Schema.plain(column)).find();
      if ((mayBePrice || (name == ABSENT && LIKE_NAME.matcher(Schema.plain(column)).find()))
          && unread.isWatched(header.names().indexOf(column))) {
        throw new BadInput(
            "the column %s may hold the %s; call it so, or pass --ignore-column %1$s"
                .formatted(BadInput.quote(column), mayBePrice ? "cpm" : "name"));
      }
    }
    if (!others.isEmpty()) {
      notes.accept("ignored the columns " + BadInput.quote(others));
    }
    ignoresCells = !others.isEmpty();
    if (ignoresCells || header.names().stream().anyMatch(String::isBlank)) {
      earlier = new Long2IntOpenHashMap();
    }
  }

  private boolean isRead(int column) {
    return column == segment || column == name || column == cpm;
  }

  private DetailCsv.Row row(List<String> cells) {
    header.checkWidth(cells);
    if (mayHaveShifted(cells)) {
      throw new BadInput(
          BadInput.quote(cells)
              + " has a cell with no column's name; name it, or put quotes around a cell that contains the delimiter");
    }
    if (name != ABSENT && NO_NAME.matcher(cells.get(name)).matches()) {
      throw new BadInput(
          "the name %s looks like a marker for a missing value; empty the cell to clear the name"
              .formatted(BadInput.quote(cells.get(name))));
    }
    for (int column = 0; column < cells.size(); column++) {
      unread.check(column, cells.get(column));
      if (column < header.names().size() && header.names().get(column).isBlank()) {
        noteUnnamed(cells.get(column).strip());
      }
    }
    if (cpm != ABSENT
        && currency != ABSENT
        && !cells.get(cpm).isBlank()
        && !cells.get(currency).isBlank()) {
      var _ = prices.takeCurrency(cells.get(currency).strip().toUpperCase(Locale.ROOT));
    }
    var row =
        new DetailCsv.Row(
            text(cells.get(segment), "segment"),
            name == ABSENT ? null : text(cells.get(name), "name"),
            cpm == ABSENT ? null : prices.read(cells.get(cpm)));
    Optional<String> fault = row.fault();
    if (fault.isPresent()) {
      throw new BadInput(fault.get());
    }
    refuseSecondVersion(row);
    return row;
  }

  private void noteUnnamed(String cell) {
    ignoresCells |= !cell.isEmpty();
    if (cpm != ABSENT && CURRENCY_CODE.matcher(cell).matches()) {
      var _ = prices.takeCurrency(cell);
    }
  }

  /// A column that is ignored may be a date or a region, and then the last row has no better claim.
  private void refuseSecondVersion(DetailCsv.Row row) {
    if (earlier == null) {
      return;
    }
    String id = new String(row.segment(), UTF_8);
    int details = Hashing.xxh3_64().hashCharsToInt(Arrays.toString(row.name()) + row.cpm());
    long key = Hashing.xxh3_64().hashBytesToLong(row.segment());
    if (earlier.mergeInt(key, details, (first, _) -> first) != details && ignoresCells) {
      throw new BadInput(
          BadInput.quote(id)
              + " has other details above, and an ignored column may say which hold; keep only the current rows");
    }
  }

  /// A column that is ignored would hide the second half of `2,8` or `Autos, Luxury`.
  private boolean mayHaveShifted(List<String> cells) {
    int named = RowShape.filled(header.names());
    return isRead(named - 1)
        ? cells.size() > named && !cells.get(named).isBlank()
        : cells.size() > header.names().size();
  }

  private byte[] text(String cell, String role) {
    if (!takesBackslashes && (Escapes.areIn(cell) || cell.endsWith("\\"))) {
      throw Escapes.refusal(role, cell);
    }
    return apostrophes.read(SegmentSheet.decoded(cell, role)).getBytes(UTF_8);
  }
}
