package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.wire.FormatLevel;

/// Random faults. `-Dsim.seeds=1000` runs more, and `-Dsim.first=N -Dsim.seeds=1` replays one.
class SimulationTest {
  private static long run(long seed, PlantedBug bug) {
    return Cluster.simulate(seed, Cluster.Shape.SMALL, bug, Nemesis::run);
  }

  @Test
  void randomFaultsBreakNoPromiseAndTheClusterRecovers() {
    runSeeds(Cluster.Shape.SMALL, Long.getLong("sim.seeds", 50));
  }

  @Test
  void randomFaultsBreakNoPromiseWhenHeartbeatsAndLookUpsGoThroughDeputies() {
    runSeeds(new Cluster.Shape(48, 3, 8, 40, 2, 6, 7), Long.getLong("sim.large.seeds", 3));
  }

  @Test
  void randomFaultsBreakNoPromiseWhenErasChangeAndSnapshotNumbersSkip() {
    runSeeds(Cluster.Shape.SMALL, Long.getLong("sim.skipping.seeds", 15), Nemesis::runWithSkips);
  }

  @Test
  void randomFaultsBreakNoPromiseAtTheNewestLevel() {
    FormatLevel.learn(FormatLevel.NEWEST);
    runSeeds(Cluster.Shape.SMALL, Long.getLong("sim.seeds", 15));
  }

  private static void runSeeds(Cluster.Shape shape, long seeds) {
    runSeeds(shape, seeds, Nemesis::run);
  }

  static void runSeeds(Cluster.Shape shape, long seeds, Consumer<Cluster> script) {
    long first = Long.getLong("sim.first", 0);
    List<AssertionError> failures =
        LongStream.range(first, first + seeds)
            .parallel()
            .boxed()
            .flatMap(seed -> failureOf(seed, shape, script))
            .toList();
    if (!failures.isEmpty()) {
      var summary = failures.stream().map(f -> f.getMessage().lines().findFirst().orElseThrow());
      throw new AssertionError(String.join("\n", summary.toList()), failures.getFirst());
    }
  }

  private static Stream<AssertionError> failureOf(
      long seed, Cluster.Shape shape, Consumer<Cluster> script) {
    try {
      Cluster.simulate(seed, shape, PlantedBug.NONE, script);
      return Stream.empty();
    } catch (AssertionError failure) {
      return Stream.of(failure);
    }
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(run(7, PlantedBug.NONE))
        .isEqualTo(run(7, PlantedBug.NONE))
        .isNotEqualTo(run(8, PlantedBug.NONE));
  }

  @ParameterizedTest
  @CsvSource({
    "UNSYNCED_BLOCKS, CommitsFollowThreeSyncs",
    "POSITION_OUTRUNS_DATA, TruncationLeavesThreeCopies",
    "COLLECTION_RACES_COMMIT, CommitsFollowThreeSyncs|NamedBlocksAreNeverDeleted",
    "ANSWERS_WITHOUT_WAITING, AcknowledgedBatchesSurvive|SnapshotsNeverChange"
  })
  void aPlantedBugIsNoticed(PlantedBug bug, String invariant) {
    assertThatThrownBy(() -> LongStream.range(0, 20).forEach(seed -> run(seed, bug)))
        .cause()
        .isInstanceOf(Invariant.Broken.class)
        .hasMessageFindingMatch(invariant);
  }
}
