package reach.plan;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Question;

/// Every segment's price, in three bytes each.
public final class PriceTable implements Prices {
  private static final int PAGE_BITS = 16;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int BYTES_EACH = 3;

  /// One round asks for the prices of so many segments, which is 12 MB of replies at most.
  private static final int IN_A_ROUND = 1 << 22;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /// A page holds each price plus one, and a spare byte so that the last can be read as an `int`.
  private static final byte[] BLANK = new byte[(BYTES_EACH << PAGE_BITS) + 1];

  private final byte[][] pages;
  private final RoaringBitmap priced;

  /// With no price at all.
  public PriceTable() {
    pages = new byte[0][];
    priced = new RoaringBitmap();
  }

  /// Fetches the prices of the segments below `limit`.
  public PriceTable(Shards shards, int limit) {
    pages = new byte[Math.ceilDiv(limit, 1 << PAGE_BITS)][];
    Arrays.fill(pages, BLANK);
    long[] bits = new long[Math.ceilDiv(limit, Long.SIZE)];
    for (long from = 0; from < limit; from += IN_A_ROUND) {
      shards.addUp(
          new Question.PricesIn((int) from, (int) Math.min(limit, from + IN_A_ROUND)),
          /* background= */ false,
          tally -> tally.forEachBlock((segments, values) -> put(segments, values, bits)));
    }
    priced = BitSetUtil.bitmapOf(bits);
  }

  @SuppressWarnings("ReferenceEquality") // Every page without a price is that one array.
  private static boolean isBlank(byte[] page) {
    return page == BLANK;
  }

  private void put(int[] segments, int[] values, long[] bits) {
    for (int i = 0; i < segments.length; i++) {
      int page = segments[i] >>> PAGE_BITS;
      if (isBlank(pages[page])) {
        pages[page] = BLANK.clone();
      }
      for (int b = 0; b < BYTES_EACH; b++) {
        pages[page][BYTES_EACH * (segments[i] & PAGE_MASK) + b] = (byte) (values[i] >>> (8 * b));
      }
      bits[segments[i] / Long.SIZE] |= 1L << segments[i];
    }
  }

  /// The most memory that a table of so many segments takes while it is fetched.
  public static long bytesToFetch(int segments) {
    long replies = (long) BYTES_EACH * Math.min(segments, IN_A_ROUND);
    return (long) BLANK.length * Math.ceilDiv(segments, 1 << PAGE_BITS) + segments / 4 + replies;
  }

  public long bytes() {
    return (long) BLANK.length * Arrays.stream(pages).filter(page -> !isBlank(page)).count()
        + priced.getLongSizeInBytes();
  }

  @Override
  public int of(int segment) {
    int page = segment >>> PAGE_BITS;
    return page < pages.length
        ? ((int) INTS.get(pages[page], BYTES_EACH * (segment & PAGE_MASK)) & 0xFFFFFF) - 1
        : NONE;
  }

  @Override
  public RoaringBitmap priced() {
    return priced;
  }
}
