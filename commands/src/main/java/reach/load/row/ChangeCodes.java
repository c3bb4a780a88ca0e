package reach.load.row;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import reach.load.input.BadInput;

/// Finds a column of an input or an export that holds nothing but the letters with which a log of
/// changes marks its rows, such as `I`, `U` and `D`. Grades and parties have a `D` too, but beside
/// other letters. It also finds a [Flag] that ends some rows, or all.
public final class ChangeCodes {
  /// Each set in the order of its characters.
  private static final Pattern OF_CHANGES = Pattern.compile("DIU?|DU|AC?DM?U?|CDR?U?|AR|\\+-");

  /// Under a name with a subject of its own, fewer letters are rather grades, parties or flights.
  private static final Pattern ONLY_OF_CHANGES = Pattern.compile("DIU|AC?D(M|U|MU)|CDR?U");

  /// Each stands for its first letter.
  private static final Pattern SHORT_FORM =
      Pattern.compile("(?i)add(ed)?|ins(ert(ed)?)?|upd(ated?)?|mod|chg|del|drop(ped)?");

  /// Spreadsheets write these in their user's language, and Access writes -1 for yes.
  private static final Pattern YES =
      Pattern.compile("(?iu)yes|true|wahr|waar|vrai|vero|verdad(ero|eiro)|ja|oui|s[iíì]|sim|-1");

  private static final Pattern NO =
      Pattern.compile("(?iu)no|false|falsch|onwaar|faux|falso|nein|nee|nej|non|n[aã]o");

  private static final Pattern WORDS = Pattern.compile("\\D{2,}");
  private static final Pattern GAP =
      Pattern.compile("(?i)\\\\N|[(<#]?(null|n/?a)[)>]?|none|nil|unknown|undefined|pending|\\.");
  private static final Pattern OF_A_FLOAT = Pattern.compile("(?<=\\d)[.,]0+$|^(?i:nan)$");

  /// By then a column that is not sorted has shown its other values, and a long input need not end
  /// first.
  private static final int ENOUGH_VALUES = 1000;

  private static final int MOST_COLUMNS = 1024;
  private static final int MOST_CODES = 16;

  private final Map<String, Column> columns = new LinkedHashMap<>();

  /// What one column has held.
  static final class Column {
    private final Function<String, BadInput> refusal;
    private final SortedSet<String> codes = new TreeSet<>();
    private final Flag flag;
    private final String name;
    private boolean hasOtherValues;
    private boolean isUnsorted;
    private String last = "";
    private long values;

    private Column(String name, Flag flag, Function<String, BadInput> refusal) {
      this.name = name;
      this.flag = flag;
      this.refusal = refusal;
    }

    boolean isFlag() {
      return flag != Flag.NONE;
    }

    void note(String written) {
      String value = isFlag() ? answerIn(written) : written;
      if (flag.isDeniedBy(value)) {
        throw refusal.apply("says " + BadInput.quote(written));
      }
      if (isFlag()
          && !hasOtherValues
          && (flag.isTelling() ? WORDS : GAP).matcher(value).matches()) {
        return;
      }
      hasOtherValues =
          hasOtherValues || (value.length() > 1 && !SHORT_FORM.matcher(value).matches());
      if (!hasOtherValues && !value.isEmpty()) {
        String code = String.valueOf(Character.toUpperCase(value.charAt(0)));
        isUnsorted |= !codes.add(code) && !code.equals(last);
        last = code;
        if (++values % ENOUGH_VALUES == 0 && (isUnsorted || flag.endsSomeRow(code))) {
          judge();
        }
      }
    }

    private void judge() {
      String all = String.join("", codes);
      Pattern ofChanges = Subjects.explains(name, all) ? ONLY_OF_CHANGES : OF_CHANGES;
      if (!hasOtherValues && (ofChanges.matcher(all).matches() || flag.endsSomeRow(all))) {
        throw refusal.apply(
            "has only %s, which may mark rows as %s"
                .formatted(
                    String.join(", ", codes), codes.size() == 1 ? "deleted" : "added and deleted"));
      }
    }
  }

  /// `Y` or `N` for any word that means one of them.
  private static String answerIn(String written) {
    String value = whole(written);
    if (value.length() < 2) {
      return value;
    }
    return YES.matcher(value).matches() ? "Y" : NO.matcher(value).matches() ? "N" : value;
  }

  /// A whole number or a gap, as it was before pandas made floats of its column.
  static String whole(String value) {
    return value.length() < 3 ? value : OF_A_FLOAT.matcher(value).replaceFirst("");
  }

  /// @param refusal is given what was found
  Column of(String name, Flag flag, Function<String, BadInput> refusal) {
    Column column = columns.getOrDefault(name, new Column(name, flag, refusal));
    if (columns.size() < MOST_COLUMNS) {
      columns.put(name, column);
    }
    return column;
  }

  /// Judges a column at once, given all the values that it has in the export.
  void judgeWhole(String name, Set<String> values) {
    Column column = columns.get(name);
    if (column != null && values.size() <= MOST_CODES) {
      values.forEach(column::note);
      column.judge();
    }
  }

  /// Adds what another part of the export has held, since each may have just one of the codes.
  public void addAll(ChangeCodes part) {
    part.columns.forEach(
        (name, other) -> {
          Column column = of(name, other.flag, other.refusal);
          column.codes.addAll(other.codes);
          column.hasOtherValues |= other.hasOtherValues;
        });
  }

  public void finish() {
    columns.values().forEach(Column::judge);
  }
}
