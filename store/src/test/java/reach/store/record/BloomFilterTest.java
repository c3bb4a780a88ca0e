package reach.store.record;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BloomFilterTest {
  /// Three chunks, and part of a fourth.
  private static final int RECORDS = 3_300_000;

  @ParameterizedTest
  @ValueSource(ints = {RECORDS, RECORDS / 5, 2 * RECORDS})
  void itPassesEveryRecordAndFewOthersHoweverManyItExpected(int expected) {
    long[] records = new long[RECORDS];
    Arrays.setAll(records, i -> Records.of(5 + i / 100, 2 * (i % 100)));
    var filter = BloomFilter.ofAscending(expected, 16L * expected);
    filter.addAscending(records, 0, RECORDS);

    assertThat(passed(filter, records, 1, 0)).isEqualTo(RECORDS);
    assertThat(passed(filter, records, 100_000, 0)).isEqualTo(RECORDS / 100_000);
    assertThat(passed(filter, records, 1, 1)).isLessThan(RECORDS / 100);

    BloomFilter half = requireNonNull(filter.truncatedTo(8L * RECORDS));
    assertThat(passed(half, records, 1, 0)).isEqualTo(RECORDS);
    assertThat(passed(half, records, 1, 1)).isBetween(RECORDS * 48 / 100, RECORDS * 53 / 100);
    assertThat(passed(filter, records, 1, 1)).isLessThan(RECORDS / 100);
  }

  /// Asks for every `step`th record, with `shift` added to its household.
  private static int passed(BloomFilter filter, long[] records, int step, int shift) {
    var probe = new Probe();
    for (int i = 0; i < records.length; i += step) {
      probe.keys.add(records[i] + Records.of(0, shift) + Records.REMOVAL);
    }
    probe.start();
    probe.select(filter, 0, probe.keys.size);
    return probe.count();
  }
}
