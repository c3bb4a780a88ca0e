package reach.store.query;

import java.util.SplittableRandom;
import reach.store.HouseholdNumbers;
import reach.store.record.BlockFormat;
import reach.store.record.Merge;
import reach.store.record.Records;
import reach.store.record.VectorDecoder;
import reach.wire.Gaps;
import reach.wire.Simd;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Runs the vector loops on a little made-up data. Until the optimising compiler has reached one,
/// it allocates every vector and is far slower than its scalar twin, so a node that starts has them
/// compiled before the first large reads. It needs [Simd#ENABLED]. See journal/cold-jvms.md. Not
/// thread-safe.
public final class KernelWarmUp {
  private static final int CALLS_A_ROUND = 8;
  private static final int LONGEST = 2 * BlockFormat.RECORDS;
  private static final int SLACK = 64;
  private static final int BUCKETS = 64;
  private static final int ORDINALS = 1 << 10;

  private final SplittableRandom random = new SplittableRandom(0);
  private final BlockFormat encoder = new BlockFormat();
  private final VectorDecoder decoder = new VectorDecoder();
  private final int[] words = random.ints(BUCKETS * ORDINALS / Integer.SIZE).toArray();
  private final int[] shifts = new int[BUCKETS + SLACK];
  private final int[] numbers = new int[LONGEST + SLACK];
  private final int[] scratch = new int[LONGEST + SLACK];
  private final long[] left = new long[LONGEST + SLACK];
  private final long[] right = new long[LONGEST + SLACK];
  private final long[] out = new long[2 * LONGEST + SLACK];
  private final byte[] block = new byte[BlockFormat.MAX_BYTES + SLACK];

  public KernelWarmUp() {
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      shifts[bucket] = bucket * ORDINALS - (bucket << HouseholdNumbers.ORDINAL_BITS);
    }
  }

  /// Calls each loop a few times, with other lengths and densities each time.
  public void round() {
    for (int call = 0; call < CALLS_A_ROUND; call++) {
      int length = random.nextInt(SLACK / 2, LONGEST + 1);
      filter(length);
      pack(length);
      mergeAndDecode(length);
      Words.or(scratch, 0, words, 0, length);
      Words.and(scratch, 0, words, 1, length, 0);
      var _ = Words.count(scratch, 0, length);
    }
  }

  private void filter(int length) {
    int widestGap = 1 + random.nextInt(BUCKETS * ORDINALS / length - 1);
    for (int i = 0, index = 0; i < length; i++, index += 1 + random.nextInt(widestGap)) {
      numbers[i] = (index / ORDINALS << HouseholdNumbers.ORDINAL_BITS) + index % ORDINALS;
    }
    Gaps.between(numbers, 1, length - 1, scratch, 0);
    var _ = VectorFilter.keep(numbers, 0, length, shifts, 0, words, scratch);
  }

  private void pack(int length) {
    var writer = new WireWriter();
    writer.writePacked(random.ints(length, 0, 2 << random.nextInt(24)).toArray(), length);
    var _ = new WireReader(writer.toBytes()).readPacked();
  }

  private void mergeAndDecode(int length) {
    int others = random.nextInt(4) == 0 ? 2 : length;
    fill(left, length, 0);
    fill(right, others, Records.REMOVAL);
    var _ = Merge.SUM.merge(left, 0, length, right, 0, others, out, 0);

    int count = Math.min(length, BlockFormat.RECORDS);
    long mask = Records.maskOf(left, count);
    var _ = encoder.encode(left, 0, count, mask, block, 0);
    int end = decoder.decodeRange(block, 0, left[0], mask, 0, Records.END, out, 0);
    Records.copyMinors(out, end, scratch, 0);
  }

  private void fill(long[] records, int length, long sign) {
    int widestGap = 4 << random.nextInt(12);
    for (int i = 0, minor = 0; i < length; i++) {
      minor += 1 + random.nextInt(widestGap);
      records[i] = Records.of(1, minor) | sign;
    }
  }
}
