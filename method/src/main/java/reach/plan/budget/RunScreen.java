package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import reach.plan.Context;
import reach.plan.Tariff;
import reach.plan.pick.Shortlist;

/// Names the segments off a draft's list that one of its runs would have picked.
///
/// It replays the run on a sample of rows, and lets rivals cut in wherever they score more than the
/// next step. A rival is scored at that point and by its true added cost, which includes what its
/// reached households would then pay. One that cuts in is bought, so its copies do not.
///
/// @param money what the yardstick has to spend
/// @param seen the columns of the runs' picks and of the rivals that showed
/// @param rivals off the draft's list, with their households in the whole target
/// @param columns each rival's, which is empty if only its size is known
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record RunScreen(
    Context context,
    Tariff tariff,
    double money,
    PricedDraft draft,
    Shortlist seen,
    Offers rivals,
    int[][] columns) {
  /// Rivals are scored a *level* at a time, which goes down to this share of the best score left.
  private static final double LEVEL = 0.8;

  private static final int MOST_LEVELS = 40;

  /// Samples err, so it names this many of a level for each that cuts in, and these besides.
  private static final int NAMED_EACH = 2;

  private static final int NAMED_BESIDES = 4;

  /// Nobody is named unless the rivals' leads are worth this share of the reach, and the run would
  /// then have this share of it.
  private static final double NEGLIGIBLE = 0.01;

  private static final double HOPEFUL = 0.95;

  /// What a rival adds to the cost of reached households is raised by so many deviations.
  private static final double LUCK = 3;

  /// A guess may be too high, so a segment seems to fit up to this many times the money.
  private static final double MAY_FIT = 1.05;

  /// A rival's kind changes its score by up to this share. That breaks most ties, which names would
  /// do slowly.
  private static final double JITTER = 1e-3;

  private static final int KINDS = 4_093;

  RunScreen(
      Context context,
      Tariff tariff,
      double money,
      PricedDraft draft,
      Shortlist seen,
      Offers rivals) {
    this(
        context,
        tariff,
        money,
        draft,
        seen,
        rivals,
        Arrays.stream(rivals.segments()).mapToObj(s -> columnOf(seen, s)).toArray(int[][]::new));
  }

  private static int[] columnOf(Shortlist list, int segment) {
    int place = list.placeOf(segment);
    return place < 0 ? new int[0] : list.column(place);
  }

  /// In the order in which the run would meet them.
  int[] suspects(Run run) {
    context.memory.checkpoint();
    return new Replay(run).suspects();
  }

  /// One run, with the rivals that cut in. Its figures are of all households.
  private final class Replay {
    private final Run run;
    private final Ledger ledger = Ledger.empty(tariff.billing(), seen.sample.numbered());

    /// What each rival scored when it was last looked at, or 0 once it is out.
    private final float[] scores = new float[columns.length];

    private final IntArrayList named = new IntArrayList();
    private final double included = (double) draft.included().reach();
    private final double open = draft.list().sample.open();
    private int slots = draft.slots();
    private int nextStep;
    private double gain;
    private double cost;
    private double rivalsGain;
    private double rivalsCost;

    Replay(Run run) {
      this.run = run;
      for (int segment : draft.included().segments()) {
        ledger.buy(columnOf(seen, segment), tariff.prices().of(segment));
      }
      for (int place = 0; place < scores.length; place++) {
        double most = rivals.households()[place] * (1 - rivals.prices()[place] / run.worth());
        scores[place] = (float) Math.max(0, most);
      }
    }

    int[] suspects() {
      for (int level = 0; level < MOST_LEVELS && slots > 0; level++) {
        double top = 0;
        for (float score : scores) {
          top = Math.max(top, score);
        }
        if (top == 0) {
          break;
        }
        takeStepsFrom(top);
        takeLevel(LEVEL * top);
      }
      takeStepsFrom(0);
      return matters() ? named.toIntArray() : new int[0];
    }

    private void takeLevel(double floor) {
      float[] level = new float[scores.length];
      for (int place = 0; place < scores.length && slots > 0; place++) {
        if (scores[place] > floor) {
          var _ = rescore(place);
          level[place] = scores[place] > floor ? scores[place] : 0;
        }
      }
      int[] best = rivals.highest(level, NAMED_EACH * slots + NAMED_BESIDES);
      int taken = 0;
      for (int place : best) {
        takeStepsFrom(level[place]);
        Run.Step bid = rescore(place);
        if (slots > 0 && scores[place] > Math.max(floor, nextScore())) {
          take(bid, columns[place]);
          rivalsGain += bid.gain();
          rivalsCost += bid.cost();
          named.add(bid.segment());
          scores[place] = 0;
          taken++;
        }
      }
      Arrays.stream(best)
          .limit(taken == 0 ? 0 : NAMED_EACH * taken + NAMED_BESIDES)
          .forEach(place -> named.add(rivals.segments()[place]));
    }

    /// A rival that did not show is taken to overlap as the mean household does.
    private Run.Step rescore(int place) {
      int price = rivals.prices()[place];
      int[] column = columns[place];
      Ledger.Quote quote = ledger.quote(column, price);
      double households = rivals.households()[place];
      double adds =
          households
              * (column.length == 0
                  ? 1 - (included + gain) / open
                  : (double) quote.gain() / column.length);
      double costs =
          adds * price
              + households * likelyRebilled(quote, column.length) / Math.max(1, column.length);
      var bid = new Run.Step(rivals.segments()[place], adds, price, costs);
      double luck = 1 + JITTER * Math.floorMod(rivals.kinds()[place], KINDS) / KINDS;
      scores[place] = fits(bid) ? (float) Math.max(0, luck * bid.score(run.worth())) : 0;
      return bid;
    }

    /// Of very many rivals, some show few reached households by luck, and would spend all the
    /// money.
    private double likelyRebilled(Ledger.Quote quote, int hits) {
      int reached = hits - quote.gain();
      double spread =
          Math.sqrt(
              (1 - seen.sample.rate()) * quote.gain() / Math.max(1, hits) / Math.max(1, reached));
      return (double) quote.rebilled() + LUCK * spread * (double) Math.max(0, quote.rebilled());
    }

    /// Takes the run's own steps while they score at least so much. They keep their figures, which
    /// are from a larger sample.
    private void takeStepsFrom(double score) {
      for (; slots > 0 && nextStep < run.steps().size() && nextScore() >= score; nextStep++) {
        Run.Step step = run.steps().get(nextStep);
        if (fits(step)) {
          take(step, columnOf(seen, step.segment()));
        }
      }
    }

    private double nextScore() {
      return nextStep < run.steps().size() ? run.steps().get(nextStep).score(run.worth()) : 0;
    }

    private boolean fits(Run.Step step) {
      return step.cost() <= MAY_FIT * Math.max(0, money - cost);
    }

    private void take(Run.Step step, int[] column) {
      ledger.buy(column, step.price());
      gain += step.gain();
      cost += step.cost();
      slots--;
    }

    /// Scores are tiny at a worth near the prices, so a lead counts as the households that the
    /// rivals need to score so much.
    private boolean matters() {
      double lead = gain - cost / run.worth() - run.scoreAt(run.worth());
      double households = rivalsGain * Math.abs(lead) / (rivalsGain - rivalsCost / run.worth());
      return !named.isEmpty()
          && Math.max(households, gain - run.gain()) > NEGLIGIBLE * draft.reach()
          && included + Math.max(gain, run.gain()) > HOPEFUL * draft.reach();
    }
  }
}
