package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The Hive partitions among a file's folders, such as `segment=cars/`.
final class Partitions {
  /// Folders that divide a partition by day, or that Hive adds.
  private static final Pattern SUBDIVISION =
      Pattern.compile(
          "((19|20)\\d\\d([-/]?)(0[1-9]|1[0-2])\\3[0-3]\\d([/T_-]([01]\\d|2[0-3])([:/-]?[0-5]\\d){0,2}Z?)?"
              + "|HIVE_UNION_SUBDIR_\\d+)?");

  private final List<String> folders = new ArrayList<>();

  Partitions(@Nullable Path file) {
    if (file != null && file.getParent() != null) {
      file.getParent().normalize().forEach(folder -> folders.add(folder.toString()));
    }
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
  void requireWhole(String column, List<String> declared) {
    int own = folders.stream().map(Partitions::column).toList().lastIndexOf(column);
    boolean known = declared.contains(column);
    List<String> below =
        folders.subList(own + 1, folders.size()).stream()
            .takeWhile(next -> known ? !declared.contains(column(next)) : column(next).isEmpty())
            .toList();
    String rest = String.join("/", below);
    if (known ? !below.isEmpty() : !SUBDIVISION.matcher(rest).matches()) {
      String value = values().getOrDefault(column, "");
      throw new BadInput(
          ("its %s could be %s or %s; write a / in a partition as %%2F, give the segment with --segment,"
                  + " or pass --partition-subfolders if it is the shorter")
              .formatted(column, BadInput.quote(value), BadInput.quote(value + "/" + rest)));
    }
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
