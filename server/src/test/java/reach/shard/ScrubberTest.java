package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.store.Scrub;
import reach.store.Store;

class ScrubberTest {
  private static final Duration STEP = Duration.ofMillis(10);

  private final SteppedTime time = new SteppedTime();
  private final List<ScrubSchedule> schedules = new ArrayList<>();
  private final Scrubber scrubber = new Scrubber(time, () -> schedules);

  @Test
  void filesAreVerifiedInAThirdOfTheTime() throws IOException {
    var replica = new Subject(Duration.ofSeconds(10), Duration.ofHours(1));

    runFor(Duration.ofSeconds(29));
    assertThat(replica.schedule.isVerified()).isFalse();
    runFor(Duration.ofSeconds(2));
    assertThat(replica.schedule.isVerified()).isTrue();
  }

  @Test
  void allRoutineScrubsTogetherTakeAFiftiethOfEveryMinute() throws IOException {
    List<Subject> replicas = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      replicas.add(new Subject(STEP, Duration.ofSeconds(1)));
    }

    for (int minute = 0; minute < 20; minute++) {
      replicas.forEach(replica -> replica.worked = Duration.ZERO);
      runFor(Duration.ofMinutes(1));
      assertThat(replicas.stream().map(r -> r.worked).reduce(Duration.ZERO, Duration::plus))
          .isLessThan(Duration.ofMillis(1_300));
    }
    assertThat(replicas).allMatch(replica -> replica.readings >= 3);
  }

  @Test
  void newAndSuspectedFilesDoNotWaitForARoutineScrub() throws IOException {
    var old = new Subject(Duration.ofSeconds(1), Duration.ofHours(1));
    runFor(Duration.ofMinutes(1));

    var added = new Subject(Duration.ofSeconds(1), Duration.ofHours(1));
    old.schedule.suspect();
    runFor(Duration.ofSeconds(7));

    assertThat(added.schedule.isVerified()).isTrue();
    assertThat(old.readings).isEqualTo(2);
  }

  @Test
  void repeatedSuspicionLetsEveryCheckEnd() throws IOException {
    var suspected = new Subject(Duration.ofSeconds(1), Duration.ofHours(1));
    var other = new Subject(Duration.ofSeconds(1), Duration.ofHours(1));

    for (int i = 0; i < 20; i++) {
      suspected.schedule.suspect();
      runFor(Duration.ofMillis(500));
    }

    assertThat(List.of(suspected, other)).allMatch(replica -> replica.schedule.isVerified());
  }

  private void runFor(Duration length) throws IOException {
    for (long end = time.nanos + length.toNanos(); time.nanos < end; ) {
      Duration rest = scrubber.turn();
      time.nanos += rest.toNanos();
    }
  }

  /// A replica whose two stages take so much work.
  private final class Subject {
    final ScrubSchedule schedule;
    Duration worked = Duration.ZERO;

    /// How often its files were read to the end.
    int readings;

    Subject(Duration files, Duration counts) {
      Object store =
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Store.class},
              (_, _, _) -> scrub(files.dividedBy(STEP), counts.dividedBy(STEP)));
      schedule =
          new ScrubSchedule(time, new GuardedStore((Store) store, "test"), new DiskHealth(time));
      schedules.add(schedule);
    }

    private Scrub scrub(long fileSteps, long countSteps) {
      long[] steps = {0};
      return () -> {
        time.nanos += STEP.toNanos();
        worked = worked.plus(STEP);
        readings += ++steps[0] == fileSteps ? 1 : 0;
        if (steps[0] < fileSteps) {
          return Scrub.Stage.FILES;
        }
        return steps[0] < fileSteps + countSteps ? Scrub.Stage.COUNTS : Scrub.Stage.DONE;
      };
    }
  }
}
