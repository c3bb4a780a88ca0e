package reach.bench.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import reach.api.PlanRequest;
import reach.bench.exact.ExactGreedy;
import reach.bench.exact.LivePairs;
import reach.bench.exact.PairIndex;
import reach.bench.exact.Pool;
import reach.bench.exact.Yardstick;
import reach.bench.history.Exchange;
import reach.bench.history.Exchange.Answer;
import reach.bench.history.History;
import reach.bench.history.Run;
import reach.bench.workload.Mix;
import reach.bench.workload.RateCard;
import reach.bench.workload.Workload;
import reach.generate.Generator;
import reach.generate.LiveFeed;

/// Compares recorded answers with exact greedy on the pairs of their snapshots, and priced ones
/// with the [Yardstick].
///
/// An answer is judged on the batches that its snapshot must hold. Only if it fails there are the
/// batches in doubt let in, so doubt can excuse a failure but does not flatter the usual figures.
public final class Judge {
  public static final double LEAST_QUALITY = 0.95;

  private static final double MOST_ERROR = 0.02;

  /// A plan may stop short of `k` only if filling it would add less than this.
  private static final double MOST_LEFT_UNFILLED = 0.005;

  /// With no more batches in doubt than this, every subset of them can be tried.
  private static final int MOST_TRIED_IN_TURN = 6;

  /// The most sets of batches that one answer is judged on.
  private static final int MOST_SETS = 1 << MOST_TRIED_IN_TURN;

  /// @param filled the reach of the picks once greedy has added to them up to `k`
  /// @param cost 0 unless the question is priced
  private record Truth(long reach, long greedy, long filled, double cost) {}

  private final History history;
  private final Generator data;
  private final Map<Mix, Workload> workloads = new ConcurrentHashMap<>();
  private final ExactGreedy exact;
  private final int[] prices;

  /// Makes every pair again, and indexes it.
  public Judge(History history) {
    this.history = history;
    Run first = history.runs().getFirst();
    data = first.recipe().generator();
    PairIndex loaded = new PairIndex(data);
    LiveFeed feed = first.recipe().feed(data, first.batchRows());
    exact = new ExactGreedy(loaded, new LivePairs(loaded, feed, history.nextBatch()));
    prices = history.asked(Mix.PRICED) ? new RateCard(data).prices() : new int[0];
  }

  /// @param exchange one whose answer has its picks
  public Verdict judge(Exchange exchange) {
    Answer answer = requireNonNull(exchange.answer());
    Workload workload = workloads.computeIfAbsent(exchange.mix(), mix -> new Workload(data, mix));
    PlanRequest request = workload.question(exchange.question()).request();
    List<String> picks =
        requireNonNull(answer.picks()).stream().filter(s -> s >= 0).map(data::name).toList();
    BitSet certain = history.certainlyIn(answer.snapshot());
    BitSet possible = history.possiblyIn(answer.snapshot());
    Truth truth = truth(exact.at(certain), request, picks);
    double largest =
        request.pricing().impressions() != null
            ? Double.NaN
            : Verdict.quality(exact.at(certain).largest(request).reach(), truth.greedy());
    Verdict verdict = verdict(exchange, request.k(), truth, truth, largest, true);
    if (verdict.broken().isEmpty() || certain.equals(possible)) {
      return verdict;
    }
    // With none_of, a batch can lower reach, so the two extremes need not enclose the truth.
    boolean enclosed = request.target().noneOf().isEmpty();
    int[] inDoubt = possible.stream().filter(batch -> !certain.get(batch)).toArray();
    boolean few = inDoubt.length <= MOST_TRIED_IN_TURN;
    if (enclosed || !few) {
      Truth fewestPairs = truth(exact.at(certain, possible), request, picks);
      Truth mostPairs = truth(exact.at(possible, certain), request, picks);
      verdict = verdict(exchange, request.k(), fewestPairs, mostPairs, largest, enclosed);
      if (verdict.broken().isEmpty() || !(few || answer.exact())) {
        return verdict;
      }
    }
    // Greedy's reach is not monotone in the pairs, so a set between the extremes can differ from
    // both.
    ToLongFunction<BitSet> miss =
        held -> Math.abs(exact.at(held).reach(picks, request.target()) - answer.reach());
    for (BitSet held : few ? subsets(certain, inDoubt) : matching(certain, inDoubt, miss)) {
      Truth other = truth(exact.at(held), request, picks);
      Verdict kinder = verdict(exchange, request.k(), other, other, largest, true);
      if (kinder.broken().isEmpty()) {
        return kinder;
      }
    }
    return verdict;
  }

  /// `held` with each choice of one or more batches in doubt.
  private static List<BitSet> subsets(BitSet held, int[] inDoubt) {
    List<BitSet> sets = new ArrayList<>(List.of(held));
    for (int batch : inDoubt) {
      sets.addAll(sets.stream().map(set -> with(set, batch)).toList());
    }
    return sets.subList(1, sets.size());
  }

  /// Sets on which the picks have just the reach that the answer claims. Until one more batch gives
  /// such sets, it adds the batch that comes closest.
  private static List<BitSet> matching(BitSet held, int[] inDoubt, ToLongFunction<BitSet> miss) {
    List<BitSet> larger =
        Arrays.stream(inDoubt).filter(b -> !held.get(b)).mapToObj(b -> with(held, b)).toList();
    long[] misses = larger.parallelStream().mapToLong(miss).toArray();
    long least = Arrays.stream(misses).min().orElse(Long.MAX_VALUE);
    List<BitSet> closest =
        IntStream.range(0, misses.length)
            .filter(i -> misses[i] == least)
            .mapToObj(larger::get)
            .limit(MOST_SETS)
            .toList();
    if (least == 0) {
      return closest;
    }
    return least < miss.applyAsLong(held) ? matching(closest.getFirst(), inDoubt, miss) : List.of();
  }

  private static BitSet with(BitSet held, int batch) {
    BitSet more = (BitSet) held.clone();
    more.set(batch);
    return more;
  }

  private Truth truth(ExactGreedy snapshot, PlanRequest request, List<String> picks) {
    if (request.pricing().impressions() != null) {
      Yardstick yardstick = snapshot.yardstick(request, prices);
      Yardstick.Bought bought = yardstick.count(Pool.known(data, picks));
      return new Truth(
          bought.reach(), yardstick.reach(), bought.reach(), bought.cost().doubleValue());
    }
    long reach = snapshot.reach(picks, request.target());
    PlanRequest rest =
        new PlanRequest(
            request.k(),
            request.candidates(),
            request.exclude(),
            picks,
            request.target(),
            false,
            false,
            request.when());
    long filled = picks.size() < request.k() ? snapshot.plan(rest).reach() : reach;
    return new Truth(reach, snapshot.plan(request).reach(), filled, 0);
  }

  /// Judges by whatever is kindest from one truth to the other.
  private static Verdict verdict(
      Exchange exchange, int k, Truth one, Truth other, double largest, boolean enclosed) {
    Answer answer = requireNonNull(exchange.answer());
    long low = Math.min(one.reach(), other.reach());
    long high = Math.max(one.reach(), other.reach());
    long reach = Math.clamp(answer.reach(), low, high);
    double error = Verdict.error(answer.reach(), reach);
    double quality =
        Math.max(
            Verdict.quality(one.reach(), one.greedy()),
            Verdict.quality(other.reach(), other.greedy()));
    // Picks that fill the snapshot can leave room both with fewer batches and with more.
    double unfilled = (double) (Math.min(one.filled(), other.filled()) - high) / Math.max(1, high);
    List<String> broken = new ArrayList<>();
    if (error > MOST_ERROR || (answer.exact() && enclosed && error > 0)) {
      String claim = answer.exact() ? "exact reach" : "reach";
      broken.add("%s is %d and the truth %d".formatted(claim, answer.reach(), reach));
    }
    double cost = requireNonNullElse(answer.cost(), BigDecimal.ZERO).doubleValue();
    double trueCost =
        Math.clamp(cost, Math.min(one.cost(), other.cost()), Math.max(one.cost(), other.cost()));
    double costError = cost == trueCost ? 0 : Math.abs(cost - trueCost) / trueCost;
    // A batch can also move a household to a cheaper pick, so only one truth binds an exact cost.
    if (costError > MOST_ERROR || (answer.exact() && one.equals(other) && costError > 0)) {
      broken.add("cost is %s and the truth %s".formatted(cost, trueCost));
    }
    if (quality < LEAST_QUALITY) {
      String claim = answer.proved() ? "the picks are called proved, but" : "the picks";
      broken.add("%s reach %d and greedy %d".formatted(claim, one.reach(), one.greedy()));
    }
    // The best plan reaches at least as much as greedy's, and as the picks themselves.
    if (answer.qualityFloor() > Math.min(1, quality)) {
      broken.add(
          "quality_floor is %s and the quality %s".formatted(answer.qualityFloor(), quality));
    }
    if (unfilled >= MOST_LEFT_UNFILLED) {
      broken.add("filling the plan would raise %d to %d".formatted(one.reach(), one.filled()));
    }
    if (requireNonNull(answer.picks()).contains(-1)) {
      broken.add("a pick is not a segment");
    }
    String where =
        "question %d (%s, %s, k = %d) at snapshot %d: "
            .formatted(
                exchange.question(),
                exchange.kind().label(),
                exchange.novelty().label(),
                k,
                answer.snapshot());
    return new Verdict(
        quality,
        Math.max(error, costError),
        largest,
        answer.reachLow() <= reach && reach <= answer.reachHigh(),
        broken.stream().map(where::concat).toList());
  }
}
