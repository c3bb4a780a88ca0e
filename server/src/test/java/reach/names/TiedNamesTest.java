package reach.names;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.names.NameText.CHUNK;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.NameOrder;
import reach.plan.Names;
import reach.plan.SizeTable;
import reach.plan.WorkLimit;

/// Segments of one size are ranked by name.
class TiedNamesTest {
  private static final List<String> NAMES = Samples.names(0, 3 * CHUNK + 500);
  private static final Names TABLE = FixedNames.of(NAMES);

  private int read;

  @Test
  void theFirstNamesWinInPoolsOfAnyDensity() {
    for (int every : new int[] {1, 7, 100, 1_000}) {
      int[] pool = IntStream.range(0, NAMES.size()).filter(n -> n % every == 0).toArray();
      List<Integer> byName =
          IntStream.of(pool).boxed().sorted(Comparator.comparing(NAMES::get)).toList();
      for (int count : new int[] {1, 50, 3_000}) {
        assertThat(largest(pool, count))
            .isEqualTo(byName.stream().limit(count).mapToInt(Integer::intValue).toArray());
      }
    }
  }

  @Test
  void fewOfTheNamesThatTieAreRead() {
    assertThat(largest(IntStream.range(0, NAMES.size()).toArray(), 100)).hasSize(100);
    assertThat(read).isLessThan(NAMES.size() / 20);
  }

  private int[] largest(int[] pool, int count) {
    var all = new SizeTable.Leaders(pool, IntStream.of(pool).map(_ -> 1).toArray(), 0);
    var byName = new NameOrder(new CountingNames(), WorkLimit.NONE);
    return new SizeTable().largest(RoaringBitmap.bitmapOf(pool), all, count, byName);
  }

  private final class CountingNames implements Names {
    @Override
    public int compare(int left, int right) {
      read += 2;
      return TABLE.compare(left, right);
    }

    @Override
    public void offerInOrder(RoaringBitmap segments, byte[] after, IntPredicate taker) {
      TABLE.offerInOrder(segments, after, taker);
    }

    @Override
    public int size() {
      return TABLE.size();
    }

    @Override
    public int find(String name) {
      return TABLE.find(name);
    }

    @Override
    public String name(int segment) {
      read++;
      return TABLE.name(segment);
    }

    @Override
    public RoaringBitmap withPrefixes(List<String> prefixes) {
      return TABLE.withPrefixes(prefixes);
    }
  }
}
