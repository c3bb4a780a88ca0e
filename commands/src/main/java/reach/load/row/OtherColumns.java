package reach.load.row;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
              + "(action|op|oper|operation|change|delta)(type|code|flag|\\$)?"
              + "|(is)?(active|inactive|member|current)(flag)?|exp(date|time|at|ts)?"
              + "|.*until|(valid|effective)(to|through|thru)(date)?|ends?(date|time|at|on|ts))");

  /// Is found in a name whose words have spaces between them, so that `grade_letter` spells
  /// nothing.
  private static final Pattern CHANGING_WORD =
      Pattern.compile(
          "delet(?!t)|remov(?!ie)|expir|opt(ed)?out|\\bopt(ed)? out|un ?subscri|suppress|tombstone"
              + "|ttl(?![ei])");

  private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\h_.-]+|(?<=\\p{Ll})(?=\\p{Lu})");

  private static final Set<String> REMOVALS =
      Set.of(
          "remove",
          "removed",
          "removal",
          "delete",
          "deleted",
          "del",
          "drop",
          "dropped",
          "exit",
          "exited",
          "expire",
          "expired",
          "inactive",
          "unsubscribe",
          "unsubscribed",
          "optout",
          "opt-out",
          "opt_out",
          "opted_out",
          "revoke",
          "revoked");

  private static final int LONGEST_REMOVAL = "unsubscribed".length();
  private static final String MAY_CHANGE = "may say that some pairs are removed or expire";

  /// Text in quotes, as in JSON and Python, or a bare word between marks, as DuckDB and Athena
  /// write it. A `:` or `=` after it makes it a name.
  private static final Pattern ITEM =
      Pattern.compile(
          "(?:\"(?<double>[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+)*+)\""
              + "|(?<![\\p{L}&&[^ub]])'(?<single>[^'\\\\]*+(?:\\\\.[^'\\\\]*+)*+)'"
              + "|(?<=[{\\[,:=])\\s*+(?<bare>\\p{L}[\\w-]*+)(?=\\s*+[,:=}\\]]))"
              + "(?<names>\\s*+[:=])?");

  /// Text in quotes may be nested itself. This bounds how deep that is followed.
  private static final int MOST_LEVELS = 4;

  /// The keys of a map can be without number.
  private static final int MOST_REMEMBERED_NAMES = 1024;

  private final List<String> names;
  private final List<String> ignored;
  private final boolean[] watched;

  /// What [#checkField] has answered, by path.
  private final Map<String, Optional<String>> checkedFields = new HashMap<>();

  /// @param used the columns that are not among these
  public OtherColumns(List<String> names, List<Integer> used, ReadOptions options) {
    this.names = names;
    watched = new boolean[names.size()];
    ignored = options.ignoredColumns.stream().map(Schema::plain).toList();
    for (int column = 0; column < watched.length; column++) {
      String name = names.get(column);
      watched[column] = !used.contains(column) && !ignored.contains(Schema.plain(name));
      // A nested field that was flattened keeps its own name after the last dot.
      if (watched[column]
          && (isChanging(name) || isChanging(name.substring(name.lastIndexOf('.') + 1)))) {
        throw refusal(name, MAY_CHANGE);
      }
    }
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
          return Optional.of(path);
        });
  }

  /// Checks a value of a watched column or field.
  public void checkValue(String path, String value) {
    checkValue(path, value, MOST_LEVELS);
  }

  private void checkValue(String path, String value, int levels) {
    String word = value.strip();
    if (levels > 0 && isStructured(word)) {
      checkItems(path, word, levels - 1);
    } else if (!word.isEmpty()
        && word.length() <= LONGEST_REMOVAL
        && Character.isLetter(word.charAt(0))
        && REMOVALS.contains(word.toLowerCase(Locale.ROOT))) {
      throw refusal(path, "says " + BadInput.quote(value));
    }
  }

  /// Whether text may be an object or a list, as exports write a nested value into one cell.
  private static boolean isStructured(String text) {
    return text.startsWith("{") || text.startsWith("[");
  }

  private void checkItems(String path, String text, int levels) {
    Optional<String> field = Optional.of(path);
    for (Matcher item = ITEM.matcher(text); item.find(); ) {
      String quoted = item.group("double") != null ? item.group("double") : item.group("single");
      String word = quoted != null ? quoted : item.group("bare");
      if (item.group("names") != null) {
        field = checkField(path, word);
      } else if (field.isPresent()) {
        checkValue(field.get(), word, levels);
      }
    }
  }

  private static boolean isChanging(String name) {
    String words = BETWEEN_WORDS.matcher(name).replaceAll(" ").toLowerCase(Locale.ROOT);
    return CHANGING_NAME.matcher(Schema.plain(name)).matches()
        || CHANGING_WORD.matcher(words).find();
  }

  private BadInput refusal(String path, String finding) {
    String name = BadInput.quote(path.strip());
    String asOp =
        names.contains(path)
            ? "pass --op-column " + name
            : "give it a column of its own for --op-column";
    return new BadInput(
        ("the column %s %s; %s if it says add or remove, or keep only the rows that are meant, and"
                + " then pass --ignore-column %s")
            .formatted(name, finding, asOp, name));
  }
}
