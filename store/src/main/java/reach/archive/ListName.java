package reach.archive;

import static java.util.Comparator.comparingLong;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Names a [Backup]'s list as `SERIES-SNAPSHOT-CLUSTER.TURN.DIGEST`, and orders it by age.
///
/// The newest backup is the one with the highest series, and then snapshot. The series rises
/// whenever another cluster begins to use the place, or one is found to have been rolled back. So
/// no clock decides, and nor does the order in which overlapping backups finish. The turn orders
/// the backups of one snapshot. The digest keeps a list from ever replacing a different one.
public record ListName(long series, long snapshot, String cluster, long turn, String digest)
    implements Comparable<ListName> {
  private static final String FORM = "(\\d{6})-(\\d{19})-([\\w-]+)\\.(\\d{6,18})\\.([0-9a-f]{16})";
  private static final Comparator<ListName> AGE =
      comparingLong(ListName::series)
          .thenComparingLong(ListName::snapshot)
          .thenComparingLong(ListName::turn)
          .thenComparing(ListName::text);

  /// Where a list is written, in this order.
  enum Copy {
    /// Tells what a backup erased and held, should its list be damaged.
    SPARE("spares", ""),

    /// Not yet a backup, but a prune that sees it keeps its chunks.
    PENDING("backups", ".pending-"),

    FINAL("backups", ""),

    /// Empty. It takes back the final list of a failed backup whose keys cannot delete that.
    WITHDRAWN("backups", ".withdrawn-");

    final String folder;
    private final String prefix;

    Copy(String folder, String prefix) {
      this.folder = folder;
      this.prefix = prefix;
    }

    String path(ListName name) {
      return folder + "/" + prefix + name.text();
    }

    /// Oldest first.
    List<ListName> allIn(Archive archive) {
      return among(archive.list(folder));
    }

    List<ListName> among(List<String> names) {
      return names.stream()
          .map(Pattern.compile(Pattern.quote(prefix) + FORM)::matcher)
          .filter(Matcher::matches)
          .map(ListName::of)
          .sorted()
          .toList();
    }
  }

  private static ListName of(Matcher parts) {
    return new ListName(
        Long.parseLong(parts.group(1)),
        Long.parseUnsignedLong(parts.group(2)),
        parts.group(3),
        Long.parseLong(parts.group(4)),
        parts.group(5));
  }

  /// A new list's name, in a place that has these lists, oldest first.
  ///
  /// @param abandoned a series that it must come after, or 0
  static ListName next(List<ListName> lists, Backup backup, long abandoned) {
    long following =
        lists.stream()
            .reduce((_, later) -> later)
            .map(newest -> newest.series() + (newest.cluster().equals(backup.cluster()) ? 0 : 1))
            .orElse(1L);
    long series = Math.max(following, abandoned + 1);
    String digest = backup.digest();
    long turn =
        lists.stream()
            .filter(list -> list.series() == series && list.snapshot() == backup.snapshot())
            .reduce((_, later) -> later)
            .map(last -> last.turn() + (last.digest().equals(digest) ? 0 : 1))
            .orElse(1L);
    return new ListName(series, backup.snapshot(), backup.cluster(), turn, digest);
  }

  /// Tells the backup from every other, in any place. A cluster that is rolled back keeps its name
  /// and uses its numbers again, so those two do not suffice.
  public String id() {
    return "snapshot %d (backup %s) of cluster %s".formatted(snapshot, digest, cluster);
  }

  /// A cluster that loses an era's commits keeps its name up to the dash.
  boolean sharesHistoryWith(ListName other) {
    return cluster.split("-", 2)[0].equals(other.cluster.split("-", 2)[0]);
  }

  String path() {
    return Copy.FINAL.path(this);
  }

  private String text() {
    return String.format(
        Locale.ROOT, "%06d-%019d-%s.%06d.%s", series, snapshot, cluster, turn, digest);
  }

  @Override
  public int compareTo(ListName other) {
    return AGE.compare(this, other);
  }
}
