package reach.load.row;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;

/// Splits the cells of one input's list column: `a|b`, `a;b`, `a,b`, or a list in brackets.
///
/// An input has one separator. Where two appear, either could be part of an ID, so the user is
/// asked. So they are about a separator beside a space, as names such as `Autos, Luxury` have.
public final class SegmentLists {
  private static final char HIVE = '\u0002';
  private static final String SEPARATORS = "|;," + HIVE;

  private static final String ASK = "say what separates segments with --list-separator";

  /// How feeds remove a segment, or give its lifetime, inside a list: `-7101`, `7101:-1`,
  /// `7101:1440`, `a^b`, `remove:a` and `d_unsid=7101`.
  private static final Pattern MARKED =
      Pattern.compile(
          "(?is)[-+!].*|.*[~^].*|.*[:=#@]-\\d+([:=#@].*)?|\\d+([:=#@]\\d+)+"
              + "|(.*[:=#@])?(remove|removed|delete|del|d_unsid)[:=#@].*"
              + "|.*[:=#@](remove|removed|delete|deleted|del|exited|false)");

  /// What a tool that writes no dots puts in place of the items that it leaves out.
  private static final Pattern OMISSION =
      Pattern.compile("(?s)(.*\\W)?\\d+ more( \\w+)?\\W*|.*[<\\[(]truncated.*");

  /// What a left join gives a household with no segments, and Python's empty set. `NA` may be one.
  private static final Pattern NO_LIST =
      Pattern.compile(
          "\\\\N|<NA>|set\\(\\)|NULL|null|None|NaN|nan|[\\[{(](NULL|null|None|nan)[\\]})]");

  private static final boolean[] IS_MARK = new boolean[128];

  static {
    ":=#@~^".chars().forEach(mark -> IS_MARK[mark] = true);
  }

  private final ListSigns signs;
  private final boolean chosen;
  private final boolean trim;
  private final boolean verbatim;
  private final Set<String> allowed;
  private @Nullable Character separator;
  private boolean bracketsHoldCommas;

  public SegmentLists(ReadOptions options, ListSigns signs) {
    this.signs = signs;
    separator = options.listSeparator();
    chosen = separator != null;
    trim = !Boolean.FALSE.equals(options.trim);
    verbatim = options.verbatimIds;
    allowed = options.allowedSegments;
  }

  /// Notes the separator in a cell, if it has one.
  public void learn(String cell) {
    if (chosen) {
      return;
    }
    if (BracketList.opens(cell.strip())) {
      bracketsHoldCommas |= cell.indexOf(',') >= 0;
      return;
    }
    for (int i = 0; i < SEPARATORS.length(); i++) {
      char candidate = SEPARATORS.charAt(i);
      if (cell.indexOf(candidate) >= 0) {
        if (separator != null && separator != candidate) {
          throw new BadInput(
              "the lists contain both %s and %s, as in %s; %s"
                  .formatted(
                      BadInput.quote(separator),
                      BadInput.quote(candidate),
                      BadInput.quote(cell),
                      ASK));
        }
        signs.splitAt(candidate, cell);
        separator = candidate;
      }
    }
  }

  /// Whether the lists may have this between their segments.
  public boolean maySeparate(char candidate) {
    return separator == null || separator == candidate;
  }

  /// Notes that a list has run on over the delimiter, which is then the only separator.
  public void learnRunOn(char delimiter) {
    separator = delimiter;
  }

  /// Notes that a row which ran on has been read. Its writer quotes a cell only to keep it whole.
  public void ranOn(char delimiter) {
    if (!chosen) {
      signs.doubt(delimiter, "run on over the delimiter");
    }
  }

  /// Checks the place where a list runs on from one cell into the next.
  public void checkRunOn(String before, char delimiter, String after) {
    if (!chosen && !after.isBlank() && (before.endsWith(" ") || after.startsWith(" "))) {
      throw spacedSeparator(before + delimiter + after, delimiter);
    }
  }

  private static BadInput spacedSeparator(String text, char separator) {
    return new BadInput(
        ("%s could be one segment or several; pass --list-separator %s to split it, or one that no"
                + " ID has to keep it whole")
            .formatted(BadInput.quote(text.strip()), BadInput.quote(separator)));
  }

  public List<String> split(String cell) {
    String bare = cell.strip();
    if (bare.isEmpty() || (isNoList(bare) && !verbatim && !allowed.contains(bare))) {
      return List.of();
    }
    learn(cell);
    return BracketList.opens(bare) ? bracketed(inBrackets(cell, bare)) : checked(plain(cell, bare));
  }

  /// A separator may have been chosen to keep names whole, and `None` may be one of those.
  private boolean isNoList(String cell) {
    return cell.length() <= "{NULL}".length()
        && NO_LIST.matcher(cell).matches()
        && !(chosen && cell.equals("None"));
  }

  /// Takes the items of a list in brackets. Some writers leave those off a list of one, and the
  /// comma is common in names.
  List<String> bracketed(List<String> items) {
    if (!chosen && !items.isEmpty()) {
      signs.doubt(',', "are in brackets");
      for (String item : items) {
        for (int i = 0; i < SEPARATORS.length(); i++) {
          if (item.indexOf(SEPARATORS.charAt(i)) >= 0) {
            signs.doubt(SEPARATORS.charAt(i), "have its separator inside an ID");
          }
        }
      }
    }
    return checked(items);
  }

  /// Refuses a list with an item that is more than a segment's ID.
  public List<String> checked(List<String> items) {
    // A left join gathers one null for a household with no segments.
    if (items.size() == 1 && items.getFirst().isEmpty()) {
      return List.of();
    }
    String last = items.isEmpty() ? "" : items.getLast();
    if (last.contains("more") || last.contains("trunc")) {
      refuseCut(last, OMISSION.matcher(last).matches());
    }
    for (String item : items) {
      refuseCut(item, item.startsWith("..") || item.startsWith("…"));
      if (!verbatim
          && mayBeMarked(item)
          && MARKED.matcher(item).matches()
          && !allowed.contains(item)) {
        throw new BadInput(
            ("%s looks like a segment with a mark of removal or expiry, which a load does not read;"
                    + " give removals their own rows, with --op-column, or pass --allow-segment %1$s if the"
                    + " mark is part of the ID")
                .formatted(BadInput.quote(item)));
      }
    }
    return items;
  }

  private void refuseCut(String item, boolean showsCut) {
    if (showsCut && !verbatim && !allowed.contains(item)) {
      throw new BadInput(
          ("%s shows that the list was cut short; export it whole, or pass --allow-segment %1$s if"
                  + " that is a segment")
              .formatted(BadInput.quote(item)));
    }
  }

  private static boolean mayBeMarked(String item) {
    for (int at = 0; at < item.length(); at++) {
      char next = item.charAt(at);
      if (next < IS_MARK.length && IS_MARK[next]) {
        return true;
      }
    }
    return !item.isEmpty() && "-+!".indexOf(item.charAt(0)) >= 0;
  }

  private List<String> inBrackets(String cell, String bare) {
    if (chosen && separator != null) {
      Optional<List<String>> items =
          verbatim ? Optional.empty() : BracketList.parse(bare, separator, true);
      return items.orElseGet(() -> plain(cell, bare));
    }
    return BracketList.parse(bare, ',', bracketsHoldCommas)
        .orElseThrow(
            () ->
                new BadInput(
                    "%s is not a list like [a, b] or [\"a\", \"b\"]; %s"
                        .formatted(
                            BadInput.quote(cell),
                            cell.contains("\\")
                                ? "export it as CSV, since its backslashes may be a database's escapes"
                                : ASK)));
  }

  private List<String> plain(String cell, String bare) {
    String text = trim ? bare : cell;
    if (separator == null) {
      if (bare.indexOf(' ') >= 0 || bare.indexOf('\t') >= 0 || bare.indexOf('\n') >= 0) {
        throw new BadInput(
            "%s could be one segment or several; %s".formatted(BadInput.quote(cell), ASK));
      }
    } else if (!chosen
        && bare.indexOf(' ') >= 0
        && separator != HIVE
        && (bare.contains(separator + " ") || bare.contains(" " + separator))) {
      throw spacedSeparator(cell, separator);
    }
    List<String> items = separator == null ? List.of(text) : splitAt(text, separator);
    // A tool that cuts text to a width stops anywhere, and may say so after its dots.
    String last = items.isEmpty() ? "" : items.getLast();
    refuseCut(last, last.contains("...") || last.contains("…"));
    return items;
  }

  /// A separator may end the list. An empty item elsewhere is kept, to be refused as an empty ID.
  private List<String> splitAt(String text, char at) {
    List<String> items = new ArrayList<>();
    for (int from = 0; from < text.length(); ) {
      int next = text.indexOf(at, from);
      int end = next < 0 ? text.length() : next;
      String item = text.substring(from, end);
      if (at != ' ' || !item.isEmpty()) {
        items.add(trim ? item.strip() : item);
      }
      from = end + 1;
    }
    return items;
  }
}
