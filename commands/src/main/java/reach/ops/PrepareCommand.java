package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Deadline;
import reach.client.Connection;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.io.SafeFiles;
import reach.node.Node;
import reach.node.NodeFile;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.LocalRoles;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.Ports;

/// `reach prepare`. The launcher has the JVM record the classes that this uses, as its
/// ahead-of-time cache. So it runs a whole cluster in this one process, and restarts it. See
/// journal/catching-up.md.
@Command(
    name = "prepare",
    description = "Makes a cache beside the program's jars, with which nodes start sooner.")
public final class PrepareCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int BATCHES = 3;
  private static final int BATCH_HOUSEHOLDS = 15_000;
  private static final int SMALL_SEGMENTS = 70_000;
  private static final int PICKS = 300;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Member> members = LocalRoles.founders(NODES, Ports.findFree(NODES));
    Blueprint blueprint = new ClusterOptions().found(members, /* local= */ true, /* https= */ true);
    ClusterFolder folder = ClusterFolder.at(Files.createTempDirectory("reach-prepare-"));
    try {
      folder.build(blueprint);
      run(folder, blueprint, /* isNew= */ true);
      run(folder, blueprint, /* isNew= */ false);
    } finally {
      SafeFiles.deleteTree(folder.dir());
    }
    return 0;
  }

  private static void run(ClusterFolder folder, Blueprint blueprint, boolean isNew)
      throws IOException, InterruptedException {
    List<Node> nodes = new ArrayList<>();
    var tls = Connection.trusting(folder.dir().resolve("ca.pem"));
    try (var client = new ReachClient(blueprint.urls(), folder.token(), tls)) {
      for (Member member : blueprint.members()) {
        nodes.add(Node.start(NodeFile.load(folder.node(member))));
      }
      if (isNew) {
        client.init(PATIENCE, UUID.randomUUID().toString());
      }
      load(client, isNew ? 0 : BATCHES);
      ask(client);
      if (isNew) {
        Practice.load(client);
      } else {
        Practice.ask(client);
      }
      Deadline deadline = Deadline.after(PATIENCE);
      while (!StatusCommand.fetch(client).healthy()) {
        deadline.check("a healthy cluster");
        Thread.sleep(Duration.ofSeconds(1));
      }
    } finally {
      nodes.parallelStream().forEach(Node::close);
    }
  }

  private static void load(ReachClient client, int firstBatch) {
    for (int batch = firstBatch; batch < firstBatch + BATCHES; batch++) {
      int first = batch * BATCH_HOUSEHOLDS;
      client.ingest(DemoMarket.pairs(first, first + BATCH_HOUSEHOLDS), PATIENCE);
    }
    var small = new StringBuilder("segment,household,op\n");
    IntStream.range(0, SMALL_SEGMENTS)
        .forEach(n -> small.append("small/" + n + ",h-" + (n / 2 + firstBatch) + ",add\n"));
    small.append(DemoMarket.HOMEOWNERS + ",h-0,remove\n");
    client.ingest(small.toString().getBytes(UTF_8), PATIENCE);
    client.describe(DemoMarket.rateCard());
  }

  private static void ask(ReachClient client) {
    List<String> none = List.of();
    List<String> owners = List.of(DemoMarket.HOMEOWNERS);
    List<String> customers = List.of(DemoMarket.CUSTOMERS);
    var when = new When(null, null, (int) Duration.ofMinutes(1).toMillis());
    for (Target target : List.of(Target.EVERYONE, new Target(owners, none, customers))) {
      var small = new Selection(List.of("small/"), none);
      client.plan(new PlanRequest(PICKS, null, small, none, target, false, true, when));
      client.plan(new PlanRequest(PICKS, null, Selection.NONE, none, target, true, false, when));
      client.reach(new ReachRequest(owners, target, /* exact= */ false, when));
    }
    client.segments("small/", PICKS);
  }
}
