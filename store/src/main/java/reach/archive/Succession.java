package reach.archive;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;

/// What a cluster's next backup would follow in a place.
///
/// The newest backup is the one that a restore takes and a prune keeps. So a place has one owner,
/// the cluster of its newest list, and only an operator can hand it to another.
public final class Succession {
  private final Archive archive;
  private final String cluster;
  private final List<ListName> lists;
  private final Optional<Backup> previous;

  public Succession(Archive archive, String cluster) {
    this.archive = archive;
    this.cluster = cluster;
    lists = archive.lists();
    previous = lists.isEmpty() ? Optional.empty() : archive.readIfPossible(lists.getLast());
  }

  /// The newest backup, if it can be read. Use it only to save work.
  public Optional<Backup> previous() {
    return previous;
  }

  /// What the next list must carry on as [Backup#unreplaced], unless it takes the place over.
  public List<String> unreplaced() {
    for (ListName list : lists.reversed()) {
      Optional<Backup> backup = archive.readIfPossible(list);
      if (backup.isPresent()) {
        return backup.get().unreplaced();
      }
    }
    return List.of();
  }

  /// The newest backup's series if the cluster has been rolled back to before that backup, or 0.
  ///
  /// @param snapshot the cluster's newest, read after this object was made
  /// @param remembered whether the cluster's catalog knows of a backup
  public long abandonedSeries(long snapshot, Predicate<ListName> remembered) {
    if (lists.isEmpty()) {
      return 0;
    }
    ListName newest = lists.getLast();
    if (!newest.cluster().equals(cluster)) {
      return 0;
    }
    boolean noted = previous.filter(backup -> backup.format() == 1).isEmpty();
    // A series has one history, so each of its backups of that snapshot vouches for the others.
    Stream<ListName> alike =
        lists.reversed().stream()
            .filter(list -> list.series() == newest.series() && list.cluster().equals(cluster))
            .filter(list -> list.snapshot() == newest.snapshot());
    boolean forgotten = newest.snapshot() > snapshot || (noted && alike.noneMatch(remembered));
    return forgotten ? newest.series() : 0;
  }

  /// Refuses unless the place is the cluster's own, or nobody's. A cluster that has been rolled
  /// back counts as another.
  ///
  /// @param abandoned from [#abandonedSeries]
  public void requireOwner(long abandoned) {
    requireOwner(archive.name(), lists, cluster, abandoned);
  }

  static void requireOwner(String place, List<ListName> lists, String cluster, long abandoned) {
    if (lists.isEmpty()) {
      return;
    }
    ListName newest = lists.getLast();
    if (!newest.cluster().equals(cluster)) {
      throw refusal(
          "%s belongs to cluster %s, and this is cluster %s"
              .formatted(place, newest.cluster(), cluster));
    }
    if (newest.series() == abandoned) {
      throw refusal(
          "this cluster has been rolled back to before snapshot %d, the newest backup in %s"
              .formatted(newest.snapshot(), place));
    }
  }

  private static Refusal refusal(String why) {
    return new Refusal(
        Reason.CONFLICT,
        why
            + ". Use another place. Or, if this cluster's data is meant to replace that in the place,"
            + " add --take-over once: restores then take its backups, and prunes delete the others.");
  }
}
