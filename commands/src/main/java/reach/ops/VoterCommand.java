package reach.ops;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.api.Voters;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;

/// `reach voter`.
@Command(
    name = "voter",
    description = "Lists or changes the catalog's voters, while the cluster serves.",
    synopsisSubcommandLabel = "COMMAND")
public final class VoterCommand {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(15);

  @Spec private CommandSpec spec;

  @Command(description = "Lists the voters, and any change that is under way.")
  void list(@Mixin ConnectionOptions connection) {
    try (ReachClient client = connection.open()) {
      Voters voters = client.voters();
      print(voters);
      describeChange(voters).ifPresent(spec.commandLine().getOut()::println);
    }
  }

  @Command(description = "Gives the vote of OLD, which may be dead, to NEW.")
  void replace(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "OLD", description = "A voter.") String old,
      @Parameters(paramLabel = "NEW", description = "A running node.") String successor)
      throws InterruptedException {
    try (ReachClient client = connection.open()) {
      client.replaceVoter(old, successor);
      await(client, voters -> voters.contains(successor) && !voters.contains(old));
      spec.commandLine()
          .getOut()
          .printf("%s is still a member. To retire it, `drain` it and then `forget` it.%n", old);
    }
  }

  @Command(description = "Gives a running node a vote, up to 7.")
  void add(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NODE", description = "Its name, as `status` shows it.") String node)
      throws InterruptedException {
    try (ReachClient client = connection.open()) {
      client.addVoter(node);
      await(client, voters -> voters.contains(node));
    }
  }

  @Command(description = "Takes a node's vote, down to 3.")
  void remove(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "NODE", description = "Its name, as `status` shows it.") String node)
      throws InterruptedException {
    try (ReachClient client = connection.open()) {
      client.removeVoter(node);
      await(client, voters -> !voters.contains(node));
    }
  }

  private void await(ReachClient client, Predicate<List<String>> asAsked)
      throws InterruptedException {
    spec.commandLine()
        .getOut()
        .println("The change has begun. It goes on if this command is stopped.");
    Deadline report = Deadline.after(REPORT_EVERY);
    Voters voters = client.voters();
    for (; describeChange(voters).isPresent(); voters = client.voters()) {
      if (report.passed()) {
        spec.commandLine().getErr().println("Waiting: " + describeChange(voters).get());
        report = Deadline.after(REPORT_EVERY);
      }
      Thread.sleep(POLL);
    }
    print(voters);
    if (!asAsked.test(voters.voters())) {
      throw new Refusal(Reason.CONFLICT, "the change has been taken back");
    }
  }

  private void print(Voters voters) {
    int count = voters.voters().size();
    spec.commandLine()
        .getOut()
        .printf(
            "The voters are %s.%s%n",
            String.join(", ", voters.voters()),
            count % 2 == 0
                ? " %d ride out no more failures than %d, so add or remove one more."
                    .formatted(count, count - 1)
                : "");
  }

  private static Optional<String> describeChange(Voters voters) {
    return Optional.ofNullable(voters.joining())
        .map("%s is catching up, to become a voter."::formatted)
        .or(
            () ->
                Optional.ofNullable(voters.leaving()).map("%s is giving up its vote."::formatted));
  }
}
