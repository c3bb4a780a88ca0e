package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Skip;
import reach.wire.WireReader;
import reach.wire.WireWriter;

class SnapshotTimesTest {
  private static final long HOUR = 3_600_000;
  private static final long FIVE_MINUTES = 300_000;

  private ChangeHistory history = new ChangeHistory();
  private boolean atFourthLevel = true;
  private long now = 100 * HOUR;
  private long clockError;
  private long snapshot;
  private long horizon;

  @Test
  void aTimeNamesExactlyItsSnapshotAmongManyAndOnlyTheOldestAreEverInDoubt() {
    long start = now;
    int exact = ExactTimes.MOST_PAGES * ExactTimes.PAGE_POINTS;
    commitEach(10, exact);
    restart();
    for (long each = 1; each <= exact; each += 99_991) {
      assertThat(at(start + 10 * each)).isEqualTo(each);
      assertThat(at(start + 10 * each + 9)).isEqualTo(each);
    }

    commitEach(10, 10 * SampledTimes.MOST);
    assertRightOrRefused(start, 10 * SampledTimes.MOST);
    assertThat(at(now - 10)).isEqualTo(snapshot - 1);
  }

  @Test
  void aTimeThatTheThirdLevelThinnedOutIsRefusedAlsoAfterTheUpgrade() {
    atFourthLevel = false;
    commitEach(10, 777);
    long pause = now + HOUR / 2;
    now += HOUR;
    long start = now - 10 * snapshot;
    commitEach(10, 10 * SampledTimes.MOST);
    for (int level = 9; level <= 10; level++) {
      restart();
      assertThat(at(pause)).isEqualTo(777);
      assertRightOrRefused(start, snapshot);
      atFourthLevel = true;
      idle(1_000);
    }
    assertThat(at(now - 1)).isEqualTo(snapshot);
  }

  @Test
  void aSlowClockSpoilsNoEarlierOrLaterTime() {
    for (boolean fourth : new boolean[] {true, false}) {
      history = new ChangeHistory();
      atFourthLevel = fourth;
      long good = commitAndRest();
      long when = now;
      long bad = commitAndRest();
      clockError = -FIVE_MINUTES;
      long slow = commitAndRest();
      long meanwhile = now - 1_000;
      clockError = 0;
      long later = commitAndRest();
      restart();

      assertThat(at(when)).isEqualTo(good);
      assertThat(at(now)).isEqualTo(later);
      assertMayMean(meanwhile, "snapshot " + bad, slow);
      assertExpired(when - FIVE_MINUTES / 2);
    }
  }

  @Test
  void aClockThatWasAheadSpoilsNoLaterTime() {
    long first = commitAndRest();
    clockError = 1_000 * HOUR;
    long ahead = commitAndRest();
    long meanwhile = now - 1_000;
    clockError = 0;
    long good = commitAndRest();
    long when = now;
    long newest = commitAndRest();

    assertThat(at(when)).isEqualTo(good);
    assertThat(at(now + 100)).isEqualTo(newest);
    assertMayMean(meanwhile, "snapshot " + first, ahead);
  }

  @Test
  void aTimeThatWasShownTwiceIsRefusedWithBothSnapshots() {
    long first = commitAndRest();
    long twice = now - 500;
    idle(FIVE_MINUTES);
    clockError = twice - now - 2_000;
    long second = commitAndRest();
    assertMayMean(twice, "snapshot " + first, second);
  }

  @Test
  void aTimeInAnOutageNamesTheSnapshotBeforeItUnlessASlowClockShowedIt() {
    long first = commitAndRest();
    long down = now + 30_000;
    now += 60_000;
    commitAndRest();
    idle(FIVE_MINUTES);
    assertThat(at(down)).isEqualTo(first);

    clockError = down - now - 2_000;
    long slow = commitAndRest();
    assertMayMean(down, "snapshot " + first, slow);
  }

  @Test
  void theClocksJitterAndSkippedNumbersCauseNoDoubt() {
    idle(1_000);
    long empty = now;
    snapshot += Skip.SHORTEST;
    long first = commitAndRest();
    clockError = -700;
    commitEach(1, 1);

    assertThat(at(empty)).isZero();
    assertThat(at(now - 100)).isEqualTo(first);
    assertThat(at(now)).isEqualTo(first + 1);
  }

  @Test
  void aTimeWhoseSnapshotHasExpiredIsRefusedAsSuch() {
    long start = now;
    commitEach(10, 5_000);
    horizon = 3_000;
    idle(1_000);
    assertExpired(start);
    assertExpired(start + 1_000);
    assertExpired(start + 29_999);
    assertThat(at(start + 30_000)).isEqualTo(3_000);
  }

  /// For snapshots that came every 10 ms, of which some must be in doubt.
  private void assertRightOrRefused(long start, long through) {
    int refused = 0;
    for (long each = 1_000; each <= through; each += 997) {
      try {
        assertThat(at(start + 10 * each)).isEqualTo(each);
      } catch (Refusal refusal) {
        String[] named = refusal.detail().split("snapshot |,| or ", -1);
        assertThat(each).isBetween(Long.valueOf(named[1]), Long.valueOf(named[3]));
        assertThat(Long.parseLong(named[1])).isGreaterThanOrEqualTo(each - 50);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private void assertMayMean(long millis, String older, long newer) {
    assertThatThrownBy(() -> at(millis))
        .hasMessageContaining("may mean %s or snapshot %d,", older, newer);
  }

  private void assertExpired(long millis) {
    assertThatThrownBy(() -> at(millis))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.reason()).isEqualTo(Reason.SNAPSHOT_EXPIRED));
  }

  private long at(long millis) {
    return history.times().pinnableAt(millis, horizon);
  }

  private long commitAndRest() {
    commitEach(500, 1);
    idle(4_000);
    return snapshot;
  }

  private void commitEach(long millis, int count) {
    for (int made = 0; made < count; made++) {
      tick(millis);
      history.noteNewest(++snapshot, horizon, atFourthLevel);
    }
  }

  private void idle(long millis) {
    for (long left = millis; left > 0; left -= 500) {
      tick(500);
    }
  }

  private void tick(long millis) {
    now += millis;
    history.stamp(now + clockError, atFourthLevel);
    history.noteNewest(snapshot, horizon, atFourthLevel);
  }

  private void restart() {
    var out = new WireWriter();
    history.capture().andThen(history.captureRest()).accept(out);
    var in = new WireReader(out.toBytes());
    history = ChangeHistory.read(in);
    history.readRest(in);
  }
}
