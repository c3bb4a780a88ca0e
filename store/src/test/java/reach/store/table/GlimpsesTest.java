package reach.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.table.TablesFormat.Bucket;
import reach.wire.WireWriter;

class GlimpsesTest {
  private static final int BUCKETS = 4;

  @Test
  void degreesThatLookLikeABucketHideNoRealOne() {
    var out = new WireWriter();
    for (int number = 0; number < BUCKETS; number++) {
      boolean last = number == BUCKETS - 1;
      // One large degree gives each a byte, and a row of ones reads as a bucket of one household.
      bucket(number).write(each -> last || HouseholdNumbers.ordinal(each) == 0 ? 255 : 1, out);
    }
    assertThat(TablesFormat.glimpses(out.toBytes()))
        .extracting(seen -> seen.bucket().number())
        .containsExactly(0, 1, 2, 3);
  }

  private static Bucket bucket(int number) {
    List<Household> households =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> Household.of("h" + i))
            .filter(each -> HouseholdNumbers.bucketAt(each.position()) == number)
            .limit(32)
            .toList();
    return new Bucket(number, new BitSet(), Households.of(households));
  }
}
