package reach.store.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordIndexTest {
  /// A few searches of a long array bisect it, and later ones use its directory.
  @Test
  void findsWhatABisectionFindsWhicheverBitsTheRecordsUse() {
    var search = new RecordIndex.Search();
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      long mask = random.nextLong() >>> (1 + random.nextInt(63));
      long[] records =
          LongStream.generate(() -> (random.nextLong() >>> random.nextInt(64)) & mask)
              .limit(random.nextInt(1 << random.nextInt(14)))
              .sorted()
              .distinct()
              .toArray();
      var index = new RecordIndex(records);
      for (int count = 1; count <= RecordIndex.STAGE; count *= 2) {
        int[] expected = new int[count];
        for (int i = 0; i < count; i++) {
          long any = random.nextLong() >>> (1 + random.nextInt(63));
          search.wanted[i] = random.nextBoolean() ? any : any & mask;
          expected[i] = Records.search(records, 0, records.length, search.wanted[i]);
        }
        index.search(search, count);
        assertThat(Arrays.copyOf(search.places, count)).as("seed %d", seed).isEqualTo(expected);

        long span = 1L << random.nextInt(33);
        int filled = search.selectFilled(records, count, span);
        assertThat(IntStream.range(0, filled).map(search::selected).toArray())
            .isEqualTo(
                IntStream.range(0, count)
                    .filter(i -> expected[i] < records.length)
                    .filter(i -> records[expected[i]] - search.wanted[i] < span)
                    .toArray());
      }
    }
  }
}
