package reach.archive;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Names an entry of the [ErasureLog], so that a restore notices if both its copies have gone. It
/// is the empty object `backups/.receipts/SNAPSHOT-CLUSTER.SHA256`, beside the lists, since a copy
/// of the place that can be restored at all has that folder.
///
/// @param snapshot one of that cluster's, which has every erasure of the entry
record ErasureReceipt(long snapshot, String cluster, String entry) {
  private static final String FOLDER = "backups/.receipts";
  private static final Pattern FORM = Pattern.compile("(\\d{1,18})-([\\w-]+)\\.([0-9a-f]{64})");

  static List<ErasureReceipt> allIn(Archive archive) {
    return archive.list(FOLDER).stream()
        .map(FORM::matcher)
        .filter(Matcher::matches)
        .map(
            name -> new ErasureReceipt(Long.parseLong(name.group(1)), name.group(2), name.group(3)))
        .toList();
  }

  /// Whether that backup lists the entry's households.
  boolean isCoveredBy(ListName list) {
    return list.cluster().equals(cluster) && list.snapshot() >= snapshot;
  }

  boolean isIn(Archive archive) {
    return archive.get(path(), 0).isPresent();
  }

  String path() {
    return FOLDER + "/" + snapshot + "-" + cluster + "." + entry;
  }
}
