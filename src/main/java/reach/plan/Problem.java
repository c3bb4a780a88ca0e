package reach.plan;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Audience;

/// A plan request in segment numbers, with what is known of their sizes.
///
/// @param pool the segments that may be picked after `include`
/// @param sizes of `include` and of the ranking's head
/// @param population the households in any segment
/// @param audienceGuess the audience's households, if its segments were unrelated
/// @param byName the order that breaks ties
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Problem(
    int k,
    int[] include,
    RoaringBitmap pool,
    Audience audience,
    Ranking ranking,
    Int2IntMap sizes,
    int population,
    double audienceGuess,
    @Nullable HugePool huge,
    IntComparator byName) {

  /// How many segments are left to pick.
  int slots() {
    return k - include.length;
  }

  /// What the plan would be if it were filled with the largest segments.
  int[] largest() {
    return Shortlist.join(include, Shortlist.first(ranking.head(), slots()));
  }

  /// A first guess at the plan's reach among all households.
  double guessReach() {
    int[] largest = Arrays.stream(largest()).map(sizes::get).toArray();
    return ReachCounter.guess(largest, audience.isSelective() ? population : (int) audienceGuess);
  }
}
