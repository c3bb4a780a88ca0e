package reach.bench;

import static reach.base.Checks.require;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.bench.drive.BulkLoad;
import reach.bench.drive.Traffic;
import reach.bench.workload.Mix;
import reach.generate.Count;
import reach.generate.Part;

/// How hard to drive the cluster.
final class LoadOptions {
  private static final int MAX_THREADS = 10_000;

  @Option(
      names = "--part",
      paramLabel = "i/n",
      converter = Part.Converter.class,
      defaultValue = "0/1",
      description = "This machine's share of the data, questions and batches; i is 0 to n-1.")
  Part part;

  @Option(names = "--load-senders", paramLabel = "N", description = "Bulk batches in flight.")
  int senders = 32;

  @Option(names = "--load-rows", paramLabel = "N", description = "Mean rows in a bulk batch.")
  int loadRows = 200_000;

  @Option(names = "--planners", paramLabel = "N", description = "Planners on this machine.")
  private int planners = 80;

  @Option(
      names = "--ingest",
      paramLabel = "PAIRS",
      converter = Count.class,
      description = "Live pairs a second from this machine, such as 2M; 0 for none.")
  private long pairsPerSecond = 2_000_000;

  @Option(names = "--batch-rows", paramLabel = "N", description = "Rows in a live batch.")
  private int batchRows = 50_000;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      description = "Seconds before the window. Their figures are given apart.")
  private int warmUp = 60;

  @Option(names = "--seconds", paramLabel = "S", description = "Seconds to measure for.")
  private int seconds = 60;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "End the window once this exists.")
  private @Nullable Path stopFile;

  @Option(
      names = "--foreign",
      paramLabel = "PREFIX",
      description =
          "Exclude another program's segments, which must share no household with the data.")
  private List<String> foreign = List.of();

  @Option(
      names = "--ingest-alone",
      paramLabel = "S",
      description = "Seconds to measure ingest's CPU for, after the planners. Needs --dir.")
  private int ingestAlone = 10;

  /// @param local whether the nodes' CPU can be measured
  Traffic traffic(Mix mix, boolean local) {
    requireRange("--load-senders", senders, 1, MAX_THREADS);
    requireRange("--load-rows", loadRows, 1, BulkLoad.MAX_ROWS);
    requireRange("--planners", planners, 0, MAX_THREADS);
    requireRange("--batch-rows", batchRows, 1, BulkLoad.MAX_ROWS);
    require(warmUp >= 0 && ingestAlone >= 0, "--warmup and --ingest-alone cannot be negative");
    require(seconds > 0, "--seconds must be positive");
    return new Traffic(
        mix,
        planners,
        pairsPerSecond,
        batchRows,
        Duration.ofSeconds(warmUp),
        Duration.ofSeconds(seconds),
        Duration.ofSeconds(local ? ingestAlone : 0),
        part,
        stopFile,
        foreign);
  }

  private static void requireRange(String option, int value, int least, int most) {
    require(
        value >= least && value <= most,
        "%s must be %d to %d, got %d".formatted(option, least, most, value));
  }
}
