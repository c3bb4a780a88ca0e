package reach.archive;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import reach.api.DigestSettings;
import reach.base.Reason;
import reach.base.Refusal;

/// The erasures that a place's backups list, and that a cluster may have lost since, when it was
/// rolled back or accepted a loss. Each of its backups [carries][Backup#carriedErasures] them on,
/// so they outlive the prune of the backups that first listed them.
///
/// @param cluster the name of the one that is being backed up
/// @param abandoned from [Succession#abandonedSeries]
/// @param ancestor whether it once had some other name
/// @param skipLost whether the operator will do without missing or damaged pages
public record ForgottenErasures(
    Archive archive, String cluster, long abandoned, Predicate<String> ancestor, boolean skipLost) {

  /// @param digests the cluster's settings, marked if the pages come from another case
  public record Carried(List<Chunk> pages, DigestSettings digests) {}

  /// Saves the pages that a new backup's own groups lack.
  public Carried carry(List<Backup.Group> own, DigestSettings digests, ChunkWriter writer) {
    Set<String> held = new HashSet<>();
    own.forEach(group -> group.erased().forEach(page -> held.add(page.sha256())));
    List<Chunk> carried = new ArrayList<>();
    boolean otherCase = false;
    for (Carried earlier : earlier()) {
      for (Chunk page : earlier.pages()) {
        if (held.add(page.sha256())) {
          load(page).map(writer::save).ifPresent(carried::add);
          otherCase |= digests.mayMissErasuresOf(earlier.digests());
        }
      }
    }
    return new Carried(carried, otherCase ? digests.asRefolded() : digests);
  }

  /// A series loses no erasure, so its last sound list speaks for it.
  private List<Carried> earlier() {
    List<ListName> lists = archive.lists();
    List<Carried> earlier = new ArrayList<>();
    Set<Long> done = new HashSet<>();
    for (ListName list : lists.reversed()) {
      boolean same = list.cluster().equals(cluster);
      if (done.contains(list.series()) || !(same || ancestor.test(list.cluster()))) {
        done.add(list.series());
        continue;
      }
      Optional<Backup> backup = archive.readUnlessDamaged(list);
      if (backup.isPresent()) {
        done.add(list.series());
        List<Chunk> pages = new ArrayList<>(backup.get().carriedErasures());
        if (!same || list.series() != lists.getLast().series() || list.series() == abandoned) {
          backup.get().groups().forEach(group -> pages.addAll(group.erased()));
        }
        earlier.add(new Carried(pages, backup.get().digests()));
      }
    }
    return earlier;
  }

  private Optional<byte[]> load(Chunk page) {
    Optional<byte[]> content = archive.loadUnlessLost(page);
    if (content.isEmpty() && !skipLost) {
      throw new Refusal(
          Reason.CONFLICT,
          ("the erasures from before this cluster went back cannot be read: %s is missing or damaged. Put that object back,"
                  + " or send those erasures again, back up with --new-place, and prune the older backups.")
              .formatted(page.path()));
    }
    return content;
  }
}
