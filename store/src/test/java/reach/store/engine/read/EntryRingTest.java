package reach.store.engine.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryRingTest {
  @Test
  void theFilterPassesEveryKeptKeyAndFewOthersAfterManyLaps() {
    var ring = new EntryRing();
    int[] keys = new Random(1).ints(20_000, 0, Integer.MAX_VALUE).toArray();
    int kept = 100;
    for (int added = 1; added <= keys.length; added++) {
      ring.add(keys[added - 1], EntryRing.HEADER, kept * EntryRing.HEADER);
      int first = Math.max(0, added - kept);
      assertThat(Arrays.stream(keys, first, added).map(ring::mayHave).sum())
          .isEqualTo(added - first);
    }
    assertThat(Arrays.stream(keys).map(ring::mayHave).sum()).isLessThan(keys.length / 6);
  }
}
