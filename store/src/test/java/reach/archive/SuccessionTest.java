package reach.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.DigestCases;
import reach.sketch.SketchSpec;

/// Backups that follow each other in one place, of one cluster or several.
class SuccessionTest {
  @TempDir Path place;
  private Archive archive;

  @BeforeEach
  void open() {
    archive = new Location(place.toString(), null).open();
  }

  private ListName backUp(String cluster, long snapshot, long pairs) {
    Generation generation = Generation.join(archive);
    var writer = new ChunkWriter(archive, generation, List.of());
    Chunk store = new SavedStore(cluster, List.of()).save(writer);
    return archive.finish(
        new Backup(
            Backup.FORMAT,
            cluster,
            snapshot,
            1,
            SketchSpec.DEFAULT,
            List.of(),
            List.of(new Backup.Group("n0", store, pairs, 0, List.of())),
            new Succession(archive, cluster).formerClusters(),
            DigestCases.NONE),
        generation,
        new Succession(archive, cluster).abandonedSeries(snapshot));
  }

  private void requireFilled(String cluster, long pairs) {
    new Succession(archive, cluster).requireFilled(pairs, "", 0);
  }

  private void damage(ListName list, ListName.Copy copy) throws IOException {
    Files.writeString(place.resolve(copy.path(list)), "damaged");
  }

  @Test
  void aClusterThatIsNotFilledDoesNotHideAnothersBackup() {
    requireFilled("new", 0);
    backUp("old", 5, 1_000);
    assertThatThrownBy(() -> requireFilled("new", 0)).hasMessageContaining("cluster is empty");
    assertThatThrownBy(() -> requireFilled("new", 99)).hasMessageContaining("--take-over");
    requireFilled("new", 100);
    requireFilled("old", 0);
    new Succession(archive, "new").requireFilled(1, archive.find(null).id(), 0);
  }

  @Test
  void anEmptyBackupThatIsAlreadyThereDoesNotOpenTheWayForMore() {
    backUp("old", 5, 1_000);
    backUp("new", 1, 0);
    assertThatThrownBy(() -> requireFilled("new", 0)).hasMessageContaining("cluster is empty");
  }

  @Test
  void aListThatCannotBeReadIsNotTakenForAbsent() throws IOException {
    ListName list = backUp("old", 5, 1_000);
    damage(list, ListName.Copy.FINAL);
    assertThatThrownBy(() -> requireFilled("new", 0)).hasMessageContaining("has 1,000 pairs");
    requireFilled("new", 1_000);
    damage(list, ListName.Copy.SPARE);
    assertThatThrownBy(() -> requireFilled("new", 0))
        .hasMessageContainingAll("cluster is empty", "cannot be read");
    requireFilled("old", 1_000);
  }

  @Test
  void aClusterDoesNotHideItsSuccessorEvenOnceItsOwnBackupsArePruned() {
    backUp("old", 5, 1_000);
    new Succession(archive, "new").requireNotSuperseded();
    for (int snapshot = 1; snapshot <= 3; snapshot++) {
      backUp("new", snapshot, 1_000);
      assertThatThrownBy(new Succession(archive, "old")::requireNotSuperseded)
          .hasMessageContaining("cluster new has been backed up");
      new Succession(archive, "new").requireNotSuperseded();
      var _ = new Pruning(archive).run(1);
    }
  }

  @Test
  void aClusterThatIsRolledBackHasTheNewestBackupThoughItsSnapshotsAreLower() {
    ListName first = backUp("a", 11, 1_000);
    backUp("a", 21, 1_000);
    var rolledBack = new Succession(archive, "a");
    assertThatThrownBy(() -> rolledBack.requireFilled(0, "", rolledBack.abandonedSeries(0)))
        .hasMessageContaining("cluster is empty");
    backUp("a", 3, 10);
    backUp("a", 4, 10);
    assertThat(erasuresAfter(first, false)).containsExactly(4L, 3L, 21L);
    assertThat(new Pruning(archive).run(2).kept()).containsExactly(3L, 4L);
  }

  private List<Long> erasuresAfter(ListName restored, boolean skipUnreadable) {
    List<Long> snapshots = new ArrayList<>();
    new LaterErasures(archive, restored, skipUnreadable)
        .forEach(later -> snapshots.add(later.snapshot()));
    return snapshots;
  }

  @Test
  void laterErasuresComeFromEveryLaterBackupAndAreNeverSkippedUnasked() throws IOException {
    ListName first = backUp("old", 5, 1_000);
    backUp("old", 6, 1_000);
    ListName last = backUp("old", 7, 1_000);
    ListName newest = backUp("new", 2, 1_000);
    assertThat(erasuresAfter(newest, false)).isEmpty();
    damage(last, ListName.Copy.FINAL);
    assertThat(erasuresAfter(first, false)).containsExactly(2L, 7L, 6L);
    damage(last, ListName.Copy.SPARE);
    assertThatThrownBy(() -> erasuresAfter(first, false))
        .hasMessageContaining("erasures of the later backup of snapshot 7");
    assertThat(erasuresAfter(first, true)).containsExactly(2L, 6L);
  }
}
