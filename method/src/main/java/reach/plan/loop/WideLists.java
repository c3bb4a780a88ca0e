package reach.plan.loop;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Ranking;
import reach.plan.SizeTable;
import reach.plan.check.Likes;
import reach.plan.pick.Draft;
import reach.plan.screen.Screen;
import reach.plan.screen.Sight;

/// Spends on columns what a *dear* screen spends on rows. For one plan.
///
/// Among a million like segments, chance ranks tens of thousands ahead of a true rival. To read all
/// of those costs far less than the rows that would bring it among the first few thousand. See
/// journal/bugs/like-segments-outlast-the-30-seconds.md.
final class WideLists {
  /// A screen of a huge pool is dear from this many times [Budgets#cheapPairs].
  private static final double DEAR = 10;

  /// The whole pool is the picks' crowd if its mean segment has this share of their size.
  private static final double TYPICAL = 0.5;

  /// A list may cost this many of its screen, as the next would cost two.
  private static final double WORTH = 3;

  /// A list has at most one column for so many of [Budgets#heldPairs], and half of those pairs.
  private static final int PAIRS_PER_COLUMN = 256;

  /// A list grows by this factor, until a rival has these odds of being left off it.
  private static final int GROWTH = 4;

  private static final double AIMED_ODDS = 0.3;

  /// With so many hits, most rivals get on a wide list. A few picks share more, as each of their
  /// misses costs more.
  private static final double FIRST_HITS = 16;

  private static final double SHARED_HITS = 24;

  private final Context context;
  private final Candidates pool;

  /// Of the last dear screens, no two of which read the same household.
  private final List<Sight> sights = new ArrayList<>();

  /// The share of the circle at which the last of those ended.
  private double end;

  /// The columns that a list can afford, or 0 while no screen is dear.
  private int most;

  private boolean crowded;

  WideLists(Context context) {
    this.context = context;
    pool = context.problem.pool();
  }

  /// Whether the plan has met a dear screen of a vast crowd. All later ones then count as such.
  boolean areNeeded() {
    return most > 0 && crowded;
  }

  /// Call it with each screen that may be run.
  ///
  /// @param size of the mean pick
  /// @param rate of the next sample
  void price(Screen screen, double size, double rate) {
    Budgets budgets = context.budgets;
    if (most > 0 || (pool.isHuge() && screen.bulkCost() >= DEAR * budgets.cheapPairs())) {
      crowded |= pool.pairsAtMost() >= TYPICAL * size * (double) pool.count();
      double length = size * Math.min(1, rate);
      double affordable = WORTH * screen.bulkCost() / (Sketcher.LIST_COST + length);
      most =
          (int) Math.min(affordable, budgets.heldPairs() / Math.max(PAIRS_PER_COLUMN, 2 * length));
    }
  }

  /// The size over which a list can afford every segment, if that is nearly the picks' own. Such a
  /// list raises the bars for a screen, and may make it needless.
  Optional<Integer> likeSize(double meanPick) {
    if (!areNeeded()) {
      return Optional.empty();
    }
    int[] sizes = Arrays.stream(pool.leaders()).map(pool::sizeOf).toArray();
    int least = (int) Math.max(pool.cutoff(), SizeTable.sizeAtRank(sizes, sizes.length, most));
    return Optional.of(least).filter(size -> size >= Likes.LIKE * meanPick);
  }

  /// How often a segment that ties with the last pick need show in a first screen.
  static double mostFirstHits(Draft draft) {
    return FIRST_HITS + SHARED_HITS / draft.slots();
  }

  /// How many of a screen's suspects to read.
  int width(int usual, Screen screen, Ranking suspects, Draft draft) {
    int width = usual;
    crowded |= most > 0 && suspects.size() > context.budgets.hugePool();
    while (areNeeded()
        && width < Math.min(most, suspects.size())
        && screen.sight(suspects.scoreAfter(width)).oddsOfMissing(draft) > AIMED_ODDS) {
      width = Math.min(most, GROWTH * width);
    }
    return width;
  }

  /// Notes a screen, and returns the earlier ones that a rival must also have escaped.
  List<Sight> before(Screen.Found found, Sight sight) {
    if (!areNeeded() || found.start() < end) {
      sights.clear();
    }
    List<Sight> earlier = List.copyOf(sights);
    if (areNeeded()) {
      sights.add(sight);
      end = found.end();
    }
    return earlier;
  }
}
