package reach.store.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentTest {
  private static final Limits LIMITS = new Limits(200_000, 1 << 20, 1 << 20, 1 << 20, 16);

  private static Delta delta(long snapshot, int records) {
    return new Delta(snapshot, snapshot, new long[records], new long[records], 0);
  }

  @Test
  void manySmallSnapshotsAreKeptAsFarAsTheirMemoryAllows() {
    Recent recent = Recent.since(0);
    for (long snapshot = 1; snapshot <= 10_000; snapshot++) {
      recent = recent.with(delta(snapshot, 4), LIMITS);
    }
    assertThat(recent.after()).isEqualTo(5_000);
    assertThat(recent.records()).isEqualTo(4 * 5_000);
  }

  @Test
  void noneChangesWhenLaterOnesAreMadeFromIt() {
    var random = new Random(1);
    List<Recent> all = new ArrayList<>(List.of(Recent.since(0)));
    for (long snapshot = 1; snapshot <= 2_000; snapshot++) {
      Recent last = all.getLast();
      int records = 1 + random.nextInt(random.nextInt(50) == 0 ? 120_000 : 300);
      all.add(last.with(delta(snapshot, records), LIMITS));
      Recent _ = last.with(delta(-1, 1), LIMITS);
    }
    for (int newest = 0; newest < all.size(); newest++) {
      Recent recent = all.get(newest);
      List<Delta> deltas = recent.between(0, Long.MAX_VALUE);
      assertThat(deltas.stream().mapToLong(Delta::last).toArray())
          .isEqualTo(LongStream.rangeClosed(recent.after() + 1, newest).toArray());
      assertThat(deltas.stream().mapToLong(Delta::records).sum()).isEqualTo(recent.records());
      assertThat(deltas.size() == 1 || recent.records() <= 100_000).isTrue();
    }
  }
}
