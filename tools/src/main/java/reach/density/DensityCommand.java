package reach.density;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.bench.workload.Mix;
import reach.generate.Count;
import reach.generate.Recipe;
import reach.generate.market.Shape;
import reach.sketch.Sharding;

/// Loads one shard at production's density, and measures it and a solver.
@Command(
    name = "density",
    description =
        "Measures one shard and one solver at production's density, without a cluster. It needs Linux.")
public final class DensityCommand implements Callable<Integer> {
  /// A part of the study.
  enum Step {
    LOAD,
    PLANS,
    COLD,
    LIVE,
    REPLICA
  }

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--dir",
      description = "The store's folder. It needs 4 bytes a pair, and is kept for later runs.")
  private Path dir = Path.of("reach-density");

  @Option(
      names = "--pairs",
      paramLabel = "N",
      converter = Count.class,
      description = "About how many pairs the shard holds.")
  private long pairs = 5_000_000_000L;

  @Option(names = "--seed", description = "The same seed gives the same data and questions.")
  private long seed = 1;

  @Option(names = "--groups", description = "The groups of three shards that a plan asks.")
  private int groups = 200;

  @Option(names = "--mix", description = "The benchmark's questions, such as new-targets.")
  private Mix mix = Mix.STANDARD;

  @Option(names = "--plans", description = "How many questions of the mix to ask.")
  private int plans = 100;

  @Option(names = "--changes", description = "Scattered changes a second.")
  private int changes = 10_000;

  @Option(
      names = "--expiring",
      paramLabel = "PERCENT",
      description = "The share of the segments whose pairs have days of expiry.")
  private int expiring;

  @Option(names = "--live-seconds", description = "How long the steps `live` and `replica` last.")
  private int liveSeconds = 1_200;

  @Parameters(
      paramLabel = "STEP",
      arity = "1..*",
      description = {
        "load: fill the store by segment. plans: time counts and plans.",
        "live: take changes while answering plans for every shard.",
        "replica: take changes while answering for one shard, as a replica does.",
        "cold: time the last step's plans, or new ones, from the disk."
      })
  private List<Step> steps = List.of();

  @Override
  public Integer call() throws Exception {
    require(plans > 0, "--plans must be positive, got " + plans);
    require(liveSeconds > 0, "--live-seconds must be positive, got " + liveSeconds);
    require(
        changes >= 100 && changes <= 1_000_000,
        "--changes must be 100 to 1,000,000, got " + changes);
    require(groups >= 1 && groups <= 400, "--groups must be 1 to 400, got " + groups);
    require(expiring >= 0 && expiring <= 100, "--expiring must be 0 to 100, got " + expiring);
    Study study =
        new Study(
            dir,
            new Recipe(Shape.DEEP, seed, pairs),
            mix,
            new Sharding(3 * groups, groups),
            changes,
            expiring,
            requireNonNull(spec).commandLine().getOut());
    for (Step step : steps) {
      switch (step) {
        case LOAD -> study.load();
        case PLANS -> study.plans(plans);
        case REPLICA -> study.replica(plans, Duration.ofSeconds(liveSeconds));
        case COLD -> study.cold(plans);
        case LIVE -> study.live(Duration.ofSeconds(liveSeconds));
      }
    }
    return 0;
  }
}
