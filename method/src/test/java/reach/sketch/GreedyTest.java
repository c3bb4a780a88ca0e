package reach.sketch;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class GreedyTest {
  private static final IntComparator BY_NAME =
      (a, b) -> Integer.toString(a).compareTo(Integer.toString(b));

  @Property(seed = "1", tries = 600)
  void picksWhatPlainGreedyPicksWithTiesToTheFirstName(
      @ForAll long seed, @ForAll boolean weighted) {
    Random random = new Random(seed);
    BitSet[] sets = new BitSet[1 + random.nextInt(300)];
    int households = 1 + random.nextInt(300);
    int size = 1 + random.nextInt(40);
    IntArrayList columns = new IntArrayList();
    IntArrayList entries = new IntArrayList();
    float[] weights = new float[sets.length];
    for (int column = 0; column < sets.length; column++) {
      sets[column] = new BitSet();
      weights[column] = weighted ? 0.5f + column % 3 : 1;
      for (int household :
          random.ints(random.nextInt(size + 1), 0, households).distinct().toArray()) {
        sets[column].set(household);
        columns.add(column);
        entries.add(household);
      }
    }
    Lists lists =
        Lists.grouping(sets.length, columns.elements(), entries.elements(), entries.size());
    int k = random.nextInt(100);

    List<Step> steps =
        Greedy.pick(lists, weights, households, k, BY_NAME).stream()
            .map(
                pick ->
                    new Step(
                        pick.column(),
                        pick.gain(),
                        Arrays.stream(pick.households()).sorted().boxed().toList()))
            .toList();

    assertThat(steps).isEqualTo(plainGreedy(sets, weights, k));
  }

  private record Step(int column, float gain, List<Integer> households) {}

  private static List<Step> plainGreedy(BitSet[] sets, float[] weights, int k) {
    List<Step> steps = new ArrayList<>();
    while (steps.size() < k) {
      Step best = new Step(-1, 0, List.of());
      for (int column : IntStream.range(0, sets.length).boxed().sorted(BY_NAME).toList()) {
        float gain = sets[column].cardinality() * weights[column];
        best =
            gain > best.gain
                ? new Step(column, gain, sets[column].stream().boxed().toList())
                : best;
      }
      if (best.gain == 0) {
        break;
      }
      BitSet covered = (BitSet) sets[best.column].clone();
      Arrays.stream(sets).forEach(set -> set.andNot(covered));
      steps.add(best);
    }
    return steps;
  }
}
