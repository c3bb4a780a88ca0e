package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.generate.PairSource;

/// Segments written out by hand, over numbered households.
public final class SetSystem {
  private final SortedMap<String, int[]> segments = new TreeMap<>();
  private int households;

  /// Households that nothing has used yet.
  public int[] fresh(int count) {
    households += count;
    return IntStream.range(households - count, households).toArray();
  }

  /// Adds a segment: the union of the parts.
  public SetSystem add(String name, int[]... parts) {
    int[] all = Stream.of(parts).flatMapToInt(Arrays::stream).sorted().toArray();
    segments.put(
        name,
        IntStream.range(0, all.length)
            .filter(i -> i == 0 || all[i] != all[i - 1])
            .map(i -> all[i])
            .toArray());
    return this;
  }

  /// Puts the households into every segment so far.
  public void addToEach(int[] households) {
    Map.copyOf(segments).forEach((name, own) -> add(name, own, households));
  }

  /// About `count` of the households, drawn at random.
  public static int[] some(int[] households, int count, RandomGenerator random) {
    return count == 0
        ? new int[0]
        : random.ints(count, 0, households.length).map(i -> households[i]).toArray();
  }

  /// The pairs as they are now.
  public PairSource source() {
    String[] names = segments.keySet().toArray(String[]::new);
    IntArrayList[] rows = new IntArrayList[households];
    Arrays.setAll(rows, _ -> new IntArrayList(2));
    int number = 0;
    for (Map.Entry<String, int[]> segment : segments.entrySet()) {
      for (int household : segment.getValue()) {
        rows[household].add(number);
      }
      number++;
    }
    return new PairSource() {
      @Override
      public int households() {
        return rows.length;
      }

      @Override
      public int segments() {
        return names.length;
      }

      @Override
      public String name(int segment) {
        return names[segment];
      }

      @Override
      public void segmentsOf(int household, IntArrayList out) {
        out.clear();
        out.addAll(rows[household]);
      }
    };
  }
}
