package reach.bench;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.bench.check.Audit;
import reach.bench.drive.BulkLoad;
import reach.bench.drive.NodeWatch;
import reach.bench.drive.OwnCluster;
import reach.bench.drive.RateCardLoad;
import reach.bench.drive.Traffic;
import reach.bench.history.History;
import reach.bench.history.Run;
import reach.bench.history.RunFile;
import reach.bench.report.Report;
import reach.bench.workload.Mix;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.generate.DataOptions;
import reach.generate.Generator;
import reach.generate.Part;
import reach.generate.Recipe;

/// `reach bench`.
@Command(
    name = "bench",
    description = "Loads synthetic data, runs planners during ingest, and checks their answers.",
    sortOptions = false,
    subcommands = {CheckCommand.class, WaitsCommand.class, PeersCommand.class, PathsCommand.class})
public final class BenchCommand implements Callable<Integer> {
  enum Phase {
    LOAD,
    PLAN,
    CHECK
  }

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private DataOptions data;
  @Mixin private MixOption mix;
  @Mixin private LoadOptions load;
  @Mixin private CheckOptions check;

  @Option(
      names = "--phases",
      paramLabel = "PHASE",
      split = ",",
      defaultValue = "load,plan,check",
      description = "Which of load, plan and check to run.")
  private List<Phase> phases;

  @Option(
      names = "--history",
      paramLabel = "FOLDER",
      description =
          "Where this cluster's runs are recorded. Default: bench-history, in D if given.")
  private @Nullable Path historyOption;

  @Option(
      names = "--checkout",
      paramLabel = "FOLDER",
      description = "Start and stop a cluster in --dir with this checkout's ./reach.")
  private @Nullable Path checkout;

  @Option(names = "--nodes", paramLabel = "N", description = "Passed to the checkout's up.")
  private @Nullable Integer nodes;

  @Option(names = "--shards", paramLabel = "S", description = "Passed to the checkout's up.")
  private @Nullable Integer shards;

  @Option(names = "--port", paramLabel = "P", description = "Passed to the checkout's up.")
  private @Nullable Integer port;

  @Option(names = "--keep", description = "Keep the folder that --checkout made.")
  private boolean keep;

  @Override
  public Integer call() throws IOException {
    Path dir = connection.dir();
    Traffic traffic = load.traffic(mix.forShape(recipe().shape()), dir != null);
    require(
        load.part.equals(Part.WHOLE) || phases.size() == 1,
        "with --part, give one of --phases: every machine must finish it before any goes on");
    Report report = new Report(spec.commandLine().getOut(), recipe());
    if (checkout == null) {
      require(upOptions().isEmpty(), "--nodes, --shards and --port need --checkout");
      return conclude(drive(traffic, report), report);
    }
    require(dir != null, "--checkout needs --dir");
    OwnCluster cluster = new OwnCluster(checkout, requireNonNull(dir), keep);
    List<String> broken;
    try (cluster) {
      cluster.up(upOptions());
      broken = drive(traffic, report);
    }
    int status = conclude(broken, report);
    if (status == 0) {
      cluster.cleanUp();
    }
    return status;
  }

  private Recipe recipe() {
    return data.recipe().withRemovals();
  }

  private List<String> upOptions() {
    return Stream.of(given("--nodes", nodes), given("--shards", shards), given("--port", port))
        .flatMap(List::stream)
        .toList();
  }

  private static List<String> given(String option, @Nullable Integer value) {
    return value == null ? List.of() : List.of(option + "=" + value);
  }

  private Path historyFolder() {
    Path dir = connection.dir();
    Path usual = dir == null ? Path.of("bench-history") : dir.resolve("bench-history");
    return historyOption == null ? usual : historyOption;
  }

  private History history() throws IOException {
    return History.read(List.of(Files.createDirectories(historyFolder())));
  }

  /// Runs the phases that need the cluster, and returns the promises that were seen to break.
  private List<String> drive(Traffic traffic, Report report) throws IOException {
    if (!phases.contains(Phase.LOAD) && !phases.contains(Phase.PLAN)) {
      return List.of();
    }
    try (ReachClient client = connection.open()) {
      history().requireContinuedBy(recipe(), traffic.batchRows(), client.snapshot());
    }
    Path dir = connection.dir();
    if (dir == null) {
      return drive(traffic, report, null);
    }
    try (NodeWatch watch = new NodeWatch(dir)) {
      List<String> broken = drive(traffic, report, watch);
      report.nodes(watch.peaks(), watch.diskBytes(), history().rows());
      return broken;
    }
  }

  private List<String> drive(Traffic traffic, Report report, @Nullable NodeWatch watch)
      throws IOException {
    Recipe recipe = recipe();
    Generator generator = recipe.generator();
    if (phases.contains(Phase.LOAD)) {
      double before = NodeWatch.cpuSeconds(watch);
      BulkLoad.Result result =
          new BulkLoad(generator, recipe.order(), load.loadRows, load.part)
              .run(connection::open, load.senders, spec.commandLine().getErr());
      report.load(result, NodeWatch.cpuSeconds(watch) - before);
      RunFile.write(
          History.nextFile(historyFolder(), load.part),
          Run.ofLoad(recipe, traffic.batchRows(), result.pairs(), result.snapshot()));
    }
    if (!phases.contains(Phase.PLAN)) {
      return List.of();
    }
    if (traffic.mix() == Mix.PRICED && !history().asked(Mix.PRICED)) {
      try (ReachClient client = connection.open()) {
        report.rateCard(RateCardLoad.run(generator, client));
      }
    }
    History earlier = history();
    Path file = History.nextFile(historyFolder(), load.part);
    RunFile.write(file, Run.begun(recipe, traffic.batchRows()));
    Traffic.Result result = traffic.run(connection, recipe, generator, earlier, watch);
    RunFile.write(file, result.run());
    report.traffic(traffic, result, !earlier.hasPlans());
    return result.run().broken();
  }

  private int conclude(List<String> brokenSoFar, Report report) throws IOException {
    if (!phases.contains(Phase.CHECK)) {
      return report.finish(brokenSoFar);
    }
    Audit audit = check.audit(history());
    report.audit(audit);
    return report.finish(audit.broken());
  }
}
