package reach.solver;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import reach.plan.Shards;
import reach.plan.WorkLimit;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Tally;

/// Shows operators where one query's wait goes. For one thread at a time.
final class Stages {
  private final MeterRegistry meters;
  private long since = System.nanoTime();

  Stages(MeterRegistry meters) {
    this.meters = meters;
  }

  /// Charges the time since the last stage to this one.
  void ended(String stage) {
    long now = System.nanoTime();
    meters.timer("reach.query.stage", "stage", stage).record(now - since, TimeUnit.NANOSECONDS);
    since = now;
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
        ended("solving");
        limit.checkpoint();
        List<Reply> replies = shards.ask(questions);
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
