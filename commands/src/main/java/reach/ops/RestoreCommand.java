package reach.ops;

import static reach.base.Words.grouped;

import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import tools.jackson.databind.JsonNode;

/// `reach restore`.
@Command(
    name = "restore",
    description = {
      "Fills a new, empty, running cluster from a backup. Needs an operator's token.",
      "The cluster refuses requests until it is whole. If this command stops, run it again."
    })
public final class RestoreCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--from", required = true, paramLabel = "PLACE", description = BackupOrder.PLACE)
  private String place;

  @Option(
      names = "--snapshot",
      paramLabel = "N",
      description = "The snapshot of the backup to use. Default: the newest backup's.")
  private @Nullable Long snapshot;

  @Option(
      names = "--series",
      paramLabel = "S",
      description =
          "Which of the backups with that snapshot: the number that starts its list's name.")
  private @Nullable Long series;

  @Option(
      names = "--skip-unreadable-erasures",
      description = "Go on even if later erasures cannot be read, and so are undone.")
  private boolean skipErasures;

  @Option(names = BackupOrder.PLAIN_OPTION, description = BackupOrder.PLAIN)
  private boolean unencrypted;

  @Override
  public void run() {
    var order = BackupOrder.of(place, System.getenv());
    if (!unencrypted) {
      BackupOrder.requirePrivate(place, connection.urls());
    }
    if (snapshot != null) {
      order.put("snapshot", snapshot);
    }
    if (series != null) {
      order.put("series", series);
    }
    if (skipErasures) {
      order.put("skip_unreadable_erasures", true);
    }
    PrintWriter out = spec.commandLine().getOut();
    try (ReachClient client = connection.open()) {
      JsonNode restored =
          BackupOrder.await(client, "/v1/restores", order, spec.commandLine().getErr());
      out.printf(
          "Restored the %s pairs of snapshot %s, which is snapshot %s here.%n",
          grouped(restored.get("pairs").asLong()),
          restored.get("backup_snapshot"),
          restored.get("snapshot"));
      for (JsonNode rule : restored.path("replaced_rules")) {
        out.printf(
            "The backup's rules of expiry have replaced that of %s days for %s. Set it again if it should hold.%n",
            rule.get("days"), rule.get("prefix"));
      }
      restored.path("warnings").forEach(warning -> out.println(warning.asString()));
      out.println(
          "Send again every change that was made after the backup, and any erasure that was not saved in this place. A backup holds no tokens, so issue them again with `reach token`. Then back up, so that new erasures are saved.");
    }
  }
}
