package reach.ops;

import static reach.base.Words.grouped;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import tools.jackson.databind.JsonNode;

/// `reach backup`.
@Command(
    name = "backup",
    description = {
      "Saves one snapshot of a running cluster.",
      "Needs the role backup or operator. Only an operator may --forget or --take-over.",
      "Only what the place lacks is sent. Stopping this command stops the backup.",
      "Later erasures are written to the place as they come."
    })
public final class BackupCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--to", required = true, paramLabel = "PLACE", description = BackupOrder.PLACE)
  private String place;

  @Option(
      names = "--take-over",
      description =
          "Take the place from the cluster that made its newest backup, and let prunes delete that one's. Needed once.")
  private boolean takeOver;

  @Option(
      names = "--new-place",
      description = "Use a folder that looks as if its mount were away. Needed once.")
  private boolean newPlace;

  @Option(
      names = "--forget",
      description = "Make no backup, and write no more erasures to the place, which is given up.")
  private boolean forget;

  @Option(names = BackupOrder.PLAIN_OPTION, description = BackupOrder.PLAIN)
  private boolean unencrypted;

  @Override
  public void run() {
    CommandLine command = spec.commandLine();
    if (forget) {
      forget(command);
      return;
    }
    var order = BackupOrder.of(place, System.getenv());
    if (!unencrypted) {
      BackupOrder.requirePrivate(place, connection.urls());
    }
    if (takeOver) {
      order.put("take_over", true);
    }
    if (newPlace) {
      order.put("new_place", true);
    }
    try (ReachClient client = connection.open()) {
      JsonNode backup = BackupOrder.await(client, "/v1/backups", order, command.getErr());
      command
          .getOut()
          .printf(
              "Saved snapshot %s: %s pairs in %s bytes, of which %s had to be sent.%n",
              backup.get("snapshot"),
              grouped(backup.get("pairs").asLong()),
              grouped(backup.get("bytes").asLong()),
              grouped(backup.get("sent_bytes").asLong()));
      backup.path("warnings").forEach(warning -> command.getOut().println(warning.asString()));
    }
  }

  private void forget(CommandLine command) {
    try (ReachClient client = connection.open()) {
      JsonNode left =
          BackupOrder.await(client, "/v1/backups", BackupOrder.forgetting(place), command.getErr());
      List<String> places = left.get("places").valueStream().map(JsonNode::asString).toList();
      command
          .getOut()
          .printf(
              "Erasures now go to %s.%n",
              places.isEmpty() ? "no place" : String.join(", ", places));
    }
  }
}
