package reach.store.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.SnapshotReader;

class HouseholdSetTest {
  @Test
  void vectorsKeepWhatTheScalarLoopDoesAndLeaveTheNextListAlone() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new Random(seed);
      int[] counts = random.ints(HouseholdNumbers.BUCKETS, 0, 150).toArray();
      BitSet chosen = Buckets.around(random.nextInt(counts.length), 1 + random.nextInt(100));
      int[] numbers =
          chosen.stream()
              .flatMap(b -> IntStream.range(0, counts[b]).map(i -> HouseholdNumbers.of(b, i)))
              .toArray();
      HouseholdSet set = HouseholdSet.allIn(chosen, readerWith(counts));
      assertThat(set.toArray()).as("seed %d", seed).isEqualTo(numbers);
      double dropped = random.nextDouble();
      Arrays.stream(numbers)
          .filter(_ -> random.nextDouble() < dropped)
          .forEach(number -> set.take(set.buckets.indexOf(number)));

      double share = Math.pow(random.nextDouble(), 4);
      int[] list = Arrays.stream(numbers).filter(_ -> random.nextDouble() < share).toArray();
      int from = random.nextInt(20);
      int to = from + list.length;
      int[] actual = random.ints(to + PairBuffer.SLACK).toArray();
      System.arraycopy(list, 0, actual, from, list.length);
      int[] expected = actual.clone();
      int end = set.keepOneByOne(expected, from, to);

      assertThat(set.keepAsIndexes(actual, from, to, new int[PairBuffer.SLACK]))
          .as("seed %d", seed)
          .isEqualTo(end);
      Arrays.fill(actual, end, to, 0);
      Arrays.fill(expected, end, to, 0);
      assertThat(actual).as("seed %d", seed).isEqualTo(expected);
    }
  }

  /// A reader that can say only how many numbers each bucket has.
  private static SnapshotReader readerWith(int[] counts) {
    return (SnapshotReader)
        Proxy.newProxyInstance(
            SnapshotReader.class.getClassLoader(),
            new Class<?>[] {SnapshotReader.class},
            (_, _, arguments) -> counts[(int) arguments[0]]);
  }
}
