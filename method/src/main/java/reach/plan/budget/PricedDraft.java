package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.stream.Stream;
import reach.plan.Bill;
import reach.plan.Hindsight;
import reach.plan.Memory;
import reach.plan.SegmentLists;
import reach.plan.pick.Shortlist;

/// The best run on a shortlist, after the included segments. Its figures are of all households.
///
/// @param slots how many segments it could pick
record PricedDraft(
    Shortlist list, PricedGreedy greedy, WorthSearch search, Bill included, int slots) {

  /// Segments that could add less than this share of the reach between them are no rivals.
  private static final double NEGLIGIBLE = 0.007;

  /// A pick with this share of the reach decides what else fits.
  private static final double MAJOR = 0.2;

  /// A sample that overstates the reach by more than this share is not the last.
  static final double MAX_OVERFIT = 0.03;

  /// The plan that ignores costs is the answer if it fits, unless it is this share behind.
  static final double BEHIND = 0.02;

  int[] picks() {
    return picksOf(search.best());
  }

  int[] picksOf(Run run) {
    return SegmentLists.join(included.segments(), run.picks());
  }

  /// The picks that another plan is likely to start with. Where single picks are much of the
  /// budget, the later ones only spend what is left.
  int[] firstPicks() {
    int unbarred = search.best().unbarred().picks();
    return search.isClose() || unbarred == 0
        ? picks()
        : SegmentLists.first(picks(), included.segments().length + unbarred);
  }

  /// Whether what fits beside its picks may be unlike what fitted beside an earlier draft's.
  boolean departsFrom(PricedDraft earlier) {
    var old = new IntOpenHashSet(earlier.picks());
    double fresh =
        search.best().steps().stream()
            .filter(step -> !old.contains(step.segment()))
            .mapToDouble(Run.Step::gain)
            .max()
            .orElse(0);
    return (search.fitsLate() && !earlier.search.fitsLate())
        || (!search.isSure() && fresh > MAJOR * reach());
  }

  /// This draft, or another on its sample if that reaches more.
  PricedDraft or(PricedDraft other) {
    return other.reach() > reach() ? other : this;
  }

  /// At least 1, since shares of it are taken.
  double reach() {
    return reachOf(search.best());
  }

  double reachOf(Run run) {
    return Math.max(1, (double) included.reach() + run.gain());
  }

  /// The least that the answer should reach, once the picks have been counted and fitted.
  double secured(Hindsight hindsight) {
    Run best = search.best();
    double fitted = (double) included.reach() + search.shareKept(best) * best.gain();
    double unfair = hindsight.among(reach(), list.sample.rate()).deviations(0) * noise();
    return secured(fitted - (list.sample.isWhole() ? 0 : Math.max(MAX_OVERFIT * fitted, unfair)));
  }

  /// The same, if picks that fit are known to reach so much.
  double secured(double reach) {
    return search.isLoose() ? (1 - BEHIND) * reach : reach;
  }

  /// Reserves its list and rows again, after others have had their room.
  void reserve(Memory memory) {
    memory.hold(Memory.Use.SAMPLE, list.bytes());
    memory.hold(Memory.Use.PRICED, PricedGreedy.bytesFor(list));
  }

  /// The standard deviation of [#reach].
  double noise() {
    double rate = list.sample.rate();
    return Math.sqrt(reach() * (1 - rate) / rate);
  }

  List<Bar> bars() {
    return search.bars(slots, NEGLIGIBLE * reach());
  }

  /// The same, with room for what the next sample may show.
  List<Bar> lowerBars() {
    return bars().stream().map(Bar::lowered).toList();
  }

  /// The same, with those of some of the yardstick's runs.
  List<Bar> everyBar(List<Run> runs) {
    return Stream.concat(lowerBars().stream(), barsOf(runs).stream()).toList();
  }

  List<Bar> barsOf(List<Run> runs) {
    return runs.stream().map(run -> barAt(run.worth())).toList();
  }

  /// The lowered bar of the yardstick's run at a worth.
  Bar barAt(double worth) {
    return search.runBar(worth, slots, NEGLIGIBLE * reach()).lowered();
  }

  /// About how many pairs the whole columns of some listed segments have.
  double pairsOf(int[] segments) {
    return (double) list.only(segments).pairs() / list.sample.rate();
  }

  /// What some listed segments cover, over what as many unrelated ones of their sizes would.
  double spreadOf(int[] segments) {
    Shortlist some = list.only(segments);
    double households = list.sample.households() + 1;
    double missed = 1;
    for (int place = 0; place < some.size(); place++) {
      missed *= Math.max(0, 1 - some.column(place).length / households);
    }
    return (double) some.followSegments(segments).covered()
        / Math.max(1, households * (1 - missed));
  }
}
