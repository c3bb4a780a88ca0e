package reach.plan;

import static reach.plan.SetSystem.some;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import reach.api.PlanRequest;
import reach.generate.PairSource;

/// A seeded catalog that is small enough to find the best plan by search. It has a few large
/// segments that overlap, and a crowd of smaller ones with copies and ties. Candidates start with
/// `s/`.
public final class TinyCatalog {
  /// So small that these catalogs are sampled, have huge pools and take several pages.
  public static final Budgets BUDGETS =
      new Budgets(400, 20, 16, 600, 300_000, 1_800_000, 400, 10, 40);

  public final PairSource source;

  private final SplittableRandom random;
  private final List<BitSet> members = new ArrayList<>();

  public TinyCatalog(long seed) {
    random = new SplittableRandom(seed);
    SetSystem data = new SetSystem();
    int[] all = data.fresh(200 << random.nextInt(8));
    data.add("all", all).add("half", some(all, all.length / 2, random));
    data.add("few", some(all, 1 + all.length / 50, random)).add("apart", data.fresh(3));
    int large = random.nextInt(2, 30);
    int crowd = random.nextBoolean() ? random.nextInt(30) : random.nextInt(600, 1_500);
    int crowdSize = 1 + random.nextInt(all.length / (random.nextBoolean() ? 30 : 200));
    int[] last = all;
    for (int i = 0; i < large + crowd; i++) {
      int size = i < large ? all.length / random.nextInt(3, 20) : crowdSize;
      int from = random.nextInt(all.length - size);
      int to = random.nextBoolean() ? from + size : Math.min(all.length, from + 2 * size);
      int[] stretch = Arrays.copyOfRange(all, from, to);
      if (i == 0 || random.nextInt(4) > 0) {
        last = stretch.length == size ? stretch : some(stretch, size, random);
      }
      data.add("s/" + i, last);
    }
    source = data.source();
    IntArrayList row = new IntArrayList();
    while (members.size() < source.segments()) {
      members.add(new BitSet());
    }
    for (int household = 0; household < source.households(); household++) {
      source.segmentsOf(household, row);
      for (int segment : row) {
        members.get(segment).set(household);
      }
    }
  }

  /// The next of a seeded series of questions. One in eight has an empty target.
  public Ask ask(int mostPicks) {
    Ask ask = Ask.plan(random.nextInt(1, mostPicks + 1)).from("s/");
    if (random.nextInt(4) == 0) {
      ask.including("s/1");
    }
    if (random.nextInt(4) == 0) {
      ask.compared();
    }
    return switch (random.nextInt(8)) {
      case 0 -> ask.allOf("half");
      case 1 -> ask.noneOf("half");
      case 2 -> ask.allOf("few");
      case 3 -> ask.allOf("half").noneOf("few");
      case 4 -> ask.allOf("apart", "half");
      default -> ask;
    };
  }

  /// The most that any plan for one of its questions reaches.
  long bestReach(PlanRequest request) {
    BitSet open = new BitSet();
    open.set(0, source.households());
    request.target().allOf().forEach(id -> open.and(membersOf(id)));
    request.target().noneOf().forEach(id -> open.andNot(membersOf(id)));
    long target = open.cardinality();
    request.include().forEach(id -> open.andNot(membersOf(id)));
    List<BitSet> pool = new ArrayList<>();
    for (int segment = 0; segment < source.segments(); segment++) {
      if (source.name(segment).startsWith("s/")) {
        pool.add(members.get(segment));
      }
    }
    return target
        - open.cardinality()
        + most(pool, open, request.k() - request.include().size(), 0);
  }

  /// Branch and bound: the most that some of a pool add, or `enough` if that is more.
  private static int most(List<BitSet> pool, BitSet open, int slots, int enough) {
    if (slots == 0) {
      return Math.max(0, enough);
    }
    List<BitSet> left = new ArrayList<>();
    for (BitSet segment : pool) {
      left.add((BitSet) segment.clone());
      left.getLast().and(open);
    }
    List<BitSet> ranked =
        left.stream()
            .distinct()
            .sorted(Comparator.comparingInt(BitSet::cardinality).reversed())
            .toList();
    int best = Math.max(0, enough);
    for (int i = 0; i < ranked.size(); i++) {
      if (ranked.stream().skip(i).limit(slots).mapToInt(BitSet::cardinality).sum() <= best) {
        break;
      }
      BitSet rest = (BitSet) open.clone();
      rest.andNot(ranked.get(i));
      int gain = ranked.get(i).cardinality();
      best = gain + most(ranked.subList(i + 1, ranked.size()), rest, slots - 1, best - gain);
    }
    return best;
  }

  private BitSet membersOf(String id) {
    return members.get(source.find(id));
  }
}
