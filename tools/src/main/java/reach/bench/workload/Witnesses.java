package reach.bench.workload;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.generate.Generator;
import reach.generate.LayeredGenerator;
import reach.generate.market.Market;
import reach.generate.random.Dice;

/// Finds segments to name in questions by looking at loaded households, because naming a segment
/// that has no pair is an error. Larger segments turn up more often, as they would for a planner.
public final class Witnesses {

  private static final int MOST_TRIES = 200;
  private static final int RUN = 24;

  private final Generator data;
  private final Map<String, List<String>> filled = new ConcurrentHashMap<>();

  public Witnesses(Generator data) {
    this.data = data;
  }

  private IntArrayList household(Dice dice) {
    int household = dice.below(data.households());
    IntArrayList segments = new IntArrayList();
    data.segmentsOf(data.isGiant(household) ? household - 1 : household, segments);
    return segments;
  }

  /// A segment on the given shelf, or none if the data set is too small to show one.
  List<String> on(String shelf, Dice dice) {
    int from = data.firstFrom(shelf);
    int to = data.endOf(shelf);
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      int[] found = household(dice).intStream().filter(s -> s >= from && s < to).toArray();
      if (found.length > 0) {
        return List.of(data.name(found[dice.below(found.length)]));
      }
    }
    return List.of();
  }

  /// All the segments that have a pair, on a shelf of places or demographics. Not for classic data.
  List<String> filled(String shelf) {
    return filled.computeIfAbsent(
        shelf,
        _ ->
            IntStream.range(data.firstFrom(shelf), data.endOf(shelf))
                .filter(segment -> ((LayeredGenerator) data).cells(segment) > 0)
                .mapToObj(data::name)
                .toList());
  }

  /// The last of several zip codes, which in classic data is the least populous.
  List<String> smallZip(Dice dice) {
    return several("geo/zip/", 6, dice).stream()
        .sorted(Comparator.reverseOrder())
        .limit(1)
        .toList();
  }

  /// The distinct results of some draws from a shelf.
  List<String> several(String shelf, int draws, Dice dice) {
    return Stream.generate(() -> on(shelf, dice))
        .limit(draws)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /// Up to `count` providers' segments, in runs that keep near-copies together.
  public List<String> list(int count, Dice dice) {
    return sample(count, Math.max(RUN, count / 1000), dice);
  }

  /// Up to `count` providers' segments, each from another household.
  List<String> scattered(int count, Dice dice) {
    return sample(count, 1, dice);
  }

  private List<String> sample(int count, int run, Dice dice) {
    Set<String> found = new LinkedHashSet<>();
    for (int tries = MOST_TRIES + 8 * count / run; tries > 0 && found.size() < count; tries--) {
      IntArrayList segments = household(dice);
      int from = dice.below(Math.max(1, segments.size() - run + 1));
      for (int i = from; i < Math.min(from + run, segments.size()) && found.size() < count; i++) {
        String id = data.name(segments.getInt(i));
        if (Market.PROVIDERS.contains(id.substring(0, id.indexOf('/')))) {
          found.add(id);
        }
      }
    }
    return new ArrayList<>(found);
  }
}
