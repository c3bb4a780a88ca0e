package reach.sketch;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class GreedyTest {
  private static final IntComparator BY_NAME =
      (a, b) -> Integer.toString(a).compareTo(Integer.toString(b));

  @Property(seed = "1", tries = 300)
  void picksWhatPlainGreedyPicksWithTiesToTheFirstName(
      @ForAll long seed, @ForAll boolean weighted) {
    Random random = new Random(seed);
    SketchBuilder builder = new SketchBuilder(new Sketch.Terms(Arc.whole(0), Sketch.UNCAPPED, 1));
    SortedMap<Integer, BitSet> sets = new TreeMap<>(BY_NAME);
    int labels = 1 + random.nextInt(300);
    int degree = 1 + random.nextInt(40);
    for (int number = random.nextInt(300); number > 0; number--) {
      int[] row = random.ints(random.nextInt(degree + 1), 0, labels).map(l -> l * 977).toArray();
      for (int label : row) {
        sets.computeIfAbsent(label, _ -> new BitSet()).set(number);
      }
      Household household = Household.of("h" + number);
      builder.add(household.position(), household.placement(), row, 0, row.length);
    }
    IntToDoubleFunction weight = label -> weighted ? 0.5 + label % 3 : 1;
    int first = random.nextInt(10);
    int rest = random.nextInt(100);

    Greedy greedy = new Greedy(new Coverage(builder.build()), BY_NAME, weight);
    List<Greedy.Pick> picks = new ArrayList<>(greedy.take(first));
    picks.addAll(greedy.take(rest));

    assertThat(picks).isEqualTo(plainGreedy(sets, weight, first + rest));
  }

  @Property(seed = "2", tries = 200)
  void retakingCoversAtLeastAsMuchAndGivesTrueGains(@ForAll long seed) {
    Random random = new Random(seed);
    SketchBuilder builder = new SketchBuilder(new Sketch.Terms(Arc.whole(0), Sketch.UNCAPPED, 1));
    for (int number = 0; number < 2_000; number++) {
      int[] row = random.ints(1 + random.nextInt(4), 0, 150).map(l -> l * 977).toArray();
      Household household = Household.of("h" + number);
      builder.add(household.position(), household.placement(), row, 0, row.length);
    }
    Sketch sketch = builder.build();
    int count = 2 + random.nextInt(40);

    Greedy greedy = new Greedy(new Coverage(sketch), BY_NAME);
    List<Greedy.Pick> picks = new ArrayList<>(greedy.takeAndRetake(count));
    int[] gains = picks.stream().mapToInt(Greedy.Pick::gain).toArray();
    picks.addAll(greedy.take(5));

    assertThat(picks.stream().mapToInt(Greedy.Pick::gain).toArray())
        .hasSize(count + 5)
        .isEqualTo(sketch.gainsOf(picks.stream().mapToInt(Greedy.Pick::label).toArray()));
    List<Greedy.Pick> plain = new Greedy(new Coverage(sketch), BY_NAME).take(count);
    assertThat(Arrays.stream(gains).sum())
        .isGreaterThanOrEqualTo(plain.stream().mapToInt(Greedy.Pick::gain).sum());
  }

  private static List<Greedy.Pick> plainGreedy(
      SortedMap<Integer, BitSet> sets, IntToDoubleFunction weight, int k) {
    List<Greedy.Pick> picks = new ArrayList<>();
    while (picks.size() < k) {
      Greedy.Pick best = new Greedy.Pick(-1, 0, 0);
      for (Map.Entry<Integer, BitSet> set : sets.entrySet()) {
        int gain = set.getValue().cardinality();
        double value = gain * weight.applyAsDouble(set.getKey());
        best = value > best.value() ? new Greedy.Pick(set.getKey(), gain, value) : best;
      }
      if (best.gain() == 0) {
        break;
      }
      BitSet covered = sets.remove(best.label());
      sets.values().forEach(set -> set.andNot(covered));
      picks.add(best);
    }
    return picks;
  }
}
