package reach.plan.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.plan.Context;
import reach.plan.Ranking;
import reach.question.Audience;

/// Samples rows inside a few picks, to name the segments of a crowd that may form a family.
///
/// The picking sample cannot show which segments are disjoint: two that each hold a hundredth of
/// the target share about one of its households. Rows inside a pick show every overlap with it.
final class Probes {
  /// How often a like segment shows in a probe. A segment with half the usual overlap then stands
  /// out.
  private static final double HITS = 32;

  /// Small picks have too few households for that. More of them are probed, until a like segment
  /// shows this often in all, and so can be told from a smaller one.
  private static final double YARDSTICK_HITS = 100;

  /// Overlaps between two other segments are measured on this many of a probe's rows. Two disjoint
  /// fifths then stand out by five deviations.
  private static final int PAIR_ROWS = 384;

  /// One probe is the yardstick of another, so there are at least two.
  private static final int FEWEST = 2;

  /// If each region has its own family, enough regions must be probed to add up to a lead.
  static final int MOST = 32;

  /// Each set costs its columns and a peeling, so only the first probes give one.
  private static final int SETS = 6;

  /// A segment is known to be near the probes once it has shown this often.
  private static final int SHOWN = 8;

  /// A segment with under this share of a pick's mean hits lies outside the probes' regions.
  private static final double OUTSIDE = 0.25;

  /// A segment is a suspect if it shows so many deviations too seldom. That lets in a few of every
  /// hundred unrelated ones, which peeling drops again.
  private static final double LACKING = 1.5;

  /// Millions of pairs are compared, so one must stand out by far more.
  private static final double LACKING_PAIR = 4.5;

  /// Two segments with less than this share of a probe's rows would share too few of them.
  private static final double PAIR_SHARE = 0.15;

  /// The most segments whose pairs are compared in one probe, and the pairs after which no more
  /// probes are. That many take about 10 ms.
  private static final int PAIRED = 4_096;

  private static final long PAIRS = 4_000_000;

  /// A peer of the picks has at least this share of their rows, but for chance. A smaller one would
  /// seldom be greedy's pick, even with no overlaps.
  private static final double PEER = 0.85;

  /// @param households its size in the target
  /// @param share of those, what a like segment near it holds
  record Pick(int segment, double households, double share) {
    /// A pick that gets just enough rows to show pairs, which leaves room for many probes.
    Pick briefly() {
      return new Pick(segment, households, PAIR_SHARE);
    }

    /// The share of its households that a probe needs.
    double rate() {
      return Math.min(1, Math.max(PAIR_ROWS, HITS / share) / households);
    }

    boolean showsPairs() {
      return share >= PAIR_SHARE;
    }
  }

  private final Context context;
  private final SampledRows rows;

  private final List<Pick> picks;

  /// For each probe, the rows that are in its pick.
  private final List<BitSet> inside;

  /// @param offered the most telling first, as there may be room for only some
  /// @param least smaller segments need not be looked at
  Probes(Context context, Likes likes, List<Pick> offered, double least) {
    this.context = context;
    // One read samples all the picks at one rate, which must suit most of them.
    double[] rates = offered.stream().mapToDouble(Pick::rate).sorted().toArray();
    double rate = rates[rates.length / 2];
    // A third of the hits still show a family that is truly disjoint.
    double needed = rate * households(offered.subList(0, Math.min(FEWEST, offered.size()))) / 3;
    rows = new SampledRows(context, likes, least, segmentsOf(offered), needed);
    picks = affordable(offered, rate, rows.affordable());
    double wanted = Math.min(rate * households(picks), rows.affordable());
    Audience target = context.problem.audience();
    List<int[]> anyOf =
        Stream.concat(target.anyOf().stream(), Stream.of(segmentsOf(picks))).toList();
    rows.read(
        new Audience(target.allOf(), anyOf, target.noneOf()),
        context.circle.atRate(wanted / households(picks)),
        wanted);
    inside = rowsOf(segmentsOf(picks));
  }

  /// The first picks, for as long as their rows fit and each tells something more.
  private static List<Pick> affordable(List<Pick> offered, double rate, double rows) {
    List<Pick> picks = new ArrayList<>();
    double hits = 0;
    for (Pick pick : offered) {
      boolean useful = picks.size() < SETS || pick.showsPairs() || hits < YARDSTICK_HITS;
      if (picks.size() < FEWEST
          || (useful && rate * (households(picks) + pick.households) <= rows)) {
        picks.add(pick);
        hits += Math.min(HITS, rate * pick.households * pick.share);
      }
    }
    return picks;
  }

  private static double households(List<Pick> picks) {
    return picks.stream().mapToDouble(Pick::households).sum();
  }

  private static int[] segmentsOf(List<Pick> picks) {
    return picks.stream().mapToInt(Pick::segment).toArray();
  }

  private List<BitSet> rowsOf(int[] segments) {
    List<BitSet> found = Stream.generate(BitSet::new).limit(segments.length).toList();
    int[] probeOf = new int[rows.places()];
    for (int probe = 0; probe < segments.length; probe++) {
      int place = rows.placeOf(segments[probe]);
      if (place >= 0) {
        probeOf[place] = probe + 1;
      }
    }
    for (int i = 0; i < rows.size(); i++) {
      int row = i;
      rows.forEachPlace(
          row,
          place -> {
            if (probeOf[place] > 0) {
              found.get(probeOf[place] - 1).set(row);
            }
          });
    }
    return found;
  }

  /// For each of the first probes, the segments that show in it too seldom, the rarest first.
  ///
  /// @param usual see [#usualHits]
  /// @param count how many to name, besides the peers that chance alone kept out of the probe
  List<int[]> disjointFromPicks(double usual, int count) {
    List<int[]> sets = new ArrayList<>();
    for (BitSet probe : inside.subList(0, Math.min(SETS, inside.size()))) {
      context.memory.checkpoint();
      BitSet others = yardstickOf(probe);
      int[] here = rows.hitsIn(probe.stream().toArray());
      int[] elsewhere = rows.hitsIn(others.stream().toArray());
      double ratio = (double) probe.cardinality() / Math.max(1, others.cardinality());
      Ranking ranking = context.ranking();
      long unseenByChance = 0;
      double least = usual / 2 * probe.cardinality() / Math.max(1, rows.size());
      for (int place = 0; place < here.length; place++) {
        double expected = ratio * elsewhere[place];
        if (expected <= least) {
          continue;
        }
        double lack = (expected - here[place]) / Math.sqrt(expected * (1 + ratio));
        // A small pick has too few households for any lack to stand out.
        boolean unseen = here[place] == 0 && elsewhere[place] >= SHOWN;
        if ((lack >= LACKING || unseen) && rows.isCandidate(place)) {
          ranking.add(rows.segment(place), lack, 0);
          unseenByChance += lack < LACKING ? 1 : 0;
        }
      }
      sets.add(ranking.best((int) (count + unseenByChance)));
    }
    return sets;
  }

  /// The other probes' rows. Those that overlap this one are in its region, and so are preferred: a
  /// segment of another region is disjoint too, but belongs to no family.
  private BitSet yardstickOf(BitSet probe) {
    BitSet near = new BitSet();
    inside.stream().filter(probe::intersects).forEach(near::or);
    near.andNot(probe);
    if (near.isEmpty()) {
      near.set(0, rows.size());
      near.andNot(probe);
    }
    return near;
  }

  /// Up to `count` segments that each hold much of some probe, and far too little of it together
  /// with one other. Two halves of a region are found this way, though no pick is one of them.
  int[] disjointFromEachOther(int count) {
    double[] lacks = new double[rows.places()];
    long compared = 0;
    for (int probe = 0; probe < inside.size() && compared < PAIRS; probe++) {
      context.memory.checkpoint();
      if (!picks.get(probe).showsPairs()) {
        continue;
      }
      int[] some = inside.get(probe).stream().limit(PAIR_ROWS).toArray();
      int[] hits = rows.hitsIn(some);
      Ranking large = context.ranking();
      for (int place = 0; place < hits.length; place++) {
        int fewer = Math.min(hits[place], some.length - hits[place]);
        if (fewer > PAIR_SHARE * some.length && rows.isCandidate(place)) {
          large.add(rows.segment(place), hits[place], 0);
        }
      }
      int[] places = Arrays.stream(large.best(PAIRED)).map(rows::placeOf).toArray();
      comparePairs(some, places, hits, lacks);
      compared += (long) places.length * places.length / 2;
    }
    // Pairs that chance named would only blur a clear find.
    double least = Arrays.stream(lacks).max().orElse(0) / 2;
    Ranking ranking = context.ranking();
    IntStream.range(0, lacks.length)
        .filter(place -> lacks[place] > least)
        .forEach(place -> ranking.add(rows.segment(place), lacks[place], 0));
    return ranking.best(count);
  }

  /// Raises each segment's lack to the deviations by which it shares too few rows with another.
  private void comparePairs(int[] some, int[] places, int[] hits, double[] lacks) {
    int words = PAIR_ROWS / Long.SIZE;
    long[] bits = bitsOf(some, places, words);
    double[] shares =
        Arrays.stream(places).mapToDouble(p -> (double) hits[p] / some.length).toArray();
    double[] spreads = Arrays.stream(shares).map(share -> Math.sqrt(share * (1 - share))).toArray();
    double root = Math.sqrt(some.length);
    for (int a = 0; a < places.length; a++) {
      for (int b = 0; b < a; b++) {
        int both = 0;
        for (int word = 0; word < words; word++) {
          both += Long.bitCount(bits[a * words + word] & bits[b * words + word]);
        }
        double lack = hits[places[a]] * shares[b] - both;
        double deviation = root * spreads[a] * spreads[b];
        if (lack > LACKING_PAIR * deviation) {
          lacks[places[a]] = Math.max(lacks[places[a]], lack / deviation);
          lacks[places[b]] = Math.max(lacks[places[b]], lack / deviation);
        }
      }
    }
  }

  /// For each of the places in turn, a bit for each of the rows that it shows in.
  private long[] bitsOf(int[] some, int[] places, int words) {
    int[] indexOf = new int[rows.places()];
    for (int i = 0; i < places.length; i++) {
      indexOf[places[i]] = i + 1;
    }
    long[] bits = new long[places.length * words];
    for (int i = 0; i < some.length; i++) {
      int bit = i;
      rows.forEachPlace(
          some[bit],
          place -> {
            if (indexOf[place] > 0) {
              bits[(indexOf[place] - 1) * words + bit / Long.SIZE] |= 1L << bit;
            }
          });
    }
    return bits;
  }

  /// How often each of these picks shows, in rows that were not read for its own sake.
  private int[] hitsOf(int[] segments) {
    return Arrays.stream(segments).map(this::hitsOf).toArray();
  }

  private int hitsOf(int segment) {
    int place = rows.placeOf(segment);
    int hits = place < 0 ? 0 : rows.hits(place);
    for (int probe = 0; probe < inside.size(); probe++) {
      hits -= picks.get(probe).segment == segment ? inside.get(probe).cardinality() : 0;
    }
    return hits;
  }

  /// The median hits of those of these picks that show at all.
  double usualHits(int[] typical) {
    int[] shown = hitsOf(Arrays.stream(typical).filter(s -> rows.placeOf(s) >= 0).toArray());
    Arrays.sort(shown);
    return shown.length == 0 ? 0 : shown[shown.length / 2];
  }

  /// Whether these picks keep to regions, so that those outside the probes' seldom show at all.
  boolean keepToRegions(List<Pick> typical) {
    List<Pick> others = unprobed(typical);
    int[] hits = hitsOf(segmentsOf(others));
    double least = leastInside(hits);
    int[] outside = IntStream.range(0, hits.length).filter(i -> hits[i] < least).toArray();
    double shown = Arrays.stream(outside).map(i -> hits[i]).sum();
    double size = households(Arrays.stream(outside).mapToObj(others::get).toList());
    return shown * households(others) < OUTSIDE * Arrays.stream(hits).sum() * size;
  }

  /// The candidates in the probes' regions, ranked by how often they show.
  Ranking inRegions(List<Pick> typical) {
    return rows.shownAtLeast(leastInside(hitsOf(segmentsOf(unprobed(typical)))));
  }

  private static double leastInside(int[] hits) {
    return Math.max(SHOWN, OUTSIDE * Arrays.stream(hits).average().orElse(0));
  }

  private List<Pick> unprobed(List<Pick> some) {
    return some.stream()
        .filter(pick -> picks.stream().noneMatch(probed -> probed.segment == pick.segment))
        .toList();
  }

  /// The candidates that show about as often as is usual for a pick, or more. They are ranked by
  /// that.
  Ranking peers(double usual) {
    return rows.shownAtLeast(PEER * usual - 2 * Math.sqrt(usual));
  }
}
