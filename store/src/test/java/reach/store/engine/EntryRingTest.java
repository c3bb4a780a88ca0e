package reach.store.engine;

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
      ring.add(Pieces.keyOf(keys[added - 1], 0, 0), EntryRing.HEADER, kept * EntryRing.ALIGNMENT);
      int first = Math.max(0, added - kept);
      assertThat(Arrays.stream(keys, first, added).map(key -> ring.levelsOf(key) & 1).sum())
          .isEqualTo(added - first);
    }
    assertThat(Arrays.stream(keys).map(key -> ring.levelsOf(key) & 1).sum()).isLessThan(keys.length / 6);
  }
}
