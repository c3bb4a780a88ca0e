package reach.store.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.wire.Simd;

/// The vector loops over records give what their scalar twins do.
class VectorTwinsTest {
  private static final int SEEDS = 5_000;

  @Test
  void blocksDecodeAlikeWhateverTheirMaskAndGaps() {
    assumeTrue(Simd.ENABLED);
    var decoder = new VectorDecoder();
    byte[] bytes = new byte[BlockFormat.MAX_BYTES];
    int taken = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      long mask = maskOf(random);
      long[] records = block(random, mask);
      long first = records[0];
      if (!VectorDecoder.takes(first, records[records.length - 1], mask)) {
        continue;
      }
      taken++;
      random.nextBytes(bytes);
      new BlockFormat().encode(records, 0, records.length, mask, bytes, 0);
      long[] decoded = new long[BlockFormat.RECORDS];
      int end = decoder.decodeRange(bytes, 0, first, mask, 0, Records.END, decoded, 0);
      assertThat(Arrays.copyOf(decoded, end)).as("seed %d", seed).isEqualTo(records);

      long from = records[random.nextInt(records.length)] ^ random.nextInt(4);
      long until = records[random.nextInt(records.length)] ^ random.nextInt(4);
      long[] expected = new long[BlockFormat.RECORDS];
      int count = BlockFormat.decodeRange(bytes, 0, first, mask, from, until, expected, 0);
      end = decoder.decodeRange(bytes, 0, first, mask, from, until, decoded, 0);
      assertThat(Arrays.copyOf(decoded, end))
          .as("seed %d", seed)
          .isEqualTo(Arrays.copyOf(expected, count));
    }
    assertThat(taken).isGreaterThan(SEEDS / 2);
  }

  @Test
  void blocksEncodeToTheSameBytes() {
    assumeTrue(Simd.ENABLED);
    var vectors = new BlockFormat(true);
    var scalars = new BlockFormat(false);
    byte[] actual = new byte[BlockFormat.MAX_BYTES];
    byte[] expected = new byte[BlockFormat.MAX_BYTES];
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      int usualBits = random.nextInt(56);
      long[] records = new long[1 + random.nextInt(2 * BlockFormat.RECORDS)];
      for (int i = 1; i < records.length; i++) {
        int bits = random.nextInt(40) == 0 ? random.nextInt(56) : usualBits;
        records[i] = records[i - 1] + 1 + random.nextLong(1L << bits);
      }
      int count = BlockFormat.fitting(records, 0, records.length, Long.MAX_VALUE);
      int end = scalars.encode(records, 0, count, Long.MAX_VALUE, expected, 0);
      assertThat(
              Arrays.copyOf(actual, vectors.encode(records, 0, count, Long.MAX_VALUE, actual, 0)))
          .as("seed %d", seed)
          .isEqualTo(Arrays.copyOf(expected, end));
    }
  }

  @Test
  void sidesOfAnyLengthMergeToTheirSumOrUnion() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      long[] a = evenRecords(random);
      long[] b = evenRecords(random);
      var union = new TreeSet<Long>();
      LongStream.concat(Arrays.stream(a), Arrays.stream(b)).forEach(union::add);
      assertThat(Merge.UNION.of(a, b)).as("seed %d", seed).isEqualTo(arrayOf(union));

      long[] changes = withRemovalsOf(a, b);
      union.removeIf(each -> Arrays.binarySearch(changes, each | Records.REMOVAL) >= 0);
      assertThat(Merge.SUM.of(a, changes)).as("seed %d", seed).isEqualTo(arrayOf(union));
      assertThat(Merge.SUM.of(changes, a)).as("seed %d", seed).isEqualTo(arrayOf(union));
    }
  }

  @Test
  void aSumRefusesAPairThatIsAddedTwiceWhereverItFalls() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      long[] a = evenRecords(random);
      long[] changes = withRemovalsOf(a, evenRecords(random));
      int[] removals =
          IntStream.range(0, changes.length).filter(i -> Records.sign(changes[i]) < 0).toArray();
      if (removals.length > 0) {
        changes[removals[random.nextInt(removals.length)]] ^= Records.REMOVAL;
        assertThatThrownBy(() -> Merge.SUM.of(a, changes), "seed %d", seed)
            .isInstanceOf(Refusal.class);
      }
    }
  }

  private static long[] evenRecords(Random random) {
    long pairs = 1L << (4 + random.nextInt(9));
    return random
        .longs(random.nextInt(300), 0, pairs)
        .map(n -> 2 * n)
        .distinct()
        .sorted()
        .toArray();
  }

  /// Removes those of the changed pairs that are present, and adds the others.
  private static long[] withRemovalsOf(long[] present, long[] changed) {
    return Arrays.stream(changed)
        .map(each -> Arrays.binarySearch(present, each) >= 0 ? each | Records.REMOVAL : each)
        .toArray();
  }

  private static long[] arrayOf(NavigableSet<Long> records) {
    return records.stream().mapToLong(Long::longValue).toArray();
  }

  /// With one to four holes, so some have more stretches than the decoder can shift.
  private static long maskOf(Random random) {
    long mask = Long.MAX_VALUE;
    for (int holes = 1 + random.nextInt(4); holes > 0; holes--) {
      mask &= ~(((1L << random.nextInt(7)) - 1) << random.nextInt(63));
    }
    return mask;
  }

  /// Most gaps are narrow, and a few are up to the widest that vectors take.
  private static long[] block(Random random, long mask) {
    int usualBits = random.nextInt(26);
    int count =
        random.nextBoolean() ? BlockFormat.RECORDS : 1 + random.nextInt(BlockFormat.RECORDS);
    long[] records = new long[count];
    long value = random.nextLong(1L << 36);
    for (int i = 0; i < count; i++) {
      records[i] = Long.expand(value, mask);
      value +=
          1 + random.nextLong(1L << (random.nextInt(50) == 0 ? random.nextInt(31) : usualBits));
    }
    return records;
  }

  @Test
  void masksAndMinorsTakeEveryRecordAndNoOther() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      long[] records = random.longs(50, 0, Long.MAX_VALUE).toArray();
      int count = random.nextInt(records.length);
      int[] minors = new int[1 + records.length];
      Records.copyMinors(records, count, minors, 1);
      int[] expected = new int[minors.length];
      Arrays.setAll(expected, i -> i == 0 || i > count ? 0 : Records.minor(records[i - 1]));
      assertThat(minors).as("seed %d", seed).isEqualTo(expected);

      Arrays.setAll(records, i -> 1L << i);
      assertThat(Records.maskOf(records, count)).isEqualTo((1L << count) - 1);
    }
  }

  @Test
  void aFewChangesGoIntoManyPairsWhereverTheyFall() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      var pairs = new TreeSet<Long>();
      random.longs(random.nextInt(200), 0, 400).forEach(pair -> pairs.add(2 * pair));
      long[] many = pairs.stream().mapToLong(Long::longValue).toArray();
      LongStream.Builder changes = LongStream.builder();
      for (long pair : random.longs(random.nextInt(20), 0, 400).distinct().sorted().toArray()) {
        boolean removed = pairs.remove(2 * pair);
        if (!removed) {
          pairs.add(2 * pair);
        }
        changes.add(2 * pair + (removed ? Records.REMOVAL : 0));
      }
      assertThat(Merge.SUM.of(many, changes.build().toArray()))
          .as("seed %d", seed)
          .isEqualTo(pairs.stream().mapToLong(Long::longValue).toArray());
    }
  }
}
