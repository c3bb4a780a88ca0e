package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Tally;
import reach.wire.WireReader;
import reach.wire.WireWriter;

class SizeTableTest {
  private static final int SEGMENTS = 2_500_000;
  private static final int LEADERS = 30_000;

  private final SplittableRandom random = new SplittableRandom(7);
  private final int[] sizes = new int[SEGMENTS];
  private final SizeTable table = new SizeTable();

  /// The pools are served by the largest 60,000, by the largest million, and by neither.
  @Test
  void findsTheLargestOfAnyPoolAsSizesRiseAndFall() {
    for (int most : new int[] {100_000, 400_000, 50_000}) {
      resizeAll(most);
      for (int stride : new int[] {1, 10, 70}) {
        RoaringBitmap pool = new RoaringBitmap();
        for (int segment = 0; segment < SEGMENTS; segment += stride) {
          pool.add(segment);
        }
        int[] sorted = pool.stream().map(segment -> sizes[segment]).sorted().toArray();
        int cutoff = sorted[sorted.length - 1 - LEADERS];
        SizeTable.Leaders found = table.copy().leaders(pool, LEADERS);
        assertThat(found.cutoff()).isEqualTo(cutoff);
        int[] expected = pool.stream().filter(segment -> sizes[segment] > cutoff).toArray();
        assertThat(Arrays.mismatch(found.segments(), expected)).isEqualTo(-1);
      }
    }
  }

  @Test
  void aTallyEmptiesFillsAndSaturatesSegmentsAsSingleChangesDo() {
    int[] edges = {0, 1, 5, Integer.MAX_VALUE - 5, Integer.MAX_VALUE};
    var oneByOne = new SizeTable();
    var growth = new Tally.Builder();
    int segments = 0;
    for (int before : edges) {
      for (int change : new int[] {-before, -before / 2, 0, 1, 5, 6, Integer.MAX_VALUE}) {
        table.add(segments, before);
        oneByOne.add(segments, before);
        oneByOne.add(segments, change);
        growth.addEvenIfZero(segments++, change);
      }
    }

    table.add(growth.build());

    RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, segments);
    assertThat(all.stream().map(table::sizeOf).toArray())
        .isEqualTo(all.stream().map(oneByOne::sizeOf).toArray());
    assertThat(table.present(all)).isEqualTo(oneByOne.present(all));
    assertThat(table.pairs()).isEqualTo(oneByOne.pairs());
    assertThat(table.changes()).isEqualTo(oneByOne.changes());
  }

  /// Bytes are counted, since a heap that is large enough would hide them.
  @Test
  void millionsOfTiedSegmentsAreRankedInLittleMemory() {
    IntStream.range(0, SEGMENTS).forEach(segment -> table.add(segment, segment == 9 ? 2 : 1));
    RoaringBitmap pool = RoaringBitmap.bitmapOfRange(0, SEGMENTS);
    SizeTable.Leaders leaders = table.leaders(pool, 3);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    int[] largest = table.largest(pool, leaders, 3, (a, b) -> Integer.compare(b, a));
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2L * SEGMENTS);
    assertThat(largest).containsExactly(9, SEGMENTS - 1, SEGMENTS - 2);
  }

  @Test
  void aTableThatIsSummedAtOnceOrReadBackEqualsOneMadeStepByStep() {
    List<Tally> tallies = List.of(resizeAll(1_000), resizeAll(3), resizeAll(200));
    var summed = new SizeTable();
    summed.add(tallies.getFirst());
    summed.addAll(tallies.subList(1, 3)::forEach);
    var out = new WireWriter();
    table.write(out);
    SizeTable read = SizeTable.read(new WireReader(out.toBytes()));
    Tally later = resizeAll(190);
    RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, SEGMENTS);

    for (SizeTable other : List.of(summed, read)) {
      other.add(later);
      assertThat(other.pairs()).isEqualTo(table.pairs());
      assertThat(RoaringBitmap.xorCardinality(other.present(all), table.present(all))).isZero();
      for (int count : new int[] {LEADERS, 10 * LEADERS}) {
        int[] expected = table.leaders(all, count).segments();
        assertThat(Arrays.mismatch(other.leaders(all, count).segments(), expected)).isEqualTo(-1);
      }
    }
  }

  private Tally resizeAll(int most) {
    Tally.Builder growth = new Tally.Builder();
    for (int segment = 0; segment < SEGMENTS; segment++) {
      int size = random.nextInt(most);
      growth.add(segment, size - sizes[segment]);
      sizes[segment] = size;
    }
    Tally tally = growth.build();
    table.add(tally);
    return tally;
  }
}
