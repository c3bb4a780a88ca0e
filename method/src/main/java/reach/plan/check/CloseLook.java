package reach.plan.check;

import java.util.Optional;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Ranking;
import reach.plan.SegmentLists;
import reach.plan.pick.Blocks;
import reach.plan.pick.Draft;
import reach.plan.screen.Doubt;
import reach.plan.screen.Field;
import reach.plan.screen.Screen;

/// A screen many times as deep as the loop's, for a plan that cannot be followed.
///
/// The loop's screens see a rival a few times, and judge what they missed by what they found. So
/// they can miss most of many rivals that each lead by a tenth, such as counties that are a little
/// smaller than the picks and lose nothing to the first of them. Its cost does not grow with the
/// data.
final class CloseLook {
  /// A segment that ties with the last pick shows so often. A lead of 15% is then three deviations.
  private static final double HITS = 400;

  /// It costs at most this many times [reach.plan.Budgets#cheapPairs].
  private static final double MOST_COST = 10;

  /// With under this many times the usual rows it would show nothing new.
  private static final double LEAST_POWER = 2;

  private CloseLook() {}

  /// Whether sizes leave the unlisted segments enough to win back, whatever the picks lost it to.
  static boolean isNeeded(Context context, Draft draft) {
    return Doubt.bound(context, draft, new Field.Largest(Double.MAX_VALUE)) >= Challenge.AT_STAKE;
  }

  /// A draft's picks, its contenders and the suspects, if it names any.
  static Optional<int[]> list(Context context, Draft draft) {
    if (!isNeeded(context, draft)) {
      return Optional.empty();
    }
    Blocks blocks = Blocks.of(draft);
    Screen usual = new Screen(context, blocks, 1, 1);
    double power =
        Math.min(
            HITS / usual.lastHits(), MOST_COST * context.budgets.cheapPairs() / usual.bulkCost());
    if (power < LEAST_POWER) {
      return Optional.empty();
    }
    Candidates pool = context.problem.pool();
    Ranking suspects =
        new Screen(context, blocks, power, 1)
            .run(
                segment -> pool.contains(segment) && draft.list().placeOf(segment) < 0,
                /* within= */ 1,
                /* turn= */ 0,
                /* lean= */ true)
            .suspects();
    int width = Candidates.ranked(draft.slots()) / 2;
    int[] named = SegmentLists.join(suspects.best(width), suspects.bestKinds(width));
    context.memory.hold(Memory.Use.SCREEN, 0);
    int[] close = blocks.contenders(context, Blocks.CLOSE).best(2 * draft.slots());
    return Optional.of(SegmentLists.join(draft.ownPicks(), close, named))
        .filter(_ -> named.length > 0);
  }
}
