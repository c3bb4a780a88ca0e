package reach.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;

/// What a cluster's next backup would follow in a place. The newest backup is the one that a
/// restore takes and a prune keeps, so the wrong cluster must not make it.
public final class Succession {
  /// A cluster that is this many times smaller than the one before has not been filled yet.
  private static final int SHRINKAGE = 10;

  private final Archive archive;
  private final String cluster;
  private final List<ListName> lists;
  private final Optional<Backup> previous;

  public Succession(Archive archive, String cluster) {
    this.archive = archive;
    this.cluster = cluster;
    lists = archive.lists();
    previous = lists.isEmpty() ? Optional.empty() : readIfPossible(lists.getLast());
  }

  private Optional<Backup> readIfPossible(ListName list) {
    try {
      return Optional.of(archive.readEither(list));
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  /// The newest backup, if it can be read. Use it only to save work.
  public Optional<Backup> previous() {
    return previous;
  }

  /// The other clusters that have used the place, even if their backups have been pruned.
  public List<String> formerClusters() {
    return users().filter(user -> !user.equals(cluster)).distinct().sorted().toList();
  }

  private Stream<String> users() {
    return Stream.concat(
        lists.stream().map(ListName::cluster),
        previous.stream().flatMap(backup -> backup.formerClusters().stream()));
  }

  /// The last backups of other clusters that a backup of so many pairs cannot stand in for. A new
  /// cluster that producers reached before its restore looks like one that is being loaded again,
  /// so each stays until the cluster has as many pairs, or has been restored from it.
  ///
  /// @param restoredFrom the [ListName#id] that the cluster was restored from, or empty
  /// @param abandoned from [#abandonedSeries], whose backups count as another cluster's
  public List<String> unreplaced(long pairs, String restoredFrom, long abandoned) {
    List<ListName> candidates = new ArrayList<>();
    for (ListName list : lists.reversed()) {
      Optional<Backup> backup = readIfPossible(list);
      if (backup.isPresent()) {
        candidates.addAll(backup.get().unreplacedAmong(lists));
        if (!isOwn(list, abandoned)) {
          candidates.add(list);
        }
        break;
      }
    }
    return candidates.stream()
        .filter(list -> !list.id().equals(restoredFrom))
        .filter(list -> readIfPossible(list).map(other -> other.pairs() > pairs).orElse(true))
        .map(ListName::path)
        .toList();
  }

  private boolean isOwn(ListName list, long abandoned) {
    return list.cluster().equals(cluster) && list.series() != abandoned;
  }

  /// The newest backup's series if the cluster has been rolled back to before that backup, or 0.
  ///
  /// @param snapshot the cluster's newest, read after this object was made
  /// @param remembered whether the cluster's catalog knows of a backup of a snapshot
  public long abandonedSeries(long snapshot, LongPredicate remembered) {
    if (lists.isEmpty()) {
      return 0;
    }
    ListName newest = lists.getLast();
    if (!newest.cluster().equals(cluster)) {
      return 0;
    }
    boolean noted = previous.filter(backup -> backup.format() > 1).isPresent();
    boolean forgotten =
        newest.snapshot() > snapshot || (noted && !remembered.test(newest.snapshot()));
    return forgotten ? newest.series() : 0;
  }

  /// Refuses if another cluster has used the place since this one did.
  public void requireNotSuperseded() {
    if (users().anyMatch(cluster::equals) && !lists.getLast().cluster().equals(cluster)) {
      throw refusal(
          "cluster %s has been backed up to %s since this one was, so this backup would hide its successor's. Use another place"
              .formatted(lists.getLast().cluster(), archive.name()));
    }
  }

  /// Refuses if a backup of so many pairs would hide a far larger one of another cluster, or one
  /// whose size cannot be read.
  ///
  /// @param restoredFrom the [ListName#id] that the cluster was restored from, or empty
  /// @param abandoned from [#abandonedSeries], whose backups count as another cluster's
  public void requireFilled(long pairs, String restoredFrom, long abandoned) {
    for (ListName list : lists.reversed()) {
      boolean own = isOwn(list, abandoned) || (pairs > 0 && list.sharesClusterWith(restoredFrom));
      long held;
      try {
        held = archive.readEither(list).pairs();
      } catch (Refusal cause) {
        if (own) {
          return;
        }
        throw refusal(
            "%s, and its backup would hide another cluster's, whose list cannot be read (%s). To fill the cluster, use `reach restore`"
                .formatted(size(pairs), cause.detail()));
      }
      if (!own && pairs * SHRINKAGE < held) {
        throw refusal(
            "%s, so its backup would only hide the one in %s, which has %s pairs. To fill the cluster, use `reach restore`"
                .formatted(size(pairs), archive.name(), Words.grouped(held)));
      }
      if (held > 0) {
        return;
      }
    }
  }

  private static String size(long pairs) {
    return pairs == 0
        ? "this cluster is empty"
        : "this cluster has %s pairs".formatted(Words.grouped(pairs));
  }

  private static Refusal refusal(String why) {
    return new Refusal(
        Reason.CONFLICT, why + ". If this cluster is meant to replace that one, add --take-over.");
  }
}
