package reach.bench.drive;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import reach.bench.history.History;
import reach.bench.history.Run;
import reach.bench.workload.Mix;
import reach.cli.ConnectionOptions;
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
/// @param stopFile ends the window early once it exists
/// @param foreign prefixes of other programs' segments
public record Traffic(
    Mix mix,
    int planners,
    long pairsPerSecond,
    int batchRows,
    Duration warmUp,
    Duration window,
    Duration ingestAlone,
    Part part,
    @Nullable Path stopFile,
    List<String> foreign) {
  /// Over all machines.
  private static final int REPEATS = 32;

  private static final long STOP_POLL_MICROS = 200_000;

  /// The CPU of one period.
  ///
  /// @param nodeCores unlike `threads`, it counts nodes that started meanwhile; NaN if unknown
  public record Cpu(double nodeCores, ThreadWatch.Cores threads) {}

  /// @param planRefusals the 429 and 503 replies that planners got, the warm-up included
  /// @param busy during the window
  /// @param ingestAlone null if not measured
  /// @param metrics during the window
  public record Result(
      Run run,
      long planRefusals,
      long batchRefusals,
      Cpu busy,
      @Nullable Cpu ingestAlone,
      MetricGrowth metrics,
      Repeats.Result repeats) {
    public double busyCores() {
      return busy.nodeCores();
    }

    public double ingestCores() {
      return ingestAlone == null ? Double.NaN : ingestAlone.nodeCores();
    }
  }

  /// @param data what the recipe makes
  /// @param earlier runs whose questions and batches this one must not repeat
  /// @param nodes null if they are not on this machine
  public Result run(
      ConnectionOptions connection,
      Recipe recipe,
      Generator data,
      History earlier,
      @Nullable NodeWatch nodes) {
    LiveFeed feed = recipe.feed(data, batchRows);
    long firstBatch = earlier.nextBatch();
    long firstQuestion = earlier.nextQuestion();
    var windowMicros = new AtomicLong(window.toNanos() / 1_000);
    try (ReachClient asking = connection.open();
        ReachClient sending = connection.open();
        Gateways gateways = new Gateways(connection)) {
      Recorder recorder = new Recorder(warmUp, asking.snapshot(), part);
      Producers producers =
          new Producers(
              sending, feed, pairsPerSecond, turn -> part.item(firstBatch, turn), recorder);
      Repeats repeats = new Repeats(recorder, Math.ceilDiv(REPEATS, part.count()));
      Repeats.Result repeated;
      Cpu busy;
      Cpu alone;
      MetricGrowth metrics;
      try {
        Crew crew =
            new Planners(asking, data, mix, foreign, recorder, repeats)
                .start(
                    planners,
                    turn -> part.item(firstQuestion, turn),
                    () -> recorder.micros() < windowMicros.get());
        recorder.sleepUntil(0);
        var before = gateways.get("/metrics");
        busy = cpu(recorder, nodes, () -> sitOut(recorder, windowMicros));
        metrics = new MetricGrowth(before.join(), gateways.get("/metrics").join());
        crew.join();
        alone =
            ingestAlone.isZero()
                ? null
                : cpu(
                    recorder,
                    nodes,
                    () -> recorder.sleepUntil(recorder.micros() + ingestAlone.toNanos() / 1_000));
        repeated = repeats.run(gateways);
      } finally {
        producers.stop();
      }
      Run run = recorder.finish(recipe, batchRows, windowMicros.get());
      return new Result(
          run, asking.refusalsSeen(), sending.refusalsSeen(), busy, alone, metrics, repeated);
    }
  }

  /// Waits for the window's end, which the stop file brings forward.
  private void sitOut(Recorder recorder, AtomicLong endMicros) {
    while (recorder.micros() < endMicros.get()) {
      recorder.sleepUntil(Math.min(endMicros.get(), recorder.micros() + STOP_POLL_MICROS));
      if (stopFile != null && Files.exists(stopFile)) {
        endMicros.accumulateAndGet(recorder.micros(), Math::min);
      }
    }
  }

  private static Cpu cpu(Recorder recorder, @Nullable NodeWatch nodes, Runnable period) {
    double before = NodeWatch.cpuSeconds(nodes);
    long start = recorder.micros();
    var threads = new ThreadWatch(nodes == null ? Map.of() : nodes.rolesByPid());
    period.run();
    double cores = (NodeWatch.cpuSeconds(nodes) - before) * 1e6 / (recorder.micros() - start);
    return new Cpu(cores, threads.cores());
  }
}
