package reach.store.engine.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static reach.store.record.BloomFilter.MOST_BITS_PER_RECORD;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reach.store.record.BloomFilter;
import reach.store.record.Probe;
import reach.store.record.Records;

class FilterSharesTest {
  private static final long[] RUNS = {200_000_000, 20_000_000, 4_000_000, 1};

  @Test
  void everyFilterIsOfFullSizeIfThatFits() {
    var shares = FilterShares.within(MOST_BITS_PER_RECORD * Arrays.stream(RUNS).sum(), RUNS);
    for (long run : RUNS) {
      assertThat(shares.bitsFor(run)).isEqualTo(MOST_BITS_PER_RECORD * run);
    }
  }

  @Test
  void aRunTooLargeForAFullFilterGetsWhatIsLeft() {
    long budget = 1_000_000_000;
    var shares = FilterShares.within(budget, RUNS);
    assertThat(Arrays.stream(RUNS).map(shares::bitsFor).sum()).isBetween(budget * 99 / 100, budget);
    assertThat(shares.bitsFor(RUNS[0])).isBetween(3 * RUNS[0], 5 * RUNS[0]);
    assertThat(shares.bitsFor(RUNS[2])).isBetween(11 * RUNS[2], 13 * RUNS[2]);
  }

  @Test
  void noBudgetGivesNoFilter() {
    assertThat(Arrays.stream(RUNS).map(FilterShares.within(0, RUNS)::bitsFor)).containsOnly(0L);
  }

  @Test
  void aFilterOfAnySizePassesAllItsPairsAndFewOthers() {
    long[] records =
        new Random(1).longs(300_000, 0, 1L << 40).map(pair -> pair << 2).sorted().toArray();
    int[] bits = {1, 2, 5, 10};
    double[] passed = {0.65, 0.42, 0.11, 0.02};
    for (int i = 0; i < bits.length; i++) {
      var filter = BloomFilter.ofAscending(records.length, (long) bits[i] * records.length);
      filter.addAscending(records, 0, records.length);
      assertThat(passing(filter, records, 0)).isEqualTo(1);
      assertThat(passing(filter, records, 2)).as("%d bits", bits[i]).isLessThan(passed[i]);
    }
  }

  @Test
  void aTruncatedFilterStillPassesAllItsPairs() {
    long[] records = LongStream.range(0, 1_000_000).map(pair -> pair << 2).toArray();
    var filter = BloomFilter.ofAscending(records.length, 10_000_000);
    filter.addAscending(records, 0, records.length);
    for (long bits : new long[] {8_000_000, 4_000_000}) {
      filter = filter.truncatedTo(bits);
      assertThat(filter.bits()).isLessThanOrEqualTo(bits);
      assertThat(passing(filter, records, 0)).isEqualTo(1);
      assertThat(passing(filter, records, 2)).isCloseTo(filter.falsePositives(), within(0.02));
    }
    assertThat(filter.truncatedTo(1_000)).isNull();
  }

  private static double passing(BloomFilter filter, long[] records, long offset) {
    var probe = new Probe();
    Arrays.stream(records).forEach(record -> probe.keys.add(record + offset + Records.REMOVAL));
    probe.start();
    probe.select(filter, 0, records.length);
    return (double) probe.count() / records.length;
  }
}
