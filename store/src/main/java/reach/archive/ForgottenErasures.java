package reach.archive;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import reach.base.Refusal;

/// The erasures that a place's backups list, and that a cluster may have lost since, when it was
/// rolled back or accepted a loss. Each of its backups [carries][Backup#carriedErasures] them on,
/// so they outlive the prune of the backups that first listed them.
///
/// @param cluster the name of the one that is being backed up
/// @param abandoned from [Succession#abandonedSeries]
/// @param ancestor whether it once had some other name
public record ForgottenErasures(
    Archive archive, String cluster, long abandoned, Predicate<String> ancestor) {

  /// Saves the pages that a new backup's own groups lack.
  public List<Chunk> carry(List<Backup.Group> own, ChunkWriter writer) {
    Set<String> held = new HashSet<>();
    own.forEach(group -> group.erased().forEach(page -> held.add(page.sha256())));
    List<Chunk> carried = new ArrayList<>();
    for (Chunk page : pages()) {
      if (held.add(page.sha256())) {
        carried.add(writer.save(load(page)));
      }
    }
    return carried;
  }

  /// A series loses no erasure, so its last list that can be read speaks for it.
  private List<Chunk> pages() {
    List<ListName> lists = archive.lists();
    List<Chunk> pages = new ArrayList<>();
    Set<Long> done = new HashSet<>();
    for (ListName list : lists.reversed()) {
      boolean same = list.cluster().equals(cluster);
      if (done.contains(list.series()) || !(same || ancestor.test(list.cluster()))) {
        done.add(list.series());
        continue;
      }
      boolean continued =
          same && list.series() == lists.getLast().series() && list.series() != abandoned;
      archive
          .readIfPossible(list)
          .ifPresent(
              backup -> {
                done.add(list.series());
                pages.addAll(backup.carriedErasures());
                if (!continued) {
                  backup.groups().forEach(group -> pages.addAll(group.erased()));
                }
              });
    }
    return pages;
  }

  private byte[] load(Chunk page) {
    try {
      return archive.load(page);
    } catch (Refusal cause) {
      throw new Refusal(
          cause.reason(),
          ("the erasures from before this cluster went back cannot be read: %s. Put that object back,"
                  + " or send those erasures again and use another place.")
              .formatted(cause.detail()));
    }
  }
}
