package reach.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
          .run(folder, saved.identity(), backup.snapshot());
      assertThat(((Change.Erase) changes.getFirst()).households().positions())
          .containsExactly(Household.of("h3").position());
      assertThat(((Change.Pairs) changes.getLast()).entries()).containsExactlyInAnyOrder(1, 1, 2);
    }
  }
}
