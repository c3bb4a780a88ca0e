package reach.load.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.Input;

/// The Hive partitions among a file's folders, such as `segment=cars/`.
public final class Partitions {
  /// Folders that divide a partition by day, or that Hive adds.
  private static final Pattern SUBDIVISION =
      Pattern.compile(
          "((19|20)\\d\\d([-/]?)(0[1-9]|1[0-2])\\3[0-3]\\d([/T_-]([01]\\d|2[0-3])([:/-]?[0-5]\\d){0,2}Z?)?"
              + "|HIVE_UNION_SUBDIR_\\d+)?");

  /// The start of partitions by time or by number, which are no part of a name.
  private static final Pattern SLICE =
      Pattern.compile(
          "(?i)((\\w*(date|day|hour|time)|dt|ds|ts|month|week|bucket|shard|part|batch)=\\d"
              + "|\\w+=(19|20)\\d\\d-\\d\\d-\\d\\d|(year|y)=\\d{4}/(month|m|week)=\\d).*");

  /// The names that Spark and Hive give their files. Both escape a `/`.
  private static final Pattern ESCAPING_WRITER =
      Pattern.compile("part-\\d{5,}-\\p{XDigit}{8}-.*[.-]c\\d{3}.*|\\d{6}_\\d.*");

  private final List<String> folders = new ArrayList<>();
  private final String fileName;

  Partitions(@Nullable Path file) {
    fileName = file == null ? "" : String.valueOf(file.getFileName());
    if (file != null && file.getParent() != null) {
      file.getParent().normalize().forEach(folder -> folders.add(folder.toString()));
    }
  }

  /// The values of each column among the folders of an export's parts.
  public static Map<String, Set<String>> valuesIn(List<Input> parts) {
    Map<String, Set<String>> all = new TreeMap<>();
    for (Input part : parts) {
      if (part instanceof Input.Stored file) {
        new Partitions(file.path())
            .values()
            .forEach((name, value) -> all.computeIfAbsent(name, _ -> new TreeSet<>()).add(value));
      }
    }
    all.values().forEach(values -> values.remove("__HIVE_DEFAULT_PARTITION__"));
    return all;
  }

  Map<String, String> values() {
    Map<String, String> values = new LinkedHashMap<>();
    for (String folder : folders) {
      if (!column(folder).isEmpty()) {
        values.put(column(folder), unescaped(folder.substring(folder.indexOf('=') + 1)));
      }
    }
    return values;
  }

  /// Some writers do not escape a `/`, so a value may go on in the folders below its own.
  ///
  /// @param declared the columns that the file says it was partitioned by, if it does
  /// @param isUsed tells the columns that the load reads, or that its user has named
  void requireWhole(String column, List<String> declared, Predicate<String> isUsed) {
    int own = folders.stream().map(Partitions::column).toList().lastIndexOf(column);
    boolean known = declared.contains(column);
    List<String> below =
        folders.subList(own + 1, folders.size()).stream()
            .takeWhile(next -> known ? !declared.contains(column(next)) : column(next).isEmpty())
            .toList();
    if (!known && below.isEmpty() && mayGoOnInNextPartition(own, isUsed)) {
      below = List.of(folders.get(own + 1));
    }
    String rest = String.join("/", below);
    if (known ? !below.isEmpty() : !SUBDIVISION.matcher(rest).matches()) {
      String value = values().getOrDefault(column, "");
      throw new BadInput(
          ("its %s could be %s or %s; write a / in a partition as %%2F, give the segment with --segment,"
                  + " or pass --partition-subfolders if it is the shorter")
              .formatted(column, BadInput.quote(value), BadInput.quote(value + "/" + rest)));
    }
  }

  /// Whether nothing shows that `segment=demo/age=25` is two partitions.
  private boolean mayGoOnInNextPartition(int own, Predicate<String> isUsed) {
    List<String> below = folders.subList(own + 1, folders.size());
    return !below.isEmpty()
        && !isUsed.test(column(below.getFirst()))
        && !SLICE.matcher(String.join("/", below)).matches()
        && !folders.get(own).toUpperCase(Locale.ROOT).contains("%2F")
        && !ESCAPING_WRITER.matcher(fileName).matches();
  }

  /// Empty for a folder that is no partition.
  private static String column(String folder) {
    return folder.substring(0, Math.max(0, folder.indexOf('=')));
  }

  /// Writers escape a partition's value as in a URL, but leave `+` as it is. They also escape `%`,
  /// so a folder with a bare one was named by hand.
  private static String unescaped(String value) {
    return URLDecoder.decode(
        value.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }
}
