package reach.ops;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.api.RegroupingStatus;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.manifest.ClusterStatus;

/// `reach regroup`.
@Command(
    name = "regroup",
    description = {
      "Changes the number of shard groups while the cluster serves, and waits until that is done.",
      "It goes on if this command is stopped. Run it again to go on watching."
    })
public final class RegroupCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  static final class Order {
    @Option(names = "--groups", paramLabel = "G", description = "From 1 to the number of shards.")
    private int groups;

    @Option(names = "--cancel", description = "Drop the new groups, unless they serve already.")
    private boolean cancel;
  }

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @ArgGroup(multiplicity = "1")
  private Order order;

  @Option(names = "--no-wait", description = "Return once it has begun.")
  private boolean noWait;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (ReachClient client = connection.open()) {
      if (order.cancel) {
        client.cancelRegrouping();
        out.println("No regrouping is under way now.");
      } else {
        client.regroup(order.groups);
        out.printf(
            "Regrouping to %d groups. That goes on if this command is stopped.%n", order.groups);
        if (noWait) {
          return 0;
        }
        await(client, out);
      }
      ClusterStatus status = StatusCommand.fetch(client);
      out.printf("The cluster has %d groups.%n", status.groups());
      warnings(status, ClusterStatus.KEPT_FOR_PINS).forEach(out::println);
      return 0;
    }
  }

  private void await(ReachClient client, PrintWriter out) throws InterruptedException {
    for (String said = ""; ; Thread.sleep(POLL)) {
      ClusterStatus status;
      try {
        status = StatusCommand.fetch(client);
      } catch (Refusal refusal) {
        if (!refusal.reason().retryable()) {
          throw refusal;
        }
        said = say("Asking again: " + refusal.detail(), said, out);
        continue;
      }
      if (Objects.equals(status.groups(), order.groups)) {
        return;
      }
      RegroupingStatus progress = status.regrouping();
      if (progress != null && progress.hasFailed()) {
        throw new Refusal(Reason.CONFLICT, progress.detail());
      }
      if (progress == null || progress.groups() != order.groups) {
        throw new Refusal(Reason.CONFLICT, "the regrouping has been cancelled");
      }
      var lines =
          Stream.concat(
              Stream.of(progress.detail()), warnings(status, ClusterStatus.AWAITS_A_LOAD));
      said = say(String.join(System.lineSeparator(), lines.toList()), said, out);
    }
  }

  private static Stream<String> warnings(ClusterStatus status, String start) {
    return status.warnings().stream().filter(warning -> warning.startsWith(start));
  }

  private static String say(String news, String said, PrintWriter out) {
    if (!news.equals(said)) {
      out.println(news);
      out.flush();
    }
    return news;
  }
}
