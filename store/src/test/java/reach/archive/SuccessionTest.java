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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.DigestSettings;
import reach.base.Json;
import reach.sketch.SketchSpec;
import tools.jackson.databind.node.ObjectNode;

/// Backups that follow each other in one place, of one cluster or several.
class SuccessionTest {
  @TempDir Path place;
  private Archive archive;

  @BeforeEach
  void open() {
    archive = new Location(place.toString(), null).open();
  }

  private ListName backUp(String cluster, long snapshot) {
    return backUp(cluster, snapshot, false, new Succession(archive, cluster).unreplaced());
  }

  private ListName takeOver(String cluster, long snapshot) {
    return backUp(cluster, snapshot, true, List.of());
  }

  private ListName backUp(
      String cluster, long snapshot, boolean takeOver, List<String> unreplaced) {
    BackupGeneration generation = BackupGeneration.join(archive);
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
            List.of(new Backup.Group("n0", store, snapshot, 0, List.of())),
            unreplaced,
            null,
            DigestSettings.NEW,
            List.of(),
            null,
            List.of()),
        generation,
        abandoned,
        takeOver);
  }

  private void damage(ListName list, ListName.Copy copy) throws IOException {
    Files.writeString(place.resolve(copy.path(list)), "damaged");
  }

  /// A backup here has as many pairs as its snapshot's number.
  @ParameterizedTest
  @ValueSource(longs = {0, 3, 21, 2_000})
  void aStrangerOfAnySizeDoesNotGetAnothersBackupsPruned(long size) {
    backUp("first", 21);
    assertThatThrownBy(() -> backUp("stranger", size))
        .hasMessageContainingAll("belongs to cluster first", "--take-over");
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(21L);
    backUp("first", 22);
  }

  /// The catalog cannot tell that 0.7.0 has saved a snapshot again.
  @Test
  void aSecondBackupOfARememberedSnapshotShowsNoRollBack() {
    ListName earlier = backUp("own", 4);
    ListName first = backUp("own", 5);
    assertThat(backUp("own", 5, false, List.of("other"))).isGreaterThan(first);

    assertThat(new Succession(archive, "own").abandonedSeries(5, first::equals)).isZero();
    assertThat(new Succession(archive, "own").abandonedSeries(5, earlier::equals)).isOne();
  }

  @Test
  void aPlaceIsTakenOverOnceAndThenRefusesItsFormerOwner() {
    backUp("old", 50);
    takeOver("new", 1);
    for (long snapshot = 2; snapshot <= 3; snapshot++) {
      backUp("new", snapshot);
      assertThatThrownBy(() -> backUp("old", 60)).hasMessageContaining("belongs to cluster new");
      assertThat(new Pruning(archive).run(1).kept()).containsExactly(snapshot);
    }
  }

  @Test
  void aBackupFailsIfThePlaceIsTakenOverWhileItRuns() {
    backUp("old", 50);
    new Succession(archive, "old").requireOwner(0);
    BackupGeneration generation = BackupGeneration.join(archive);
    ListName taken = takeOver("new", 1);
    Backup late = TestBackups.list("old", 60, List.of(), List.of());
    assertThatThrownBy(() -> archive.finish(late, generation, 0, false))
        .hasMessageContaining("belongs to cluster new");
    assertThat(archive.locate(null)).isEqualTo(taken);
  }

  @Test
  void aListThatCannotBeReadStillNamesTheOwner() throws IOException {
    ListName list = backUp("old", 5);
    damage(list, ListName.Copy.FINAL);
    damage(list, ListName.Copy.SPARE);
    assertThatThrownBy(() -> backUp("new", 9)).hasMessageContaining("belongs to cluster old");
    backUp("old", 6);
  }

  @Test
  void aClusterThatIsRolledBackMustTakeOverAndThenHasTheNewestBackup() {
    ListName first = backUp("a", 11);
    backUp("a", 21);
    assertThatThrownBy(() -> backUp("a", 3)).hasMessageContaining("rolled back");
    takeOver("a", 3);
    backUp("a", 4);
    assertThat(erasuresAfter(first, false)).containsExactly(4L, 3L, 21L);
    assertThat(new Pruning(archive).run(2).kept()).containsExactly(3L, 4L);
  }

  @Test
  void aRollBackIsSeenEvenOnceTheClusterHasPassedItsLastBackupsNumber() {
    backUp("a", 21);
    var next = new Succession(archive, "a");
    assertThatThrownBy(() -> next.requireOwner(next.abandonedSeries(30, _ -> false)))
        .hasMessageContaining("rolled back to before snapshot 21");
  }

  @Test
  void aBackupThatAnEarlierReleaseKeptOutlivesPrunesUntilThePlaceIsTakenOver() throws IOException {
    ListName old = backUp("old", 60);
    backUp("new", 1, true, List.of(old.path()));
    assertThat(new Pruning(archive).run(1).unreplaced()).containsExactly(old);
    ListName damaged = backUp("new", 2);
    damage(damaged, ListName.Copy.FINAL);
    damage(damaged, ListName.Copy.SPARE);
    backUp("new", 3);
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(60L, 3L);
    archive.find(60L).groups().getFirst().chunks(archive).forEach(archive::load);

    takeOver("new", 4);
    assertThat(new Pruning(archive).run(1).kept()).containsExactly(4L);
  }

  @Test
  void aListThatNamesFormerClustersIsStillRead() throws IOException {
    ListName list = backUp("a", 5);
    Backup backup = archive.read(list);
    var json = (ObjectNode) Json.MAPPER.readTree(Json.write(backup));
    json.putArray("former_clusters").add("old");
    Files.write(place.resolve(list.path()), Backup.sealed(Json.write(json)));
    assertThat(archive.read(list)).isEqualTo(backup);
  }

  @Test
  void aBackupCanBeNamedThoughANewerOneHasItsNumber() {
    ListName old = backUp("old", 3);
    ListName newer = takeOver("new", 3);
    assertThat(archive.locate(3L, old.series())).isEqualTo(old);
    assertThat(archive.locate(3L, null)).isEqualTo(newer);
  }

  private List<Long> erasuresAfter(ListName restored, boolean skipUnreadable) {
    List<Long> snapshots = new ArrayList<>();
    new LaterErasures(archive, restored, skipUnreadable)
        .forEach(later -> snapshots.add(later.snapshot()), _ -> {}, () -> {});
    return snapshots;
  }

  @Test
  void laterErasuresComeFromEveryLaterBackupAndAreNeverSkippedUnasked() throws IOException {
    ListName first = backUp("old", 5);
    backUp("old", 6);
    ListName last = backUp("old", 7);
    ListName newest = takeOver("new", 2);
    assertThat(erasuresAfter(newest, false)).isEmpty();
    damage(last, ListName.Copy.FINAL);
    assertThat(erasuresAfter(first, false)).containsExactly(2L, 7L, 6L);
    damage(last, ListName.Copy.SPARE);
    assertThatThrownBy(() -> erasuresAfter(first, false))
        .hasMessageContaining("erasures of the later backup of snapshot 7");
    assertThat(erasuresAfter(first, true)).containsExactly(2L, 6L);
  }
}
