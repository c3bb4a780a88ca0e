package reach.plan.budget;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.plan.Context;
import reach.plan.Tariff;
import reach.plan.pick.Shortlist;

/// Names the segments off a draft's list that would beat the picks of some runs.
///
/// It replays each run on a sample of rows, and stops a few times. At a *stop* it scores every
/// rival by its true added cost, which includes what its reached households would then pay. It sets
/// the best against the run's later picks, as those score at the same stop. For one screen.
final class RunScreen {
  /// A run has a stop at its start, and after each of so many parts of its gain.
  private static final int PARTS = 3;

  /// Rivals are named if their leads are worth this share of the reach.
  private static final double NEGLIGIBLE = 0.01;

  /// They are not if the run would lack this share of the draft's reach even with no more overlaps.
  private static final double HOPELESS = 0.05;

  /// Samples err, so it names this many for each rival that leads, and these besides.
  private static final int NAMED_EACH = 2;

  private static final int NAMED_BESIDES = 32;

  /// A guess may be too high, so a segment seems to fit up to this many times the money.
  private static final double MAY_FIT = 1.05;

  private static final Comparator<Bid> BY_SCORE = Comparator.comparingDouble(bid -> -bid.score);

  /// What a segment would add at a stop.
  private record Bid(int segment, boolean isRival, double gain, double cost, double score) {}

  /// What some bids would add if none overlapped.
  private record Outlook(double gain, double score, int rivals) {}

  private final Context context;
  private final Tariff tariff;
  private final double money;
  private final PricedDraft draft;

  /// The columns of the runs' picks and of the rivals that showed.
  private final Shortlist seen;

  private final Offers rivals;

  /// Each rival's, which is empty if only its size is known.
  private final int[][] columns;

  /// @param money what the yardstick has to spend
  /// @param rivals off the draft's list, with their households in the whole target
  RunScreen(
      Context context,
      Tariff tariff,
      double money,
      PricedDraft draft,
      Shortlist seen,
      Offers rivals) {
    this.context = context;
    this.tariff = tariff;
    this.money = money;
    this.draft = draft;
    this.seen = seen;
    this.rivals = rivals;
    columns =
        Arrays.stream(rivals.segments()).mapToObj(s -> columnOf(seen, s)).toArray(int[][]::new);
  }

  private static int[] columnOf(Shortlist list, int segment) {
    int place = list.placeOf(segment);
    return place < 0 ? new int[0] : list.column(place);
  }

  /// One list for each stop at which rivals lead, with the likeliest first.
  List<int[]> suspects(Run run) {
    context.memory.checkpoint();
    Ledger onScreen = Ledger.empty(tariff.billing(), seen.sample.numbered());
    Ledger onList = Ledger.empty(tariff.billing(), draft.list().sample.numbered());
    int[] picks = draft.picksOf(run);
    int included = picks.length - run.steps().size();
    List<int[]> named = new ArrayList<>();
    int bought = 0;
    for (int steps : stopsOf(run)) {
      for (; bought < included + steps; bought++) {
        int price = tariff.prices().of(picks[bought]);
        onScreen.buy(columnOf(seen, picks[bought]), price);
        onList.buy(columnOf(draft.list(), picks[bought]), price);
      }
      named.add(suspectsAt(run, steps, onScreen, onList));
    }
    return named;
  }

  /// The numbers of steps after which to stop, ascending. What the first barred step leaves is
  /// spent in another way, so that is a stop too.
  private int[] stopsOf(Run run) {
    IntStream parts =
        IntStream.rangeClosed(0, PARTS).map(part -> run.stepsFor(run.gain() * part / PARTS));
    return IntStream.concat(parts, IntStream.of(run.unbarred().picks()))
        .filter(steps -> steps < draft.slots())
        .distinct()
        .sorted()
        .toArray();
  }

  private int[] suspectsAt(Run run, int steps, Ledger onScreen, Ledger onList) {
    List<Bid> later = laterPicks(run, steps, onList);
    boolean full = run.steps().size() == draft.slots();
    double least = full ? Math.max(0, later.getLast().score) / NAMED_EACH : 0;
    List<Bid> best = bestRivals(run, steps, onScreen, least);
    double asked = later.stream().mapToDouble(Bid::cost).sum();
    double paid = run.cost() - run.costOf(steps);
    double share = asked > paid && paid > 0 ? paid / asked : 1;
    List<Bid> all = Stream.concat(later.stream(), best.stream()).sorted(BY_SCORE).toList();
    Outlook without = outlook(run, steps, later, share);
    Outlook with = outlook(run, steps, all, share);
    // Scores are tiny at a worth near the prices, so a lead counts as a share of the gain.
    double lead = with.score > 0 ? with.gain * Math.abs(1 - without.score / with.score) : 0;
    double hope = (double) draft.included().reach() + run.gainOf(steps) + with.gain;
    boolean matters =
        Math.max(lead, with.gain - without.gain) > NEGLIGIBLE * draft.reach()
            && hope > (1 - HOPELESS) * draft.reach();
    return best.stream()
        .limit(matters ? (long) NAMED_EACH * with.rivals + NAMED_BESIDES : 0)
        .mapToInt(Bid::segment)
        .toArray();
  }

  /// The picks after some steps, as they would score there, the best first.
  private List<Bid> laterPicks(Run run, int steps, Ledger ledger) {
    Shortlist list = draft.list();
    return run.steps().stream()
        .skip(steps)
        .map(
            step -> {
              int place = list.placeOf(step.segment());
              Ledger.Quote quote = ledger.quote(list.column(place), step.price());
              double scale = list.weight(place) / list.sample.rate();
              return bid(
                  step.segment(), step.price(), /* isRival= */ false, quote, scale, run.worth());
            })
        .sorted(BY_SCORE)
        .toList();
  }

  /// Of those that score over `least` after some steps and seem to fit, the best first.
  private List<Bid> bestRivals(Run run, int steps, Ledger ledger, double least) {
    double left = MAY_FIT * (money - run.costOf(steps));
    float[] scores = new float[columns.length];
    for (int place = 0; place < columns.length; place++) {
      double most = rivals.households()[place] * (1 - rivals.prices()[place] / run.worth());
      // Nothing is known of the overlaps of a rival that did not show.
      if (most > least && (columns[place].length > 0 || steps == 0)) {
        Bid bid = bidOf(place, ledger, run.worth());
        scores[place] = bid.score > least && bid.cost <= left ? (float) bid.score : 0;
      }
    }
    return Arrays.stream(
            rivals.highest(scores, NAMED_EACH * (draft.slots() - steps) + NAMED_BESIDES))
        .mapToObj(place -> bidOf(place, ledger, run.worth()))
        .toList();
  }

  private Bid bidOf(int place, Ledger ledger, double worth) {
    int[] column = columns[place];
    Ledger.Quote quote =
        column.length == 0 ? new Ledger.Quote(1, 0) : ledger.quote(column, rivals.prices()[place]);
    double scale = rivals.households()[place] / (double) Math.max(1, column.length);
    return bid(
        rivals.segments()[place], rivals.prices()[place], /* isRival= */ true, quote, scale, worth);
  }

  /// @param scale what one sampled household counts for
  private Bid bid(
      int segment, int price, boolean isRival, Ledger.Quote quote, double scale, double worth) {
    double gain = scale * quote.gain();
    double cost = scale * (double) quote.cost(price);
    return new Bid(segment, isRival, gain, cost, gain - cost / worth);
  }

  /// Takes the bids that fit, in order. Overlaps would save money, so each pays only the share of
  /// its cost that the run's own later picks did.
  private Outlook outlook(Run run, int steps, List<Bid> bids, double share) {
    double left = money - run.costOf(steps);
    double gain = 0;
    double score = 0;
    int taken = 0;
    int fresh = 0;
    for (Bid bid : bids) {
      if (steps + taken < draft.slots() && bid.score > 0 && share * bid.cost <= left) {
        left -= share * bid.cost;
        gain += bid.gain;
        score += bid.score;
        taken++;
        fresh += bid.isRival ? 1 : 0;
      }
    }
    return new Outlook(gain, score, fresh);
  }
}
