package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import reach.plan.Best;
import reach.plan.SegmentLists;
import reach.plan.SizeTable;
import reach.plan.pick.Shortlist;

/// Segments with their prices and a guess at the households that each would add, from which a
/// shortlist is chosen. Their order never shows.
///
/// @param kinds equal for likely copies; empty if those are not known
/// @param byName breaks ties, by price first
/// @param ladders those made so far, by their money, as most bars have the same
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Offers(
    int[] segments,
    int[] prices,
    float[] households,
    int[] kinds,
    IntComparator byName,
    Map<Double, int[]> ladders) {
  static final int BYTES_EACH = 40;

  /// A guess may be too high, so a segment seems to fit up to this many times the money.
  private static final double MAY_FIT = 1.05;

  /// A list ends once its segments would cost this many times the money, but not before it has the
  /// fewest.
  private static final double MOST_SPENT = 10;

  private static final int FEWEST = 24;

  /// A ladder goes down from the budget by so many rungs, with these for each halving of the cost.
  private static final int RUNGS = 24;

  private static final int RUNGS_PER_HALVING = 3;
  private static final int ON_A_RUNG = 3;
  private static final int SPARSE = 16;
  private static final int FORECASTS = 8;

  /// What a plan might be.
  record Forecast(double worth, double reach) {}

  Offers(int[] segments, int[] prices, float[] households, int[] kinds, IntComparator byName) {
    this(segments, prices, households, kinds, byName, new HashMap<>());
  }

  Offers withHouseholds(IntToDoubleFunction ofSegment) {
    float[] others = new float[segments.length];
    for (int place = 0; place < others.length; place++) {
      others[place] = (float) ofSegment.applyAsDouble(segments[place]);
    }
    return new Offers(segments, prices, others, kinds, byName);
  }

  /// Those of them that pass a test. Unknown kinds become 0.
  Offers only(IntPredicate isWanted) {
    int[] places =
        IntStream.range(0, segments.length).filter(at -> isWanted.test(segments[at])).toArray();
    float[] theirs = new float[places.length];
    for (int i = 0; i < places.length; i++) {
      theirs[i] = households[places[i]];
    }
    return new Offers(
        segmentsAt(places),
        Arrays.stream(places).map(place -> prices[place]).toArray(),
        theirs,
        Arrays.stream(places).map(place -> kinds.length == 0 ? 0 : kinds[place]).toArray(),
        byName);
  }

  /// These and some others, whose households are exact and so replace any guess.
  Offers sizedBy(Offers exact) {
    var places = new Int2IntOpenHashMap(segments, IntStream.range(0, segments.length).toArray());
    int count = segments.length + exact.only(each -> !places.containsKey(each)).segments.length;
    var all =
        new Offers(
            Arrays.copyOf(segments, count),
            Arrays.copyOf(prices, count),
            Arrays.copyOf(households, count),
            Arrays.copyOf(kinds, count),
            byName);
    for (int i = 0, next = segments.length; i < exact.segments.length; i++) {
      int place = places.containsKey(exact.segments[i]) ? places.get(exact.segments[i]) : next++;
      all.segments[place] = exact.segments[i];
      all.prices[place] = exact.prices[i];
      all.households[place] = exact.households[i];
    }
    return all;
  }

  /// Up to `count` that seem to fit, by falling score.
  int[] best(Bar bar, int count) {
    return segmentsAt(withinMeans(bestPlaces(bar, count), bar));
  }

  /// The same, however much they would cost together.
  int[] many(Bar bar, int count) {
    return segmentsAt(bestPlaces(bar, count));
  }

  /// As [#best], with only the best of each kind, so that copies leave room for others.
  int[] bestKinds(Bar bar, int count) {
    IntComparator order = byScore(place -> bar.scoreOf(households[place], prices[place]));
    Int2IntOpenHashMap bestOfKind = new Int2IntOpenHashMap();
    for (int place = 0; place < kinds.length; place++) {
      if (isOfUse(place, bar)) {
        int other = bestOfKind.getOrDefault(kinds[place], -1);
        if (other < 0 || order.compare(place, other) < 0) {
          bestOfKind.put(kinds[place], place);
        }
      }
    }
    Best best = new Best(count, order);
    bestOfKind.values().forEach((int place) -> best.offer(place));
    return segmentsAt(withinMeans(best.take(), bar));
  }

  /// The highest score of those that seem to fit and are not on a list, or 0.
  double bestScoreOff(Shortlist list, Bar bar) {
    double best = 0;
    for (int place = 0; place < segments.length; place++) {
      double score = bar.scoreOf(households[place], prices[place]);
      if (score > best && isOfUse(place, bar) && list.placeOf(segments[place]) < 0) {
        best = score;
      }
    }
    return best;
  }

  private int[] bestPlaces(Bar bar, int count) {
    float[] scores = new float[segments.length];
    for (int place = 0; place < scores.length; place++) {
      scores[place] =
          isOfUse(place, bar) ? (float) bar.scoreOf(households[place], prices[place]) : 0;
    }
    return highest(scores, count);
  }

  /// The places of up to `count` with the highest of some scores, in order and without those of 0.
  ///
  /// @param each by place, and not negative
  int[] highest(float[] each, int count) {
    // The bits of floats that are not negative sort as the floats do.
    int[] scores = new int[each.length];
    Arrays.setAll(scores, place -> Float.floatToRawIntBits(each[place]));
    int least = Math.max(1, SizeTable.sizeAtRank(scores, scores.length, count));
    Best best =
        new Best(count, (a, b) -> scores[a] != scores[b] ? scores[b] - scores[a] : inOrder(a, b));
    for (int place = 0; place < scores.length; place++) {
      if (scores[place] >= least) {
        best.offer(place);
      }
    }
    return best.take();
  }

  private boolean isOfUse(int place, Bar bar) {
    return prices[place] < bar.worth()
        && bar.leastCost(households[place], prices[place]) <= MAY_FIT * bar.money();
  }

  private IntComparator byScore(IntToDoubleFunction score) {
    return (a, b) -> {
      int order = Double.compare(score.applyAsDouble(b), score.applyAsDouble(a));
      return order != 0 ? order : inOrder(a, b);
    };
  }

  /// As `byName`, which would look the prices up again.
  private int inOrder(int a, int b) {
    return prices[a] != prices[b]
        ? prices[a] - prices[b]
        : byName.compare(segments[a], segments[b]);
  }

  private int[] withinMeans(int[] places, Bar bar) {
    int count = 0;
    for (double spent = 0;
        count < places.length && (count < FEWEST || spent < MOST_SPENT * bar.money()); ) {
      spent += cost(places[count++]);
    }
    return Arrays.copyOf(places, count);
  }

  /// For each of many sums of money up to so much, the largest segments that cost about that. They
  /// spend whatever the best picks leave.
  int[] ladder(double money) {
    return ladders.computeIfAbsent(money, this::newLadder);
  }

  private int[] newLadder(double money) {
    Best[] rungs = new Best[RUNGS];
    Arrays.setAll(rungs, _ -> new Best(ON_A_RUNG, byScore(place -> households[place])));
    double[] ends = new double[RUNGS + 1];
    Arrays.setAll(
        ends, rung -> money * StrictMath.pow(2, (rung - RUNGS) / (double) RUNGS_PER_HALVING));
    // Under these, a rung has refused a segment.
    float[] floors = new float[RUNGS];
    for (int place = 0; place < segments.length; place++) {
      double cost = cost(place);
      if (cost > ends[0] && cost <= ends[RUNGS]) {
        int rung = 0;
        for (int step = Integer.highestOneBit(RUNGS); step > 0; step /= 2) {
          rung += cost > ends[Math.min(RUNGS, rung + step)] ? step : 0;
        }
        if (households[place] >= floors[rung]) {
          floors[rung] = rungs[rung].wants(place) ? floors[rung] : households[place];
          rungs[rung].offer(place);
        }
      }
    }
    int[] places = Arrays.stream(rungs).map(Best::take).flatMapToInt(Arrays::stream).toArray();
    return segmentsAt(SegmentLists.join(places, cheapestLike(places)));
  }

  /// For each of some places, the cheapest that may be a copy of it.
  private int[] cheapestLike(int[] places) {
    // So sparse that a look-up of another likeness nearly always ends at its first slot.
    var cheapest = new Long2IntOpenHashMap(SPARSE * places.length);
    Arrays.stream(places).forEach(place -> cheapest.put(likeness(place), place));
    for (int place = 0; place < segments.length && places.length > 0; place++) {
      int other = cheapest.getOrDefault(likeness(place), place);
      if (other != place && inOrder(place, other) < 0) {
        cheapest.put(likeness(place), place);
      }
    }
    return Arrays.stream(places).map(place -> cheapest.get(likeness(place))).toArray();
  }

  private long likeness(int place) {
    long kind = kinds.length == 0 ? 0 : kinds[place];
    return (kind << Integer.SIZE)
        | Integer.toUnsignedLong(Float.floatToRawIntBits(households[place]));
  }

  /// The worth at which the best segments would spend a bar's money if they were unrelated.
  ///
  /// @param open the households that they are drawn from
  Forecast forecast(Bar bar, Worths all, double open) {
    Worths worths = all;
    double worth = Double.POSITIVE_INFINITY;
    double reach = 0;
    for (int i = 0; i < FORECASTS; i++) {
      double middle = worths.middle();
      int[] picks = bestPlaces(bar.withWorth(middle), bar.slots());
      double held = Arrays.stream(picks).mapToDouble(place -> households[place]).sum();
      double covered = -open * StrictMath.expm1(-held / (open + 1));
      double cost = Arrays.stream(picks).mapToDouble(this::cost).sum() * covered / (held + 1e-9);
      worths = worths.next(cost > bar.money());
      worth = cost > bar.money() ? middle : worth;
      reach = Math.max(reach, cost > bar.money() ? covered * bar.money() / cost : covered);
    }
    return new Forecast(worth, reach);
  }

  private double cost(int place) {
    return (double) households[place] * prices[place];
  }

  private int[] segmentsAt(int[] places) {
    return IntStream.of(places).map(place -> segments[place]).toArray();
  }
}
