package reach.plan;

import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Coverage;
import reach.sketch.PoolSieve;
import reach.sketch.Sketch;
import reach.sketch.SketchSpec;

/// Chooses the shortlist, threshold and cap of each sketch of a plan, and picks on it.
final class Picker {
  /// No sketch is asked to hold more pairs than this.
  static final int MAX_PAIRS = 12_000_000;

  static final int MAX_FIRST_PAIRS = MAX_PAIRS / 4;

  /// The `k` that a spec's numbers are for. Other plans scale them.
  private static final double SPEC_K = 300;

  private static final int PILOTS_PER_BUDGET = 2;
  private static final int PROBES_PER_BUDGET = 4;

  /// Reading a small target whole spares the sketch and its review, which cost as much.
  private static final int WHOLE_PILOT_BUDGETS = 4;

  /// A pilot aims for at least this many, however long their rows.
  private static final double PILOT_HOUSEHOLDS = 180;

  /// A pilot with a smaller share of the households that it expected is taken again.
  private static final double MIN_PILOT_FILL = 0.1;

  /// The review must stay sharp however small the spec makes the sketches that it checks.
  private static final int MIN_PROBE_PAIRS = 125_000;

  /// A sketch of up to this many budgets is better uncapped, at a lower threshold.
  private static final double TARGET_OVERRUN = 2;

  /// Without a target the checks of a cap are cheap, so a sketch gives up fewer households.
  private static final double EVERYONE_OVERRUN = 1.35;

  private final Problem problem;
  private final Samples samples;
  private final Shards shards;
  private final double coveredHouseholds;

  /// With few picks each must be right, since later ones cannot make up for it. This multiplies the
  /// cap, a capped sketch's budget, and a pilot's households.
  private final double care;

  private int[] shortlist;

  /// The shortlist's pairs in the whole audience, if a pilot has estimated them.
  private double pilotPairs = Double.POSITIVE_INFINITY;

  private double rate;
  private int cap;
  private int budget;
  private boolean sharpened;

  Picker(Problem problem, SketchSpec spec, Samples samples, Shards shards) {
    this.problem = problem;
    this.samples = samples;
    this.shards = shards;
    double scale = Math.max(0.5, problem.slots() / SPEC_K);
    coveredHouseholds = spec.coveredHouseholds() * scale;
    budget = (int) Math.min(MAX_FIRST_PAIRS, spec.sketchPairs() * Math.max(1, scale));
    cap = spec.degreeCap();
    care = Math.clamp(Math.sqrt(SPEC_K / problem.slots()), 1, 4);
    shortlist = Shortlist.join(problem.include(), problem.ranking().head());
    rate = coveredHouseholds / problem.guessReach();
  }

  /// The budget of a probe.
  int probeBudget() {
    return sharpened ? MAX_PAIRS / 3 : Math.max(MIN_PROBE_PAIRS, budget / PROBES_PER_BUDGET);
  }

  /// Gives later probes their largest budget, and says whether they lacked it.
  boolean sharpenProbes() {
    boolean changed = !sharpened;
    sharpened = true;
    return changed;
  }

  Draft first() {
    boolean small = shortlistPairs() <= budget;
    if (small && problem.ranking().beyondHead() == 0) {
      rate = 1;
      return pick();
    }
    if (problem.audience().isSelective()) {
      return afterPilot(small ? budget : budget / PILOTS_PER_BUDGET);
    }
    if (!small) {
      return pick();
    }
    // A pool that fits gets exact greedy. A long one is costly to read, and its shortlist may do.
    boolean poolFits =
        (double) problem.ranking().poolPairs() <= budget - pairsOf(problem.include());
    if (poolFits && problem.ranking().beyondTier() == 0) {
      return afterPilot(budget);
    }
    rate = 1;
    Draft draft = pick();
    return poolFits && !draft.isExact() ? afterPilot(budget) : draft;
  }

  /// Overall sizes say little about a selective target, so this starts with a sketch of the pool.
  private Draft afterPilot(int pilotBudget) {
    Sketch pilot = pilot(pilotBudget);
    Coverage coverage = new Coverage(pilot);
    Draft draft = Draft.ofPool(problem, pilot, coverage);
    if (draft.isExact() || draft.reach() * pilot.arc().rate() >= coveredHouseholds) {
      rate = pilot.arc().rate();
      return draft;
    }
    int[] commonest = Shortlist.commonest(coverage, shortlist.length, problem.byName());
    shortlist = Shortlist.join(problem.include(), commonest, draft.picks(), shortlist);
    rate = coveredHouseholds / draft.reach();
    double households = pilot.households() / pilot.arc().rate() * samples.picking(rate).rate();
    // A small target leaves room in the budget for a looser cap.
    cap = (int) Math.clamp(budget / (households + 1), cap, 64.0 * cap);
    pilotPairs = Arrays.stream(shortlist).map(coverage::sizeOfLabel).sum() / pilot.arc().rate();
    return pick();
  }

  private Sketch pilot(int pilotBudget) {
    RoaringBitmap pool =
        RoaringBitmap.or(problem.pool(), RoaringBitmap.bitmapOf(problem.include()));
    HugePool huge = problem.huge();
    if (huge != null && problem.ranking().poolPairs() > budget) {
      Sketch rows = pilotRows(huge, pilotBudget);
      double expected = problem.audienceGuess() * rows.arc().rate();
      if (rows.arc().isWhole() || rows.households() >= MIN_PILOT_FILL * expected) {
        return rows.keeping(new PoolSieve(pool));
      }
    }
    Segments segments = new Segments.Pool(pool);
    return new Round(shards)
        .sketch(problem.audience(), segments, samples.whole(), Sketch.UNCAPPED, pilotBudget)
        .get();
  }

  /// A budget alone would let each of hundreds of groups send rows far past where it runs out. So
  /// this asks for an arc that should just fill it, or for all of a small target.
  private Sketch pilotRows(HugePool huge, int pilotBudget) {
    double pairs = problem.audienceGuess() * huge.rowPairs();
    int most = Math.min(MAX_FIRST_PAIRS, WHOLE_PILOT_BUDGETS * budget);
    double usual = Math.max(pilotBudget, PILOT_HOUSEHOLDS * care * huge.rowPairs());
    double aim = Math.min(most, usual * huge.allowance());
    boolean whole = pairs <= Math.max(0.6 * most, aim);
    Arc arc = samples.whole().atRate(whole ? 1 : aim / pairs);
    int allowed = whole ? most : (int) Math.min(2 * aim, most);
    return new Round(shards).rows(problem.audience(), arc, allowed).get();
  }

  boolean canDeepen(Draft draft) {
    return !draft.arc().isWhole() && draft.pairs() < MAX_PAIRS / 2;
  }

  /// Raises the threshold by a factor.
  void deepen(Draft draft, double factor) {
    rate = draft.arc().rate() * factor;
    budget = (int) Math.clamp(1.2 * factor * draft.pairs(), budget, MAX_PAIRS);
  }

  /// Whether the shortlist already has most of the leading challengers.
  boolean listed(int[] challengers) {
    RoaringBitmap known = RoaringBitmap.bitmapOf(shortlist);
    int[] leading = Shortlist.first(challengers, problem.slots());
    return 2 * Arrays.stream(leading).filter(known::contains).count() > leading.length;
  }

  /// Puts challengers on the shortlist, ahead of all but the picks, and loosens the cap.
  void widen(Draft draft, int[] challengers) {
    shortlist = Shortlist.join(draft.picks(), challengers, shortlist);
    cap = draft.capped() ? 2 * cap : cap;
    budget = Math.min(MAX_PAIRS, 2 * budget);
  }

  Draft pick() {
    boolean everyone = problem.audience().isEveryone();
    double pairs = Math.min(shortlistPairs(), pilotPairs) * Math.min(1, rate);
    // A cap far above the mean degree would save little, and forfeit the correction by sizes.
    boolean sparse = everyone && 3 * shortlistPairs() < (double) cap * problem.population();
    boolean fits = sparse || pairs <= budget * (everyone ? EVERYONE_OVERRUN : TARGET_OVERRUN);
    Arc arc = samples.picking(rate);
    if (!fits && shortlistPairs() > budget) {
      return pickOn(shortlist, arc, (int) (care * cap), (int) Math.min(MAX_PAIRS, care * budget));
    }
    int allowed = budget;
    if (everyone && shortlistPairs() * arc.rate() > budget) {
      // The sizes show where the budget ends, so the shards need not read past it.
      arc = samples.picking(budget / shortlistPairs());
      allowed = arc.isWhole() ? (int) Math.min(MAX_PAIRS, shortlistPairs()) : budget;
    }
    return pickOn(Shortlist.ascending(shortlist), arc, Sketch.UNCAPPED, allowed);
  }

  private Draft pickOn(int[] labelled, Arc arc, int degreeCap, int pairs) {
    Segments segments = new Segments.Ranked(labelled);
    Sketch sketch =
        new Round(shards).sketch(problem.audience(), segments, arc, degreeCap, pairs).get();
    return Draft.ofShortlist(problem, sketch, labelled);
  }

  /// The pairs of the shortlist among all households, as far as its sizes are known.
  private double shortlistPairs() {
    return pairsOf(shortlist);
  }

  private double pairsOf(int[] segments) {
    return Arrays.stream(segments).mapToDouble(problem.sizes()::get).sum();
  }
}
