package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.engine.ClosedCopy.flip;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.base.Refusal;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.Store;

/// Copies whose memtables differ, and whose tables are never saved.
class PartLogsTest {
  private static final byte[] NEW_HOUSEHOLDS = Stores.randomPairs(1, 600, 1 << 30, 20, false);

  @TempDir Path dir;

  /// Commits, deletions, erasures and pairs, several of them in each snapshot.
  @Test
  void everyPartOfEveryKindOfChangeCanBeLostWhole() throws IOException {
    PairModel model = new Scenario(7, 200, 12).correctedModel(4, 150);
    ClosedCopy sound = fed(model, 30);
    ClosedCopy donor = fed(model, 47);
    ClosedCopy damaged = sound.twin();
    for (Path log : partsOf(damaged)) {
      Files.delete(log);
    }
    assertThat(damaged.mend(donor)).isTrue();
    assertSame(damaged, sound);
  }

  @Test
  void damageToThePartsChangesNeedsNoOtherCopy() throws IOException {
    ClosedCopy sound = applied(100, NEW_HOUSEHOLDS);
    ClosedCopy damaged = sound.twin();
    for (Path log : partsOf(damaged)) {
      flip(log, (int) Files.size(log) - 20);
    }
    assertThat(damaged.mend()).isTrue();
    assertSame(damaged, sound);
  }

  @Test
  void aPartThatWasLookedUpInSeveralStepsIsMended() throws IOException {
    // A fifth of the second is new, so a part takes three look-ups.
    byte[][] slices = {
      Stores.randomPairs(1, 1_600, 40, 25, false), Stores.randomPairs(2, 5_000, 40, 25, false)
    };
    ClosedCopy sound = applied(100, slices);
    ClosedCopy damaged = sound.twin();
    for (Path log : partsOf(damaged)) {
      Files.delete(log);
    }
    assertThat(damaged.mend(applied(130, slices))).isTrue();
    assertSame(damaged, sound);
  }

  @Test
  void aLargeBatchWithFewChangesHasOneFrameInEveryCopy() throws IOException {
    byte[][] slices = {
      Stores.randomPairs(1, 4_000, 40, 25, false), Stores.randomPairs(2, 5_000, 40, 25, false)
    };
    ClosedCopy sound = applied(100, slices);
    ClosedCopy damaged = sound.twin();
    flip(damaged.logs().getLast(), 30);
    assertThat(damaged.index().active()).isNotNull();
    assertThat(damaged.mend(applied(130, slices))).isTrue();
    assertSame(damaged, sound);
  }

  @Test
  void aDonorMayHaveLostOtherParts() throws IOException {
    ClosedCopy sound = applied(100, NEW_HOUSEHOLDS);
    ClosedCopy donor = applied(70, NEW_HOUSEHOLDS);
    Files.delete(donor.logs().getFirst());
    flip(donor.logs().getLast(), 30);
    ClosedCopy damaged = sound.twin();
    flip(damaged.logs().get(2), 30);
    assertThat(damaged.mend(donor)).isTrue();
    assertSame(damaged, sound);
  }

  @Test
  void aCopyThatNumberedOtherHouseholdsGivesNothing() throws IOException {
    ClosedCopy damaged = applied(100, NEW_HOUSEHOLDS);
    Path log = damaged.logs().get(1);
    flip(log, 30);
    byte[] before = Files.readAllBytes(log);
    ClosedCopy unlike = applied(130, Stores.randomPairs(2, 600, 1 << 30, 20, false));
    assertThatThrownBy(() -> damaged.mend(unlike)).hasMessageContaining("nothing else has");
    assertThat(log).hasBinaryContent(before);
  }

  @Test
  @ExpectedToFail(value = "a copy gives nothing of a damaged frame", withExceptions = Refusal.class)
  void newHouseholdsComeFromAFrameThatIsDamagedElsewhere() throws IOException {
    ClosedCopy damaged = applied(100, NEW_HOUSEHOLDS);
    ClosedCopy donor = applied(130, NEW_HOUSEHOLDS);
    flip(damaged.logs().getFirst(), 30);
    flip(donor.logs().getFirst(), 300);
    assertThat(damaged.mend(donor)).isTrue();
  }

  @Test
  void aWholeSnapshotComesFromACopyThatAppliedItWhole() throws IOException {
    assertWholeSnapshotIsMendedBy(applied(2_000, NEW_HOUSEHOLDS));
  }

  @Test
  @ExpectedToFail(value = "no copy joins its parts into one frame", withExceptions = Refusal.class)
  void aWholeSnapshotComesFromACopyThatAppliedItInParts() throws IOException {
    assertWholeSnapshotIsMendedBy(applied(100, NEW_HOUSEHOLDS));
  }

  /// Its frame is in the open generation, which has no runs.
  private void assertWholeSnapshotIsMendedBy(ClosedCopy donor) throws IOException {
    ClosedCopy sound = applied(1_000, NEW_HOUSEHOLDS);
    ClosedCopy damaged = sound.twin();
    assertThat(damaged.index().history()).isEmpty();
    flip(damaged.logs().getFirst(), 30);
    assertThat(damaged.mend(donor)).isTrue();
    assertSame(damaged, sound);
  }

  private static List<Path> partsOf(ClosedCopy copy) throws IOException {
    List<Generation> all = copy.index().generations();
    List<Path> parts =
        all.stream()
            .filter(each -> each.first() == each.last())
            .filter(each -> all.stream().filter(other -> other.last() == each.last()).count() > 1)
            .map(each -> each.log().file().path())
            .toList();
    assertThat(parts).hasSizeGreaterThan(3);
    return parts;
  }

  private static void assertSame(ClosedCopy mended, ClosedCopy sound) throws IOException {
    assertThat(SimulatedDisk.contentsOf(mended.dir()))
        .usingRecursiveComparison()
        .isEqualTo(SimulatedDisk.contentsOf(sound.dir()));
  }

  private ClosedCopy fed(PairModel model, int memtable) throws IOException {
    ClosedCopy copy = empty(memtable);
    try (Store store = copy.open(1)) {
      model.feed(store, model.snapshots());
      store.flush();
    }
    return copy;
  }

  private ClosedCopy applied(int memtable, byte[]... slices) throws IOException {
    ClosedCopy copy = empty(memtable);
    try (Store store = copy.open(1)) {
      store.apply(List.of(slices));
      store.flush();
    }
    return copy;
  }

  private ClosedCopy empty(int memtable) throws IOException {
    return ClosedCopy.in(dir, new Limits(memtable, 1 << 20, 0, 1 << 30, 64));
  }
}
