package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.base.Deadline;
import reach.change.Change;
import reach.gateway.TestGateway.Pair;
import reach.manifest.Bulletin;
import reach.manifest.Expiry;
import reach.manifest.Progress;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.store.engine.LsmStore;

/// Sweeps of real stores whose disks have room for a fraction of the pairs that are due. Removals
/// take room, which comes back only while the sweep waits.
class SweepInPartsTest extends WithStores {
  private static final int ROOM_PAIRS = 800;

  /// Nine bytes a change, in one of three groups.
  private static final int BYTES_A_PAIR = 3;

  private long roomPairs = ROOM_PAIRS;
  private int waits;

  @BeforeEach
  void setRule() {
    server.dueCounts = server.backend.past()::due;
    server.segmentSize = 1_000_000;
    change("/v1/expiry", "{'prefix':'web/','days':2}");
  }

  /// The rise makes an empty snapshot.
  @Override
  void upgrade() {
    super.upgrade();
    stores.forEach(store -> store.apply(snapshot(), 0, List.of(new byte[0])));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void giantSegmentsOfOneDayExpireThroughChangesOfSweeper(long seed) throws IOException {
    upgrade();
    add("web/giant", 1, ids("old", 2_000));
    add("web/giant", 0, ids("new", 300));
    add("web/small", 1, ids("old", 5));
    add("web/large", 1, ids("old", 900));
    server.today = server.today.plusDays(1);

    sweepUntil(this::isInASegment);
    assertThat(sizes()).as("what fits goes first").doesNotContainKey("web/small");
    assertThat(state().warnings()).singleElement().asString().contains("web/");
    var random = new Random(seed);
    sweepUntil(
        () -> {
          if (random.nextInt(10) == 0) {
            server.machine.restore(server.machine.capture().get());
            server.switchSweeper();
          }
          return state().sweeps().isEmpty();
        });

    assertThat(waits).isBetween(3, 4);
    assertThat(contents(stores).keySet())
        .containsExactlyInAnyOrderElementsOf(
            ids("new", 300).map(id -> Pair.of("web/giant", id)).toList());
    List<LsmStore> late = newStores("late");
    server.blocks.forEach(block -> apply(block, late));
    assertThat(contents(late)).isEqualTo(contents(stores));
    late.forEach(LsmStore::close);
  }

  @Test
  void householdsOfOneBucketAreSplitToo() throws IOException {
    upgrade();
    Arc bucket = Arc.ALL.part(700, 1_024);
    add("web/a", 1, ids("old", 1_000_000).filter(id -> bucket.holds(Household.of(id).position())));
    server.today = server.today.plusDays(1);

    sweepUntil(() -> state().sweeps().isEmpty());

    assertThat(waits).isOne();
    assertThat(sizes()).isEmpty();
  }

  @Test
  void whatBecomesDueBehindThePositionGoesToo() throws IOException {
    upgrade();
    add("web/first", 1, ids("old", 1));
    add("web/giant", 1, ids("old", 1_000));
    add("web/giant", 0, ids("new", 1_000));
    server.today = server.today.plusDays(1);
    sweepUntil(() -> isInASegment() && roomPairs < ROOM_PAIRS / 2);

    server.today = server.today.plusDays(1);
    sweepUntil(() -> state().sweeps().isEmpty());

    assertThat(sizes()).isEmpty();
  }

  @Test
  void aSegmentThatPassesToALongerRuleMidwayKeepsTheRestAndLendsNoOtherItsPosition()
      throws IOException {
    upgrade();
    add("web/a", 1, ids("old", 1_000));
    add("web/b", 1, ids("old", 1_000));
    server.today = server.today.plusDays(1);
    sweepUntil(() -> isInASegment() && roomPairs < ROOM_PAIRS * 3 / 4);
    long left = sizes().get("web/a");

    change("/v1/expiry", "{'prefix':'web/a','days':30}");
    sweepUntil(() -> state().sweeps().isEmpty());

    assertThat(sizes()).isEqualTo(Map.of("web/a", left));
  }

  @Test
  void noSegmentIsSplitBeforeTheUpgrade() throws IOException {
    add("web/giant", 1, ids("old", 1_000));
    server.today = server.today.plusDays(1);
    sweepUntil(() -> state().sweeps().stream().allMatch(state()::onlyWaits));
    assertThat(sizes()).containsEntry("web/giant", 1_000L);
    assertThat(server.changes().stream().filter(Change.Expire.class::isInstance))
        .allMatch(change -> ((Change.Expire) change).arc().isWhole());
    assertThat(state().sweeps()).allMatch(sweep -> sweep.position() == null);

    upgrade();
    sweepUntil(() -> state().sweeps().isEmpty());

    assertThat(sizes()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a pair counts until it is removed, and its removal takes room",
      withExceptions = MultipleFailuresError.class)
  void duePairsStopCountingThoughTheDisksHaveNoRoomForTheirRemoval() throws IOException {
    upgrade();
    add("web/giant", 1, ids("old", 1_000));
    server.today = server.today.plusDays(1);

    sweepUntil(() -> state().sweeps().stream().allMatch(state()::onlyWaits));

    Map<String, Long> left = sizes();
    assertSoftly(promise -> promise.assertThat(left).isEmpty());
  }

  @Test
  void aSweeperThatHasNotHeardOfTheRoomWaitsForIt() throws IOException {
    add("web/a", 1, ids("old", 10));
    server.today = server.today.plusDays(1);
    server
        .backend
        .manifest()
        .hear(new Bulletin("n0", Progress.START, 0, List.of(), false, null, null));

    assertThatThrownBy(server::sweep).hasMessageContaining("room");
    assertThat(sizes()).containsKey("web/a");

    sweepUntil(() -> state().sweeps().isEmpty());
    assertThat(sizes()).isEmpty();
  }

  private void sweepUntil(BooleanSupplier done) {
    for (int steps = 0; steps == 0 || !done.getAsBoolean(); steps++) {
      assertThat(steps).isLessThan(2_000);
      if (state().sweeps().stream().anyMatch(state()::onlyWaits)) {
        waits++;
        roomPairs = ROOM_PAIRS;
        server.switchSweeper();
      }
      leave(roomPairs * BYTES_A_PAIR);
      long before = snapshot();
      server.sweep();
      if (snapshot() > before) {
        Deadline deadline = Deadline.after(Duration.ofMinutes(1));
        roomPairs -= server.backend.past().turnover(snapshot(), deadline).removed();
      }
      assertThat(roomPairs).isNotNegative();
    }
  }

  private boolean isInASegment() {
    return state().sweeps().stream()
        .anyMatch(sweep -> sweep.position() != null && sweep.position() > 0);
  }

  private Expiry state() {
    return server.machine.expiry();
  }

  private static Stream<String> ids(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(number -> prefix + "-" + number);
  }

  private void add(String segment, int daysAgo, Stream<String> ids) {
    String rows = ids.map(id -> segment + "," + id + "\n").collect(Collectors.joining());
    change("/v1/batches?day=" + server.today.minusDays(daysAgo), "segment,household\n" + rows);
  }

  private Map<String, Long> sizes() throws IOException {
    return contents(stores).keySet().stream()
        .collect(Collectors.groupingBy(Pair::segment, Collectors.counting()));
  }
}
