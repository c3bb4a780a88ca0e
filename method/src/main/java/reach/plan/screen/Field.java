package reach.plan.screen;

import java.util.List;
import reach.plan.pick.Draft;

/// How a shortlist was chosen, which says what leaving the rest of the pool off it may have cost.
public sealed interface Field {
  /// It has the largest segments, and none off it has more households than `unlisted`.
  record Largest(double unlisted) implements Field {}

  /// It came from the sample's rows, which show the whole pool but for those over the cap.
  record Rows() implements Field {}

  /// It has an earlier draft's picks, and then what a look at the whole pool named, likeliest
  /// first.
  ///
  /// @param earlier those picks
  /// @param stronger those and the likelier part of the rest
  /// @param before of earlier screens, which read other households
  /// @param keptAll whether it also has the whole of a wide list that gave the earlier picks
  /// @param hidden the share of the reach whose rows were over the cap
  /// @param screenedReach of the draft whose gains a suspect had to pass, or 0 if there was none
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Screened(
      int[] earlier,
      int[] stronger,
      Sight sight,
      List<Sight> before,
      boolean keptAll,
      double hidden,
      double screenedReach)
      implements Field {
    /// A rival must lead by a few percent to matter, which cuts its odds with each screen this
    /// much.
    private static final double LEADING = 0.75;

    /// The odds that neither this screen nor those before it named a rival of a draft's picks.
    double oddsOfEscapingAll(Draft draft) {
      double odds = sight.oddsOfMissing(draft);
      for (Sight other : before) {
        double more = other.oddsOfMissing(draft);
        odds *= LEADING * more / (1 + odds + more);
      }
      return odds;
    }
  }

  /// It has the contenders of a list that had left little doubt.
  ///
  /// @param unread what is known of the segments that were off that list
  /// @param lost the share of the reach that dropping segments from earlier lists may have cost
  /// @param leastGains for each step, the gain in households under which segments were dropped
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Settled(Unread unread, double lost, double[] leastGains) implements Field {}
}
