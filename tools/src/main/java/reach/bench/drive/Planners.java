package reach.bench.drive;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import reach.api.PlanAnswer;
import reach.base.Refusal;
import reach.bench.check.Rules;
import reach.bench.history.Exchange;
import reach.bench.workload.Mix;
import reach.bench.workload.Question;
import reach.bench.workload.Workload;
import reach.client.ReachClient;
import reach.generate.Generator;

/// Planners who each ask a new question as soon as their last is answered.
final class Planners {
  private final ReachClient client;
  private final Generator data;
  private final Workload workload;
  private final List<String> foreign;
  private final Recorder recorder;
  private final Repeats repeats;
  private final AtomicLong turns = new AtomicLong();

  /// @param foreign prefixes of segments that are not the data's, and that every question excludes
  Planners(
      ReachClient client,
      Generator data,
      Mix mix,
      List<String> foreign,
      Recorder recorder,
      Repeats repeats) {
    this.foreign = foreign;
    this.repeats = repeats;
    this.client = client;
    this.data = data;
    this.recorder = recorder;
    workload = new Workload(data, mix);
  }

  /// @param numbering gives the question number for each turn
  Crew start(int planners, LongUnaryOperator numbering, BooleanSupplier goOn) {
    return new Crew(
        "planner",
        planners,
        _ -> {
          while (goOn.getAsBoolean()) {
            ask(
                workload
                    .question(numbering.applyAsLong(turns.getAndIncrement()))
                    .excluding(foreign));
          }
        });
  }

  private void ask(Question question) {
    String where = question.label() + ": ";
    long seen = recorder.seen();
    long start = recorder.micros();
    Optional<PlanAnswer> plan;
    try {
      plan = Patience.persist(() -> client.plan(question.request()));
    } catch (Refusal refusal) {
      recorder.broke(where + "a valid question was refused: " + refusal.detail());
      plan = Optional.empty();
    }
    long wait = recorder.micros() - start;
    recorder.plansRefused(client.refusalsSeen());
    Exchange.Answer answer = null;
    if (plan.isPresent()) {
      recorder.saw(plan.get().snapshot());
      Rules.broken(question.request(), plan.get(), seen).forEach(b -> recorder.broke(where + b));
      repeats.offer(question, plan.get());
      answer = Exchange.Answer.of(plan.get(), data);
    }
    recorder.add(
        new Exchange(workload.mix(), question.number(), question.kind(), start, wait, answer));
  }
}
