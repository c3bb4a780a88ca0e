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
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.DigestSettings;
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
    return backUp(cluster, snapshot, pairs, "");
  }

  private ListName backUp(String cluster, long snapshot, long pairs, String restoredFrom) {
    Generation generation = Generation.join(archive);
    var writer = new ChunkWriter(archive, generation, List.of());
    Chunk store = new SavedStore(cluster, List.of()).save(writer);
    long abandoned = new Succession(archive, cluster).abandonedSeries(snapshot, _ -> true);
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
            new Succession(archive, cluster).unreplaced(pairs, restoredFrom, abandoned),
            null,
            DigestSettings.NEW),
        generation,
        abandoned);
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
    new Succession(archive, "new").requireFilled(1, archive.locate(null, null).id(), 0);
  }

  @Test
  void anotherClustersLastBackupOutlivesPrunesUntilTheNewOneHasAsManyPairs() {
    backUp("old", 50, 1_000);
    backUp("old", 60, 1_000);
    for (long snapshot = 1; snapshot <= 3; snapshot++) {
      backUp("new", snapshot, 333 * snapshot);
      Pruning.Result result = new Pruning(archive).run(1);
      assertThat(result.kept()).containsExactly(60L, snapshot);
      assertThat(result.unreplaced()).map(ListName::snapshot).containsExactly(60L);
      archive.find(60L).groups().getFirst().chunks(archive).forEach(archive::load);
    }
    backUp("new", 4, 1_000);
    backUp("new", 5, 10);
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(5L);
  }

  @Test
  void itOutlivesASecondNewClusterAndADamagedListButNotItsOwnRestore() throws IOException {
    String old = backUp("old", 60, 1_000).id();
    backUp("second", 1, 200);
    backUp("third", 2, 300);
    ListName damaged = backUp("third", 3, 300);
    damage(damaged, ListName.Copy.FINAL);
    damage(damaged, ListName.Copy.SPARE);
    backUp("third", 4, 300);
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(60L, 4L);
    backUp("restored", 100, 900, old);
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(100L);
  }

  @Test
  void aRestoreOfTheSmallerBackupAfterARollBackDoesNotReplaceTheLarger() {
    backUp("a", 21, 1_000);
    backUp("restored", 100, 200, backUp("a", 3, 200).id());
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(21L, 100L);
  }

  @Test
  void aRestoreDoesNotReplaceALargerBackupThatItsSourceMadeAfterwards() {
    String first = backUp("old", 50, 500).id();
    backUp("old", 60, 1_000);
    backUp("restored", 100, 500, first);
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(60L, 100L);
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
    assertThatThrownBy(
            () -> rolledBack.requireFilled(0, "", rolledBack.abandonedSeries(0, _ -> true)))
        .hasMessageContaining("cluster is empty");
    assertThatThrownBy(
            () -> rolledBack.requireFilled(99, "", rolledBack.abandonedSeries(3, _ -> true)))
        .hasMessageContaining("has 1,000 pairs");
    backUp("a", 3, 100);
    backUp("a", 4, 1_000);
    assertThat(erasuresAfter(first, false)).containsExactly(4L, 3L, 21L);
    assertThat(new Pruning(archive).run(2).kept()).containsExactly(3L, 4L);
  }

  @Test
  void theLastBackupFromBeforeARollBackOutlivesPrunesWhileItIsLarger() {
    backUp("a", 21, 1_000);
    backUp("a", 3, 500);
    backUp("a", 30, 600);
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(21L, 30L);
  }

  @Test
  void aKeptBackupCanBeNamedThoughANewerOneHasItsNumber() {
    ListName old = backUp("old", 3, 1_000);
    ListName newer = backUp("new", 3, 500);
    assertThat(new Pruning(archive).run(1).unreplaced()).containsExactly(old);
    assertThat(archive.locate(3L, old.series())).isEqualTo(old);
    assertThat(archive.locate(3L, null)).isEqualTo(newer);
  }

  @Test
  @ExpectedToFail(
      value = "it looks like a cluster that was loaded again",
      withExceptions = AssertionError.class)
  void aLargerStrangerDoesNotGetAnothersBackupsPruned() {
    backUp("first", 21, 1_000);
    backUp("stranger", 3, 2_000);
    assertThat(new Pruning(archive).run(1).kept()).contains(21L);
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
