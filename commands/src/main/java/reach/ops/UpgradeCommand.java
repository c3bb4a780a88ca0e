package reach.ops;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.control.NodeAgent;
import reach.manifest.ClusterStatus;
import reach.manifest.LoadDigests;
import reach.manifest.machine.ViewChanges;
import reach.runtime.Timing;

/// `reach upgrade`.
@Command(
    name = "upgrade",
    description = {
      "Moves the cluster to the formats of the new release, once every node runs it.",
      "Until then a node can go back to the older release. Afterwards none can."
    })
public final class UpgradeCommand implements Callable<Integer> {
  /// How long the last ready gateway waits for a drained one that may be starting.
  private static final Duration GATEWAY_PATIENCE = Duration.ofMinutes(1);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--next",
      description =
          "Only wait until the cluster is healthy, and list the nodes to restart on this release"
              + " next: a whole failure domain, if it can spare one. It lists none at the end.")
  private boolean next;

  @Option(
      names = "--wait-seconds",
      paramLabel = "S",
      description = "How long --next waits. Restarted shard nodes read all their data first.")
  private int waitSeconds = 7_200;

  @Override
  public Integer call() throws InterruptedException {
    try (ReachClient client = connection.open()) {
      PrintWriter out = spec.commandLine().getOut();
      if (next) {
        nextTurn(client).forEach(node -> out.println(node.name()));
        return 0;
      }
      // A gateway of the older release would overlook the drained nodes, itself among them.
      ViewChanges.refuseOldNodes(StatusCommand.fetch(client).oldNodes());
      out.printf("The cluster is at format level %d.%n", client.upgrade());
      if (lacksAForm(client.digests())) {
        out.println(
            "If households are digests, state the form in which each length was sent, such as"
                + " `reach digests --length 64 --form hex`. Until then hexadecimal and Base64 are"
                + " not converted, and one digest in both can count twice.");
      }
      return 0;
    }
  }

  private List<ClusterStatus.Node> nextTurn(ReachClient client) throws InterruptedException {
    ClusterStatus status = awaitHealth(client);
    Deadline patience = Deadline.after(GATEWAY_PATIENCE);
    while (true) {
      List<ClusterStatus.Node> turn = UpgradeOrder.next(status, NodeAgent.VERSION);
      if (!UpgradeOrder.mayAwaitAGateway(status, turn) || patience.passed()) {
        return turn;
      }
      Thread.sleep(Timing.CHECK_PERIOD);
      status = awaitHealth(client);
    }
  }

  private ClusterStatus awaitHealth(ReachClient client) throws InterruptedException {
    Deadline deadline = Deadline.after(Duration.ofSeconds(waitSeconds));
    Deadline report = Deadline.after(Timing.LOG_PERIOD);
    while (true) {
      String trouble;
      try {
        ClusterStatus status = StatusCommand.fetch(client);
        if (status.healthy()) {
          return status;
        }
        trouble = StatusText.troubles(status);
      } catch (Refusal refusal) {
        if (!refusal.reason().retryable()) {
          throw refusal;
        }
        trouble = refusal.detail();
      }
      deadline.check("a healthy cluster: " + trouble);
      if (report.passed()) {
        spec.commandLine().getErr().println("Waiting: " + trouble);
        report = Deadline.after(Duration.ofMinutes(1));
      }
      Thread.sleep(Timing.CHECK_PERIOD);
    }
  }

  private static boolean lacksAForm(DigestSettings settings) {
    return !settings.lists(LoadDigests.BASE64)
        && DigestText.LENGTHS.stream()
            .anyMatch(length -> settings.formOf(length).form() == DigestForm.UNKNOWN);
  }
}
