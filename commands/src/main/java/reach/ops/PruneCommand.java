package reach.ops;

import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Words.grouped;

import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.archive.Archive;
import reach.archive.ListName;
import reach.archive.Pruning;

/// `reach prune`.
@Command(
    name = "prune",
    description = {
      "Deletes all but the newest backups of a place, and the files that only they need.",
      "It needs no cluster, but this machine must reach the place. A backup that overlaps it fails."
    })
public final class PruneCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "PLACE", description = BackupOrder.PLACE)
  private String place;

  @Option(
      names = "--keep",
      required = true,
      paramLabel = "N",
      showDefaultValue = NEVER,
      description = "How many of the newest backups to keep.")
  private int keep;

  @Override
  public void run() {
    try (Archive archive = BackupOrder.locationOf(place, System.getenv()).open()) {
      Pruning.Result result = new Pruning(archive).run(keep);
      spec.commandLine()
          .getOut()
          .printf(
              "Deleted %s backups and %s chunks. The place now has the snapshots %s.%n",
              grouped(result.deletedBackups()), grouped(result.deletedChunks()), result.kept());
      for (String cause : result.unreadableErasures()) {
        spec.commandLine()
            .getErr()
            .printf(
                "Restores will stop at erasures that cannot be read: %s. Put that file back, or back up and then delete both of its copies.%n",
                cause);
      }
      for (ListName list : result.unreplaced()) {
        spec.commandLine()
            .getOut()
            .printf(
                "Snapshot %1$d is kept too, as it is another cluster's last backup or the last before a roll-back, and the place was never taken over."
                    + " Restore it with --snapshot %1$d --series %2$d, or give it up with `reach backup --take-over`.%n",
                list.snapshot(), list.series());
      }
    }
  }
}
