package reach.plan.budget;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Outcome;
import reach.plan.SegmentLists;
import reach.plan.Unchecked;
import reach.plan.check.SampledCeiling;
import reach.plan.pick.Sample;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;

/// Reads the shortlists of a plan with a budget, and searches each. For one plan.
final class PricedDrafter {
  /// A sample with less than this share of its aim is never the last.
  static final double THIN = 0.6;

  /// All rivals are listed if they cost no more than so many times [reach.plan.Budgets#cheapPairs].
  private static final double AFFORDABLE = 6;

  private static final int MAX_TURNS = 40;

  private final Context context;
  private final Fitter fitter;
  private final Function<Candidates, Outcome> ordinary;

  /// Whether the sample is the largest that it will get. Searches then run the yardstick's own
  /// bisection.
  private boolean thorough;

  /// A guess at the worth that spends the budget.
  private double worth = Double.POSITIVE_INFINITY;

  /// Segments that may lower what the included ones cost. Every list has them.
  private int[] undercutters = {};

  private @Nullable Outcome ofThePool;
  private int turns;

  /// @param ordinary makes a pool's plan that ignores costs
  PricedDrafter(Context context, Fitter fitter, Function<Candidates, Outcome> ordinary) {
    this.context = context;
    this.fitter = fitter;
    this.ordinary = ordinary;
  }

  /// What a list of all rivals may cost, in pairs.
  double affordablePairs() {
    return AFFORDABLE * context.budgets.cheapPairs();
  }

  void guessWorth(double guess) {
    worth = guess;
  }

  void beThorough() {
    thorough = true;
  }

  void listAlways(int[] segments) {
    undercutters = segments;
  }

  /// What a later list must have to do as well as a draft.
  int[] keptOf(PricedDraft draft) {
    return SegmentLists.join(draft.search().contenders(), undercutters);
  }

  /// How many lists it has read.
  int turns() {
    return turns;
  }

  boolean canGrow(PricedDraft draft) {
    Sample sample = draft.list().sample;
    return !thorough
        && !sample.isWhole()
        && !sample.cutShort()
        && draft.reach() * sample.rate() < context.budgets.maxCovered();
  }

  PricedDraft draw(int[] list, double rate, @Nullable Shortlist last) {
    return search(read(list, rate > THIN ? 1 : rate, last));
  }

  /// No pick is fixed, as later ones may change what its households pay.
  Shortlist read(int[] list, double rate, @Nullable Shortlist last) {
    if (++turns > MAX_TURNS) {
      throw Unchecked.because("%d sketches kept finding better segments".formatted(MAX_TURNS));
    }
    double households = last == null ? context.problem.guessHouseholds() : last.sample.open();
    Shortlist drawn =
        new Sampler(context, new int[0], households)
            .columns(
                SegmentLists.join(context.problem.include(), list, undercutters),
                rate,
                context.budgets.heldPairs(),
                last);
    SampledCeiling.noteTarget(context, drawn.sample);
    return drawn;
  }

  PricedDraft search(Shortlist drawn) {
    PricedDraft draft = fitter.search(drawn, worth, thorough);
    worth = draft.search().worth();
    return draft;
  }

  /// A search of only some of a draft's list.
  PricedDraft only(int[] some, PricedDraft draft) {
    return fitter.search(draft.list().only(some), worth, /* thorough= */ false);
  }

  /// A search in which near ties go to some segments.
  PricedDraft favouring(int[] favoured, Shortlist list) {
    return fitter.favouring(favoured, list, worth);
  }

  /// A draft whose list also has another plan's picks, or only those if that is better.
  PricedDraft with(int[] picks, PricedDraft draft) {
    Shortlist list = draft.list();
    PricedDraft joined =
        list.unlisted(picks).length == 0
            ? draft
            : draw(SegmentLists.join(list.segments, picks), list.sample.rate(), list);
    return withOnly(picks, joined);
  }

  /// A draft, or one on only some of its list if that reaches more.
  PricedDraft withOnly(int[] some, PricedDraft draft) {
    return draft.or(only(some, draft));
  }

  /// The whole pool's plan that ignores costs, which is made only once.
  Outcome ordinary(PricedDraft draft) {
    if (ofThePool == null) {
      ofThePool = ordinary(context.problem.pool(), draft);
    }
    return ofThePool;
  }

  /// The ordinary plan reserves its own samples, so a draft's columns move in with its rows.
  Outcome ordinary(Candidates pool, PricedDraft draft) {
    long columns = Integer.BYTES * draft.list().pairs();
    context.memory.dropSamples();
    context.memory.grow(Memory.Use.PRICED, columns);
    Outcome plan = ordinary.apply(pool);
    context.memory.dropSamples();
    context.memory.grow(Memory.Use.PRICED, -columns);
    context.memory.hold(Memory.Use.SAMPLE, draft.list().bytes());
    return plan;
  }
}
