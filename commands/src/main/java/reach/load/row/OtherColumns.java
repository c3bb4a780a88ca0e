package reach.load.row;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;

/// The columns that hold neither an ID nor the op. They are ignored, unless one says that some rows
/// remove their pair or hold only for a time: loading those rows would treat them like all others.
/// A field that is nested in such a column is held to the same rules. One thread uses it.
public final class OtherColumns {
  /// What tools that track changes put before the names of their own columns.
  private static final String TOOL = "(\\$|sys|fivetran|dbt|dlt|hoodie|scd|header(?=change|oper))?";

  /// Matches a name without its case and separators.
  private static final Pattern CHANGING_NAME =
      Pattern.compile(
          TOOL
              + "((row|record|cdc|dml|change|segment|membership|metadata\\$)?"
              + "(action|op|oper|operation|change|delta)(type|kind|code|flag|\\$)?|rowkind"
              + "|(is)?(active|inactive|member|current)(flag)?|exp(date|time|at|ts)?"
              + "|.*until|(valid|effective)(to|through|thru)(date)?|ends?(date|time|at|on|ts))");

  /// Is found in a name whose words have spaces between them, so that `grade_letter` spells
  /// nothing.
  private static final Pattern CHANGING_WORD =
      Pattern.compile(
          "delet(?!t)|remov(?!ie)|expir|opt(ed)?out|\\bopt(ed)? out|un ?subscri|suppress|tombstone"
              + "|ttl(?![ei])|\\b(valid|effective|eff|active) (to|through|thru|till|end)\\b"
              + "|(?<!\\b%s )".formatted(Subjects.OF_OTHERS)
              + "\\b(end(s|ed)?|exit(ed)?|left|revoked|deactivated|terminat(ed|ion))"
              + " ?(date|datetime|dt|dttm|day|time|timestamp|ts|at|on)\\b");

  private static final String REMOVED =
      "removed|deleted|exited|expired|unsubscribed|opted ?out|revoked|deactivated|suppressed";

  private static final String REMOVAL =
      REMOVED + "|remov(e|al)|delet(e|ion)|exit|expire|inactive|unsubscribe|opt ?out|ended|revoke";

  /// Matches a value's words. They may say what was left or why, as `Audience Exited` and `Removed
  /// from Spring Sale` do, while `Expired Warranty`, `Hair Removal`, `Product Removed` and
  /// `remove_from_cart` are about other things.
  private static final Pattern REMOVING_VALUE =
      Pattern.compile(
          "((%s ){0,2}(%s)|((?!(no[tn]?|never) )\\w+ ){1,2}(?<!\\b%s )(%s))"
                  .formatted(Subjects.OF_PAIR, REMOVAL, Subjects.OF_OTHERS, REMOVED)
              + "( (from(?!.* %s$)|by|of|audience|segment|list)\\b.*)?"
                  .formatted(Subjects.OF_OTHERS));

  /// These are also a first name, an airport and a noun, so they count only by the column's name.
  private static final Pattern SHORT_REMOVAL = Pattern.compile("del|drop(ped)?");

  /// Each removal has one of these. They spare other values the patterns.
  private static final List<String> ROOTS =
      List.of("remov", "del", "drop", "ex", "activ", "unsub", "opt", "revok", "ended", "suppr");

  private static final int LONGEST_REMOVAL = 32;
  private static final String MAY_CHANGE = "may say that some rows are removed or expire";

  /// Text in quotes, as in JSON and Python, or a bare word or number between marks, as DuckDB and
  /// Athena write it. A `:` or `=` after it makes it a name.
  private static final Pattern ITEM =
      Pattern.compile(
          "(?:\"(?<double>[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+)*+)\""
              + "|(?<![\\p{L}&&[^ub]])'(?<single>[^'\\\\]*+(?:\\\\.[^'\\\\]*+)*+)'"
              + "|(?<=[{\\[,:=])\\s*+(?<bare>\\p{L}[\\w-]*+)(?=\\s*+[,:=}\\]])"
              + "|(?<=[:=])\\s*+(?<number>-?\\d[\\d.]*+)(?=\\s*+[,}]))"
              + "(?<names>\\s*+[:=])?");

  /// Text in quotes may be nested itself. This bounds how deep that is followed.
  private static final int MOST_LEVELS = 4;

  /// The keys of a map can be without number.
  private static final int MOST_REMEMBERED_NAMES = 1024;

  private final List<String> names;
  private final List<String> ignored;
  private final boolean[] watched;
  private final boolean mayAdd;
  private final ChangeCodes ofInput;
  private final UnaryOperator<String> advice;
  private final Map<String, ChangeCodes.Column> codes = new HashMap<>();

  /// What [#checkField] has answered, by path.
  private final Map<String, Optional<String>> checkedFields = new HashMap<>();

  private boolean rowAdds = true;

  /// @param used the columns that are not among these
  /// @param mayAdd whether any row may be an add
  OtherColumns(
      List<String> names,
      List<Integer> used,
      boolean mayAdd,
      ReadOptions options,
      ChangeCodes ofInput) {
    this(
        names,
        used,
        mayAdd,
        options.ignoredColumns,
        ofInput,
        path -> adviceOn(path, names, options));
  }

  /// @param advice says what to do about the column or field with a path
  public OtherColumns(
      List<String> names,
      List<Integer> used,
      boolean mayAdd,
      List<String> ignoredColumns,
      ChangeCodes ofInput,
      UnaryOperator<String> advice) {
    this.names = names;
    this.advice = advice;
    this.mayAdd = mayAdd;
    this.ofInput = ofInput;
    watched = new boolean[names.size()];
    ignored = ignoredColumns.stream().map(Schema::plain).toList();
    for (int column = 0; column < watched.length; column++) {
      String name = names.get(column);
      watched[column] = !used.contains(column) && !ignored.contains(Schema.plain(name));
      // A nested field that was flattened keeps its own name after the last dot.
      if (watched[column]
          && (isChanging(name) || isChanging(name.substring(name.lastIndexOf('.') + 1)))) {
        throw refusal(name, MAY_CHANGE);
      }
      if (watched[column]) {
        watchCodes(name);
      }
    }
  }

  private void watchCodes(String path) {
    // A list of those to take out may well say that none of them consents.
    Flag flag = mayAdd || !isFlag(path) ? Flag.named(path) : Flag.EITHER;
    codes.put(path, ofInput.of(path, flag, finding -> refusal(path, finding)));
  }

  /// Says whether the values that follow are those of an add. Any other row may lack consent.
  public void setRowAdds(boolean adds) {
    rowAdds = adds;
  }

  /// Whether [#check] looks at this column's values.
  public boolean isWatched(int column) {
    return column < watched.length && watched[column];
  }

  public void check(int column, String value) {
    if (isWatched(column)) {
      checkValue(names.get(column), value);
    }
  }

  /// Checks once more a value that all rows share, if it matters only for an add.
  void checkFlag(int column, String value) {
    if (isWatched(column) && watchesFlag(names.get(column))) {
      noteCode(names.get(column), value);
    }
  }

  /// Whether a column, or a path from [#checkField], is that of a flag.
  public boolean watchesFlag(String path) {
    ChangeCodes.Column seen = codes.get(path);
    return seen != null && seen.isFlag();
  }

  /// Checks the name of a field inside a watched column.
  ///
  /// @param parent the column's name, or the path of a field in it, such as `meta.source`
  /// @return the field's path, unless the user has said to ignore it
  public Optional<String> checkField(String parent, String name) {
    if (checkedFields.size() == MOST_REMEMBERED_NAMES) {
      checkedFields.clear();
    }
    return checkedFields.computeIfAbsent(
        parent.strip() + "." + name,
        path -> {
          if (ignored.contains(Schema.plain(path))) {
            return Optional.empty();
          }
          if (isChanging(name)) {
            throw refusal(path, MAY_CHANGE);
          }
          if (isFlag(path)) {
            watchCodes(path);
          }
          return Optional.of(path);
        });
  }

  /// Checks a value of a watched column or field.
  public void checkValue(String path, String value) {
    checkValue(path, value, MOST_LEVELS);
    noteCode(path, value);
  }

  private void noteCode(String path, String value) {
    ChangeCodes.Column column = codes.get(path);
    if (column != null && (rowAdds || !column.isFlag())) {
      column.note(value.trim());
    }
  }

  private void checkValue(String path, String value, int levels) {
    // Cells of a fixed length are padded with zeros.
    String word = value.trim().strip();
    if (levels > 0 && isStructured(word)) {
      checkItems(path, word, levels - 1);
    } else if (!word.isEmpty() && (retracts(path, word) || saysRemoval(path, word))) {
      throw refusal(path, "says " + BadInput.quote(value));
    }
  }

  /// Whether a column of this name takes a row back with -1, as in ClickHouse and Materialize.
  public static boolean isSign(String name) {
    return List.of("sign", "mzdiff").contains(Schema.plain(name));
  }

  /// Whether a column of this name may end some rows with a yes or a no.
  public static boolean isFlag(String name) {
    return Flag.named(name) != Flag.NONE;
  }

  /// Flink and Paimon write `-D` and `-U`.
  private static boolean retracts(String path, String word) {
    return word.equals("-D")
        || word.equals("-U")
        || (word.startsWith("-1") && ChangeCodes.whole(word).equals("-1") && isSign(path));
  }

  private static boolean saysRemoval(String path, String value) {
    if (value.length() > LONGEST_REMOVAL
        || !Character.isLetter(value.charAt(0))
        || !Character.isLetter(value.charAt(value.length() - 1))) {
      return false;
    }
    String lower = value.toLowerCase(Locale.ROOT);
    for (String root : ROOTS) {
      if (lower.contains(root)) {
        return SHORT_REMOVAL.matcher(lower).matches()
            ? Subjects.lacksOwn(path.substring(path.lastIndexOf('.') + 1))
            : REMOVING_VALUE.matcher(Subjects.words(value)).matches();
      }
    }
    return false;
  }

  /// Whether text may be an object or a list, as exports write a nested value into one cell.
  private static boolean isStructured(String text) {
    return text.startsWith("{") || text.startsWith("[");
  }

  private void checkItems(String path, String text, int levels) {
    Optional<String> field = Optional.of(path);
    for (Matcher item = ITEM.matcher(text); item.find(); ) {
      String quoted = item.group("double") != null ? item.group("double") : item.group("single");
      String bare = item.group("bare") != null ? item.group("bare") : item.group("number");
      String word = quoted != null ? quoted : bare;
      if (item.group("names") != null) {
        field = checkField(path, word);
      } else if (field.isPresent()) {
        checkValue(field.get(), word, levels);
        if (!field.get().equals(path)) {
          noteCode(field.get(), word);
        }
      }
    }
  }

  private static boolean isChanging(String name) {
    return CHANGING_NAME.matcher(Schema.plain(name)).matches()
        || CHANGING_WORD.matcher(Subjects.words(name).strip()).find();
  }

  private BadInput refusal(String path, String finding) {
    return new BadInput(
        "the column %s %s; %s"
            .formatted(BadInput.quote(path.strip()), finding, advice.apply(path)));
  }

  private static String adviceOn(String path, List<String> names, ReadOptions options) {
    String name = BadInput.quote(path.strip());
    if (options.erasing) {
      return "if every row's household is to be erased, pass --ignore-column " + name;
    }
    String asOp =
        names.contains(path)
            ? "pass --op-column " + name
            : "give it a column of its own for --op-column";
    return "%s if it says add or remove, or keep only the rows that are meant, and then pass --ignore-column %s"
        .formatted(asOp, name);
  }
}
