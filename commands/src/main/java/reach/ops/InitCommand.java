package reach.ops;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;

/// `reach init`.
@Command(
    name = "init",
    description = {
      "Founds a new cluster, whose nodes wait for this.",
      "It is refused, and changes nothing, if the catalog or any node that answers has a history."
    })
public final class InitCommand implements Callable<Integer> {
  /// Longer than a gateway waits, so that its refusal arrives and names the cause.
  static final Duration ATTEMPT = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(15);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--wait-seconds",
      paramLabel = "SECONDS",
      description = "How long to wait for the nodes to start.")
  private int waitSeconds = 300;

  @Override
  public Integer call() throws InterruptedException {
    Deadline deadline = Deadline.after(Duration.ofSeconds(waitSeconds));
    Deadline report = Deadline.after(ATTEMPT);
    String key = UUID.randomUUID().toString();
    try (ReachClient client = connection.open()) {
      while (true) {
        try {
          client.init(ATTEMPT, key);
          spec.commandLine().getOut().println("Founded. `status` says when the cluster is ready.");
          return 0;
        } catch (Refusal refusal) {
          if (!refusal.reason().retryable() || deadline.passed()) {
            throw refusal;
          }
          if (report.passed()) {
            spec.commandLine().getErr().println("Waiting: " + refusal.detail());
            report = Deadline.after(REPORT_EVERY);
          }
        }
        Thread.sleep(POLL);
      }
    }
  }
}
