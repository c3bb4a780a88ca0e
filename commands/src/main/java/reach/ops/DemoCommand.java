package reach.ops;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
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
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.cli.AnswerText;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.io.SafeFiles;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.LocalRoles;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.LocalCluster;
import reach.ops.deploy.Ports;

/// `reach demo`.
@Command(
    name = "demo",
    description = "Starts a small cluster, loads synthetic data, prints two plans and cleans up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int BATCH_HOUSEHOLDS = DemoMarket.HOUSEHOLDS / 10;
  private static final int PICKS = 10;
  private static final int IMPRESSIONS = 10;
  private static final int BUDGET = 400;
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
      out.printf("Loading synthetic data for %,d households ...%n", DemoMarket.HOUSEHOLDS);
      out.printf("Loaded %,d pairs, with names and prices.%n%n", load(client));
      out.printf("The brief: launch an electric car to homeowners who are not yet customers.%n");
      out.printf(
          "Five providers sell much the same audiences. Which %d segments reach the most?%n%n",
          PICKS);
      AnswerText.table(client.plan(brief()), PICKS).forEach(out::println);
      out.printf(
          "%nData is billed for each impression. What does a budget of %,d buy, at %d impressions a household?%n%n",
          BUDGET, IMPRESSIONS);
      Pricing pricing = Pricing.ofImpressions(IMPRESSIONS).withBudget(BigDecimal.valueOf(BUDGET));
      AnswerText.table(client.plan(brief().withPricing(pricing)), PICKS).forEach(out::println);
    }
    if (stay) {
      out.printf(
          "%nThe planner's page: %s/#token=%s%nCommands take --dir %s%nCtrl-C stops the demo.%n",
          blueprint.urls().getFirst(), folder.token(), folder.dir());
      Thread.currentThread().join();
    }
    return 0;
  }

  private static long load(ReachClient client) {
    long pairs = 0;
    for (int first = 0; first < DemoMarket.HOUSEHOLDS; first += BATCH_HOUSEHOLDS) {
      pairs += client.ingest(DemoMarket.pairs(first, first + BATCH_HOUSEHOLDS), PATIENCE).pairs();
    }
    client.describe(DemoMarket.rateCard());
    return pairs;
  }

  private static PlanRequest brief() {
    return new PlanRequest(
        PICKS,
        null,
        Selection.NONE,
        List.of(),
        new Target(List.of(DemoMarket.HOMEOWNERS), List.of(), List.of(DemoMarket.CUSTOMERS)),
        /* exact= */ false,
        /* compare= */ true,
        When.NOW);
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
