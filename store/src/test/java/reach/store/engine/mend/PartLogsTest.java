package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.engine.mend.ClosedCopy.flip;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.store.PairModel;
import reach.store.Scenario;
import reach.store.Store;
import reach.store.engine.DatedHistory;
import reach.store.engine.SimulatedDisk;
import reach.store.engine.Stores;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Limits;
import reach.store.file.Frames;
import reach.store.log.LogFormat;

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
  void everyPartWithDaysCanBeLostWhole() throws IOException {
    var history = DatedHistory.withReverts(3, 100, 4, 150, 8);
    ClosedCopy sound = empty(30);
    ClosedCopy donor = empty(47);
    for (ClosedCopy copy : List.of(sound, donor)) {
      try (Store store = copy.open(1)) {
        history.feed(store, history.snapshots());
        Stores.settle(store, 0);
      }
    }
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
  void newHouseholdsComeFromAFrameThatIsDamagedElsewhere() throws IOException {
    ClosedCopy damaged = applied(100, NEW_HOUSEHOLDS);
    ClosedCopy donor = applied(130, NEW_HOUSEHOLDS);
    flip(damaged.logs().getFirst(), 30);
    flip(donor.logs().getFirst(), 300);
    assertThat(damaged.mend(donor)).isTrue();
  }

  @Test
  void aPartIsMendedExactlyOrRefusedWhereverBothCopiesAreDamaged() throws IOException {
    ClosedCopy sound = applied(300, NEW_HOUSEHOLDS);
    ClosedCopy other = applied(400, NEW_HOUSEHOLDS);
    var random = new Random(1);
    int rounds = Integer.getInteger("mending.rounds", 30);
    int mended = 0;
    for (int round = 0; round < rounds; round++) {
      ClosedCopy damaged = sound.twin();
      ClosedCopy donor = other.twin();
      for (Path log : List.of(damaged.logs().getFirst(), donor.logs().getFirst())) {
        byte[] bytes = Files.readAllBytes(log);
        int from = random.nextInt(round % 4 == 0 ? 20 : bytes.length - 200);
        Arrays.fill(bytes, from, from + 1 + random.nextInt(200), (byte) (1 + random.nextInt(255)));
        Files.write(log, bytes);
      }
      try {
        boolean _ = damaged.mend(donor);
      } catch (Refusal refusal) {
        assertThat(refusal).hasMessageContaining("nothing else has");
        continue;
      }
      assertSame(damaged, sound);
      mended++;
    }
    assertThat(mended).isBetween(rounds / 2, rounds - 1);
  }

  @Test
  void aWholeFrameComesFromOneWhoseDamageLiesBetweenItsOwn() throws IOException {
    ClosedCopy sound = applied(1_000, NEW_HOUSEHOLDS);
    ClosedCopy damaged = sound.twin();
    ClosedCopy donor = sound.twin();
    flip(damaged.logs().getFirst(), 30);
    flip(donor.logs().getFirst(), 300);
    flip(damaged.logs().getFirst(), 3_000);
    flip(donor.logs().getFirst(), 3_001);
    assertThat(damaged.mend(donor)).isTrue();
    assertSame(damaged, sound);
  }

  /// A limit: no copy has those bytes.
  @Test
  void aFrameThatIsDamagedInTheSameBytesOfEveryCopyIsRefused() throws IOException {
    ClosedCopy damaged = applied(100, NEW_HOUSEHOLDS);
    ClosedCopy donor = applied(130, NEW_HOUSEHOLDS);
    for (Path log : List.of(damaged.logs().getFirst(), donor.logs().getFirst())) {
      byte[] bytes = Files.readAllBytes(log);
      Arrays.fill(bytes, 30, 60, (byte) 0);
      Files.write(log, bytes);
    }
    assertThatThrownBy(() -> damaged.mend(donor)).isInstanceOf(Refusal.class);
    damaged.assertIsRefusedAsDamaged();
  }

  @Test
  void aWholeSnapshotComesFromACopyThatAppliedItWhole() throws IOException {
    assertWholeSnapshotIsMendedBy(applied(2_000, NEW_HOUSEHOLDS));
  }

  @Test
  void aWholeSnapshotComesFromACopyThatAppliedItInParts() throws IOException {
    assertWholeSnapshotIsMendedBy(applied(100, NEW_HOUSEHOLDS));
  }

  @Test
  void aLostLogOfSeveralSnapshotsComesFromACopyThatAppliedSomeInParts() throws IOException {
    byte[][] slices = {
      Stores.randomPairs(3, 20, 40, 25, false),
      NEW_HOUSEHOLDS,
      Stores.randomPairs(3, 10, 40, 25, true),
      Stores.randomPairs(2, 500, 40, 25, false),
      SliceFormat.write(new Change.Delete(IntStream.range(0, 15).toArray()))
    };
    ClosedCopy sound = applied(20_000, slices);
    ClosedCopy lacking = applied(130, slices);
    Files.delete(lacking.logs().get(2));
    ClosedCopy damaged = sound.twin();
    assertThat(damaged.logs()).hasSize(1);
    Files.delete(damaged.logs().getFirst());
    assertThatThrownBy(() -> damaged.mend(lacking)).hasMessageContaining("nothing else has");
    assertThat(damaged.mend(lacking, applied(100, slices))).isTrue();
    assertSame(damaged, sound);
  }

  @Test
  void partsThatDoNotAddUpDoNotEndTheMend() throws IOException {
    byte[] adds = Stores.randomPairs(3, 300, 40, 25, false);
    byte[] toggled =
        SliceFormat.join(List.of(adds, Stores.randomPairs(3, 300, 40, 25, true), adds));
    ClosedCopy sound = applied(20_000, toggled);
    int parts = partsOf(applied(100, toggled)).size();
    for (int lost = 0; lost < parts; lost++) {
      ClosedCopy lacking = applied(100, toggled);
      Files.delete(partsOf(lacking).get(lost));
      ClosedCopy damaged = sound.twin();
      flip(damaged.logs().getFirst(), 30);
      assertThat(damaged.mend(lacking, applied(130, toggled))).isTrue();
      assertSame(damaged, sound);
    }
  }

  @Test
  void aWholeSnapshotThatStagesBetweenItsChangesComesFromParts() throws IOException {
    byte[] mixed =
        SliceFormat.join(
            List.of(
                NEW_HOUSEHOLDS,
                SliceFormat.write(new Change.Declare(1, new int[] {1})),
                Stores.randomPairs(2, 50, 40, 25, false)));
    ClosedCopy sound = applied(2_000, mixed);
    ClosedCopy inParts = applied(100, mixed);
    byte[] content = Frames.contentOf(Files.readAllBytes(sound.logs().getFirst()));
    List<byte[]> entries = LogFormat.entriesOf(content).entries();
    assertThat(entries).map(LogFormat::isChanged).containsExactly(true, false, true);
    int firstEnd = content.length - entries.get(2).length - entries.get(1).length;
    // In its households, in its first changes, and in its last.
    for (int at : new int[] {30, firstEnd - 10, content.length - 10}) {
      ClosedCopy damaged = sound.twin();
      flip(damaged.logs().getFirst(), at);
      assertThat(damaged.mend(inParts)).isTrue();
      assertSame(damaged, sound);
    }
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
