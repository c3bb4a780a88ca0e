package reach.faults;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;

/// Holds every plan, count and search to the model of its snapshot.
final class Accuracy {
  private static final double MAX_ERROR = 0.02;
  private static final double MIN_QUALITY = 0.95;
  private static final double MAX_LEFT_OUT = 0.005;

  /// Each thread replays the batches into a model of its own, of up to 150 bytes a household.
  private static final int THREADS = Math.min(16, Runtime.getRuntime().availableProcessors());

  private final Verdict verdict;
  private final LongAdder comparisons = new LongAdder();
  private int exact;
  private int estimated;
  private int outsideBounds;
  private int plans;
  private double worstError;
  private double worstQuality = 1;

  private Accuracy(Verdict verdict) {
    this.verdict = verdict;
  }

  /// Something that happened to the data, first seen in this snapshot.
  record Effect(long snapshot, Consumer<Model> action) {}

  static void check(Dataset data, List<Call> answers, Arrivals arrivals, Verdict verdict) {
    List<Effect> effects =
        arrivals.inOrder().stream()
            .map(arrival -> new Effect(arrival.present(), model -> model.add(arrival.batch())))
            .toList();
    check(data, answers, effects, verdict);
  }

  /// @param effects in the order of their snapshots
  static void check(Dataset data, List<Call> answers, List<Effect> effects, Verdict verdict) {
    List<Call> sorted = answers.stream().sorted(Comparator.comparingLong(Call::snapshot)).toList();
    Accuracy accuracy = new Accuracy(verdict);
    IntStream.range(0, THREADS)
        .parallel()
        .forEach(
            thread -> {
              Model model = new Model(data);
              int applied = 0;
              for (int i = thread; i < sorted.size(); i += THREADS) {
                Call call = sorted.get(i);
                while (applied < effects.size()
                    && effects.get(applied).snapshot <= call.snapshot()) {
                  effects.get(applied++).action.accept(model);
                }
                if (call.kind() == Kind.SEARCH) {
                  accuracy.judgeSearch(call, model);
                } else {
                  accuracy.judge(call, model);
                }
              }
            });
    verdict.note(accuracy.summary());
  }

  private void judge(Call call, Model model) {
    Question question = call.question();
    Reply.Body body = call.reply().body();
    List<String> segments = question.k() == null ? question.segments() : call.reply().picks();
    long truth = model.reach(segments, question.target());
    double error = error(body.reach(), truth);
    if (!question.named().allMatch(model::holds)) {
      verdict.broke(Promise.COMPLETENESS, "a segment with no pairs was known", call);
    }
    if (question.exact() && !body.exact()) {
      verdict.broke(Promise.INTERFACE, "an exact count was estimated", call);
    }
    if (body.exact() && body.reach() != truth) {
      Promise promise = call.kind() == Kind.AUDIT ? Promise.DURABILITY : Promise.COMPLETENESS;
      verdict.broke(promise, "counted %d of %d".formatted(body.reach(), truth), call);
    } else if (error > MAX_ERROR) {
      verdict.broke(
          Promise.HONEST_REPORTING, "reported %d of %d".formatted(body.reach(), truth), call);
    }
    if (body.reach() < body.reachLow() || body.reach() > body.reachHigh()) {
      verdict.broke(Promise.HONEST_REPORTING, "reach is outside its own bounds", call);
    }
    tallyCount(body, truth, error);
    if (question.k() != null) {
      judgePlan(call, model, truth);
    }
  }

  private void judgePlan(Call call, Model model, long truth) {
    Question question = call.question();
    List<String> picks = call.reply().picks();
    List<String> included = question.included();
    if (picks.size() > question.k()
        || Set.copyOf(picks).size() != picks.size()
        || !picks.stream().limit(included.size()).toList().equals(included)
        || !picks.stream().skip(included.size()).allMatch(question::mayPick)
        || !picks.stream().allMatch(model::holds)) {
      verdict.broke(Promise.INTERFACE, "the picks break the plan's constraints", call);
      return;
    }
    Reply.Body body = call.reply().body();
    if (body.segments().stream().mapToLong(Reply.Pick::gain).sum() != body.reach()) {
      verdict.broke(Promise.HONEST_REPORTING, "the gains do not sum to the reach", call);
    }
    if (body.exact() && !call.reply().gains().equals(model.gains(picks, question.target()))) {
      verdict.broke(Promise.COMPLETENESS, "an exact plan's gains are not true", call);
    }
    judgeSizes(call, model);
    long greedy = model.reach(model.greedy(question, included), question.target());
    double quality = greedy == 0 ? 1 : truth / (double) greedy;
    if (quality < MIN_QUALITY) {
      verdict.broke(
          Promise.HONEST_REPORTING, "reached %d, greedy %d".formatted(truth, greedy), call);
    }
    if (picks.size() < question.k()) {
      long filled = model.reach(model.greedy(question, picks), question.target());
      if (filled > truth * (1 + MAX_LEFT_OUT)) {
        verdict.broke(Promise.INTERFACE, "stopped at %d of %d".formatted(truth, filled), call);
      }
    }
    tallyPlan(quality);
    judgeUnmatched(call, model);
    if (question.compare() != null) {
      judgeComparison(call, model, truth);
    }
  }

  /// Release 0.3.0 has no such list.
  private void judgeUnmatched(Call call, Model model) {
    Question question = call.question();
    Stream<String> prefixes =
        Stream.of(question.candidates(), question.exclude())
            .filter(Objects::nonNull)
            .flatMap(selection -> selection.prefixes().stream())
            .filter(prefix -> model.matches(prefix) == 0);
    Stream<String> ids =
        Stream.ofNullable(question.exclude())
            .flatMap(selection -> selection.segments().stream())
            .filter(segment -> !model.holds(segment));
    List<String> listed = call.reply().body().unmatched();
    if (listed != null
        && !Set.copyOf(listed).equals(Stream.concat(prefixes, ids).collect(toSet()))) {
      verdict.broke(Promise.INTERFACE, "other parts of the request match nothing", call);
    }
  }

  private void judgeComparison(Call call, Model model, long reach) {
    Question question = call.question();
    Reply.Comparison given = call.reply().body().comparison();
    var truth =
        new Reply.Comparison(
            model.households(question.target()),
            model.reach(model.largest(question), question.target()));
    double margin = question.exact() ? 0 : MAX_ERROR;
    Promise promise = question.exact() ? Promise.COMPLETENESS : Promise.HONEST_REPORTING;
    if (given == null
        || error(given.targetHouseholds(), truth.targetHouseholds()) > margin
        || error(given.largestReach(), truth.largestReach()) > margin) {
      verdict.broke(promise, "the truth is " + truth, call);
    } else if (reach < truth.largestReach() * (1 - margin)) {
      verdict.broke(Promise.HONEST_REPORTING, "the largest candidates reach more", call);
    }
    comparisons.increment();
  }

  private static double error(long given, long truth) {
    return Math.abs(given - truth) / (double) Math.max(1, truth);
  }

  private void judgeSearch(Call call, Model model) {
    String prefix = call.question().candidates().prefixes().getFirst();
    Reply.Body body = call.reply().body();
    List<Long> largest = model.largestSizes(prefix, call.question().k());
    if (body.matches() != model.matches(prefix)) {
      verdict.broke(Promise.COMPLETENESS, model.matches(prefix) + " segments match", call);
    } else if (!body.segments().stream().map(Reply.Pick::size).toList().equals(largest)
        || !call.reply().picks().stream().allMatch(call.question()::mayPick)) {
      verdict.broke(Promise.COMPLETENESS, "the largest matches have " + largest, call);
    }
    judgeSizes(call, model);
  }

  /// Sizes come from the solver's standing table, so this shows a wrong copy or step.
  private void judgeSizes(Call call, Model model) {
    for (Reply.Pick pick : call.reply().body().segments()) {
      if (pick.size() != null && pick.size() != model.size(pick.id())) {
        verdict.broke(Promise.COMPLETENESS, pick + " has " + model.size(pick.id()), call);
      }
    }
  }

  private synchronized void tallyCount(Reply.Body body, long truth, double error) {
    if (body.exact()) {
      exact++;
    } else {
      estimated++;
      worstError = Math.max(worstError, error);
      outsideBounds += truth < body.reachLow() || truth > body.reachHigh() ? 1 : 0;
    }
  }

  private synchronized void tallyPlan(double quality) {
    plans++;
    worstQuality = Math.min(worstQuality, quality);
  }

  private synchronized String summary() {
    return "answers: %d exact, %d estimated (worst error %.2f%%, %d outside their bounds); "
            .formatted(exact, estimated, 100 * worstError, outsideBounds)
        + "%d plans (worst quality %.2f%%), %d with a comparison"
            .formatted(plans, 100 * worstQuality, comparisons.sum());
  }
}
