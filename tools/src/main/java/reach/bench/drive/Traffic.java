package reach.bench.drive;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import reach.bench.history.History;
import reach.bench.history.Run;
import reach.bench.workload.Mix;
import reach.client.ReachClient;
import reach.generate.Generator;
import reach.generate.LiveFeed;
import reach.generate.Part;
import reach.generate.Recipe;

/// The main job: planners during paced ingest.
///
///     | warm-up | window | last answers | ingest alone | pinned repeats |
///
/// Ingest runs throughout, so the last answers come under the same load as the rest.
///
/// @param ingestAlone how long to measure the CPU that ingest takes with no planners
public record Traffic(
    Mix mix,
    int planners,
    long pairsPerSecond,
    int batchRows,
    Duration warmUp,
    Duration window,
    Duration ingestAlone,
    Part part) {

  /// @param planRefusals the 429 and 503 replies that planners got, the warm-up included
  /// @param busyCores the cores that the nodes used during the window
  /// @param ingestCores those that they used for ingest alone; NaN if not measured
  public record Result(
      Run run,
      long planRefusals,
      long batchRefusals,
      double busyCores,
      double ingestCores,
      Repeats.Result repeats) {}

  /// @param data what the recipe makes
  /// @param earlier runs whose questions and batches this one must not repeat
  /// @param cpuSeconds what the nodes have used so far
  public Result run(
      Supplier<ReachClient> connect,
      Recipe recipe,
      Generator data,
      History earlier,
      DoubleSupplier cpuSeconds) {
    LiveFeed feed = recipe.feed(data, batchRows);
    long firstBatch = earlier.nextBatch();
    long firstQuestion = earlier.nextQuestion();
    long windowMicros = window.toNanos() / 1_000;
    try (ReachClient asking = connect.get();
        ReachClient sending = connect.get()) {
      Recorder recorder = new Recorder(warmUp, asking.snapshot(), part);
      Producers producers =
          new Producers(
              sending, feed, pairsPerSecond, turn -> part.item(firstBatch, turn), recorder);
      Repeats repeats = new Repeats(asking, recorder);
      Repeats.Result repeated;
      double busyCores;
      double ingestCores;
      try {
        Crew crew =
            new Planners(asking, data, mix, recorder, repeats)
                .start(planners, turn -> part.item(firstQuestion, turn), windowMicros);
        recorder.sleepUntil(0);
        busyCores = cores(recorder, window, cpuSeconds);
        crew.join();
        ingestCores = ingestAlone.isZero() ? Double.NaN : cores(recorder, ingestAlone, cpuSeconds);
        repeated = repeats.run();
      } finally {
        producers.stop();
      }
      Run run = recorder.finish(recipe, batchRows, windowMicros);
      return new Result(
          run, asking.refusalsSeen(), sending.refusalsSeen(), busyCores, ingestCores, repeated);
    }
  }

  private static double cores(Recorder recorder, Duration period, DoubleSupplier cpuSeconds) {
    double before = cpuSeconds.getAsDouble();
    long start = recorder.micros();
    recorder.sleepUntil(start + period.toNanos() / 1_000);
    return (cpuSeconds.getAsDouble() - before) * 1e6 / (recorder.micros() - start);
  }
}
