package reach.ops;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.cli.AnswerText;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.generate.Chunks;
import reach.generate.CsvBuffer;
import reach.generate.Generator;
import reach.generate.Market;
import reach.generate.Order;
import reach.generate.Shape;
import reach.io.SafeFiles;

/// `reach demo`.
@Command(
    name = "demo",
    description = "Starts a small cluster, loads synthetic data, prints a plan and cleans up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final long PAIRS = 2_000_000;
  private static final int BATCH_ROWS = 200_000;
  private static final int PICKS = 20;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Spec private CommandSpec spec;

  @Option(
      names = "--stay",
      description = "Keep running until Ctrl-C, and print the page's address.")
  private boolean stay;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of nine ports. Default: any that are free.")
  private @Nullable Integer port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    List<Member> members = LocalRoles.founders(NODES, port == null ? Ports.findFree(NODES) : port);
    ClusterFolder folder = ClusterFolder.at(Files.createTempDirectory("reach-demo-"));
    Blueprint blueprint =
        new ClusterOptions().found(members, /* local= */ true, /* https= */ false);

    out.printf("Starting %d nodes in %s ...%n", NODES, folder.dir());
    Map<Member, Long> pids;
    synchronized (this) {
      // A hook, so that Ctrl-C cleans up too. The lock makes it wait for nodes that are starting.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(folder)));
      pids = LocalCluster.start(folder, blueprint);
    }
    new Readiness(folder, blueprint, pids)
        .await(/* found= */ true, PATIENCE, spec.commandLine().getErr());

    try (ReachClient client = new ReachClient(blueprint.urls(), folder.token())) {
      Generator data = Generator.of(Shape.CLASSIC_WIDE, 1, PAIRS);
      out.printf("Loading synthetic data for %,d households ...%n", data.households());
      out.printf("Loaded %,d pairs.%n%n", load(data, client));
      out.printf(
          "Which %d segments, other than the giants in %s, reach the most households?%n%n",
          PICKS, Market.MASS);
      AnswerText.table(plan(client), PICKS).forEach(out::println);
    }
    if (stay) {
      out.printf(
          "%nThe planner's page: %s/#token=%s%nCommands take --dir %s%nCtrl-C stops the demo.%n",
          blueprint.urls().getFirst(), folder.token(), folder.dir());
      Thread.currentThread().join();
    }
    return 0;
  }

  private static long load(Generator data, ReachClient client) {
    Chunks chunks = data.chunks(Order.HOUSEHOLD, BATCH_ROWS);
    CsvBuffer batch = new CsvBuffer(data);
    long pairs = 0;
    for (int chunk = 0; chunk < chunks.count(); chunk++) {
      batch.reset(true);
      chunks.write(chunk, batch);
      pairs += client.ingest(batch.toBytes(), PATIENCE).pairs();
    }
    return pairs;
  }

  private static PlanAnswer plan(ReachClient client) {
    return client.plan(
        new PlanRequest(
            PICKS,
            null,
            new Selection(List.of(Market.MASS), List.of()),
            List.of(),
            Target.EVERYONE,
            /* exact= */ false,
            /* compare= */ true,
            When.NOW));
  }

  private synchronized void cleanUp(ClusterFolder folder) {
    try {
      if (ClusterFolder.holdsCluster(folder.dir())) {
        LocalCluster.stop(folder);
      }
      SafeFiles.deleteTree(folder.dir());
    } catch (IOException | InterruptedException e) {
      spec.commandLine().getErr().printf("reach: could not clean up %s: %s%n", folder.dir(), e);
    }
  }
}
