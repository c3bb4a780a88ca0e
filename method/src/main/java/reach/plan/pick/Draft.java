package reach.plan.pick;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import reach.plan.Counts;
import reach.plan.Outcome;
import reach.plan.ReachCounter;
import reach.plan.SegmentLists;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Greedy;

/// Picks on a sample. Gains are in sampled households.
///
/// @param slots how many segments it could pick after the sample's fixed ones
/// @param steps those picks
/// @param covered the sampled households in any pick, fixed ones included
/// @param value the reach that greedy believes in: those, weighted. Shares of it are taken, so it
///   is at least 1.
public record Draft(
    Shortlist list, int slots, List<Greedy.Pick> steps, long covered, double value) {
  Draft(Shortlist list, int slots, List<Greedy.Pick> steps) {
    this(
        list,
        slots,
        steps,
        list.sample.fixedCovered()
            + steps.stream().mapToLong(step -> step.households().length).sum(),
        Math.max(
            1,
            (double) list.sample.fixedCovered()
                + steps.stream().mapToDouble(Greedy.Pick::gain).sum()));
  }

  /// The same picks, on a list that has only them and those of these segments that are on this one.
  public Draft among(int[] others) {
    List<Greedy.Pick> renumbered =
        IntStream.range(0, steps.size())
            .mapToObj(step -> new Greedy.Pick(step, gain(step), steps.get(step).households()))
            .toList();
    return new Draft(list.only(SegmentLists.join(ownPicks(), others)), slots, renumbered);
  }

  public Sample sample() {
    return list.sample;
  }

  public int pick(int step) {
    return list.segments[steps.get(step).column()];
  }

  /// The picks after the fixed ones.
  public int[] ownPicks() {
    return IntStream.range(0, steps.size()).map(this::pick).toArray();
  }

  /// Every pick in order, fixed ones included.
  public int[] picks() {
    return IntStream.concat(Arrays.stream(sample().fixed()), Arrays.stream(ownPicks())).toArray();
  }

  /// The sampled households that each of [#picks] was first to cover.
  public long[] covers() {
    return LongStream.concat(
            Arrays.stream(sample().fixedCovers()),
            steps.stream().mapToLong(step -> step.households().length))
        .toArray();
  }

  /// The households that the sample says its picks reach.
  public double reach() {
    return value / sample().rate();
  }

  /// The sampled households that no pick covers, or an estimate.
  public double uncovered() {
    return Math.max(0, sample().households() - (double) covered());
  }

  /// By what share of its value another draft on the same sample falls short.
  public double leadOver(Draft other) {
    return Math.max(0, 1 - other.value() / value());
  }

  public int spareSlots() {
    return slots - steps.size();
  }

  /// What the pick in a slot adds, and 0 if that is spare.
  public float gain(int step) {
    return step < steps.size() ? steps.get(step).gain() : 0;
  }

  public float lastGain() {
    return gain(slots - 1);
  }

  /// For picks that came of it.
  public Outcome outcome(int[] picks, Counts counts) {
    int included = list.included();
    long bought = Arrays.stream(sample().fixedCovers(), 0, included).sum();
    int households = (int) (sample().households() - (double) bought);
    return new Outcome(picks, counts, households, (int) list.pairs());
  }

  /// For a draft on the whole target, whose gains need no count.
  public Outcome exactOutcome() {
    return outcome(picks(), Counts.exact(covers()));
  }

  /// Counts its picks, which households on the start of the circle chose.
  public Supplier<Counts> count(ReachCounter counter, Arc start, double guess) {
    Segments picks = new Segments.Ranked(picks());
    long[] covers = covers();
    boolean known = sample().arc().equals(start) && sample().capped() == 0;
    return counter.beyond(
        picks,
        start,
        known ? () -> covers : counter.source().count(counter.audience(), picks, start),
        guess);
  }
}
