package reach.solver;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import reach.plan.Shards;
import reach.plan.WorkLimit;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Tally;

/// Shows operators where one query's wait goes. For one thread at a time.
final class Stages {
  /// Waits are rounded up to one of three steps in each doubling, from 1/16 s to 32 s. That is fine
  /// enough to tell the slowest hundredth from the median, in under 30 values of a label.
  private static final int STEPS_PER_DOUBLING = 3;

  private static final double SHORTEST_SECONDS = 0.0625;
  private static final double LONGEST_SECONDS = 32;

  private final MeterRegistry meters;
  private final Map<String, Double> secondsByStage = new HashMap<>();
  private long since = System.nanoTime();

  Stages(MeterRegistry meters) {
    this.meters = meters;
  }

  /// Charges the time since the last stage to this one.
  void ended(String stage) {
    long now = System.nanoTime();
    meters.timer("reach.query.stage", "stage", stage).record(now - since, TimeUnit.NANOSECONDS);
    secondsByStage.merge(stage, (now - since) / 1e9, Double::sum);
    since = now;
  }

  /// Counts the query and its stages under its whole wait, which shows where the slow ones wait.
  void answered() {
    String wait =
        roundedUp(secondsByStage.values().stream().mapToDouble(Double::doubleValue).sum());
    meters.counter("reach.query.answers", "wait", wait).increment();
    secondsByStage.forEach(
        (stage, seconds) ->
            meters
                .counter("reach.query.answers.seconds", "stage", stage, "wait", wait)
                .increment(seconds));
  }

  private static String roundedUp(double seconds) {
    double doublings =
        Math.log(Math.clamp(seconds, SHORTEST_SECONDS, LONGEST_SECONDS)) / Math.log(2);
    double step = Math.pow(2, Math.ceil(STEPS_PER_DOUBLING * doublings) / STEPS_PER_DOUBLING);
    return Double.toString(Math.rint(1e3 * step) / 1e3);
  }

  /// The same shards, with each round charged to `shards` and the time before it to `solving`. Each
  /// round is also a checkpoint.
  Shards timing(Shards shards, WorkLimit limit) {
    return new Shards.Filter() {
      @Override
      public Shards shards() {
        return shards;
      }

      @Override
      public List<Reply> ask(List<Question> questions) {
        return timed(() -> shards.ask(questions));
      }

      @Override
      public List<Reply> askInBackground(Question question) {
        return timed(() -> shards.askInBackground(question));
      }

      private List<Reply> timed(Supplier<List<Reply>> round) {
        ended("solving");
        limit.checkpoint();
        List<Reply> replies = round.get();
        ended("shards");
        return replies;
      }

      @Override
      public void addUp(Question question, boolean background, Consumer<Tally> receiver) {
        ended("solving");
        limit.checkpoint();
        shards.addUp(question, background, receiver);
        ended("shards");
      }
    };
  }
}
