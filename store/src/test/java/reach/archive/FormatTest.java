package reach.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Sharding;

/// A backup outlives the release that wrote it, so one of each format is kept.
class FormatTest {
  /// Its cluster had h1 in `gone` and `news`, h2 in `news` and `sport`, and h3 in `sport`. Then
  /// `gone` was deleted, and h3 erased.
  @Test
  void aBackupOfFormat1IsStillRead(@TempDir Path folder) throws Exception {
    Path place = Path.of(FormatTest.class.getResource("format-1").toURI());
    try (Archive archive = new Location(place.toString(), null).open()) {
      Backup backup = archive.find(null);
      assertThat(backup.pairs()).isEqualTo(3);
      assertThat(SavedNames.load(archive, backup.segmentNames().getFirst()))
          .containsExactly("", "news", "sport");

      SavedStore saved = SavedStore.load(archive, backup.groups().getFirst().store());
      saved.fetch(archive, folder, () -> {});
      List<Change> changes = new ArrayList<>();
      new SnapshotExport(
              segment -> segment,
              new Sharding(1, 1),
              slices -> changes.addAll(SliceFormat.read(slices[0])))
          .run(folder, saved.identity(), backup.snapshot(), true);
      assertThat(((Change.Erase) changes.getFirst()).households().positions())
          .containsExactly(Household.of("h3").position());
      assertThat(((Change.Pairs) changes.getLast()).entries()).containsExactlyInAnyOrder(1, 1, 2);
    }
  }

  @Test
  void aPlaceOfFormat1IsPrunedAndItsChunksAreUsedAgain(@TempDir Path copy) throws Exception {
    Path place = Path.of(FormatTest.class.getResource("format-1").toURI());
    try (Stream<Path> paths = Files.walk(place)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, copy.resolve(place.relativize(path)));
      }
    }
    try (Archive archive = new Location(copy.toString(), null).open()) {
      assertThat(new Pruning(archive).run(1).deletedChunks()).isZero();
      Backup old = archive.find(null);
      assertThat(old.listsErasures()).isFalse();

      BackupGeneration generation = BackupGeneration.join(archive);
      var writer = new ChunkWriter(archive, generation, old.segmentNames());
      Chunk names = writer.save(archive.load(old.segmentNames().getFirst()));
      assertThat(writer.sentBytes()).isZero();
      archive.finish(
          TestBackups.list(old.cluster(), 9, List.of(names), List.of()), generation, 0, false);

      assertThat(new Pruning(archive).run(1))
          .isEqualTo(new Pruning.Result(List.of(9L), List.of(), 1, 3, List.of()));
      assertThat(SavedNames.load(archive, names)).containsExactly("", "news", "sport");
    }
  }
}
