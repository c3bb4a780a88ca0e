package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.HistoryPage;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// The history begins with format level 9, whose summaries the level before cannot carry.
class UpgradeHistoryTest {
  private static final ChangeSummary DELETION =
      new ChangeSummary("delete", List.of("acme/"), 1L, 5L, null);

  @Test
  void aDeletionWhoseCommitIsOvertakenByTheUpgradeIsListedOnceAndAsWhatItIs() {
    Cluster.simulate(1, Cluster.Shape.TIGHT, PlantedBug.NONE, UpgradeHistoryTest::overtake);
  }

  private static void overtake(Cluster cluster) {
    cluster.raft.commit(new Command.Found("first", SketchSpec.DEFAULT, FormatLevel.SECOND));
    // The leader would raise it at once.
    cluster.raft.holding = Command.RaiseLevel.class::isInstance;
    cluster.clients.busy = false;
    cluster.awaitHealthy();
    List<ChangeRequest> sent = new ArrayList<>();
    cluster.raft.holding =
        command -> {
          if (command instanceof Command.Commit commit) {
            sent.addAll(commit.requests());
            cluster.raft.commit(new Command.RaiseLevel(FormatLevel.THIRD));
          }
          return command instanceof Command.RaiseLevel;
        };

    cluster.onGateway(
        gateway ->
            gateway.writer.append(
                BlockParts.sharing(1),
                ChangeRequest.PLAIN.summedUpAs(DELETION),
                gateway.process.after(Duration.ofSeconds(20))));
    HistoryPage history =
        cluster.onGateway(
            gateway ->
                gateway
                    .manifest
                    .read(
                        new Command.ReadHistory(null, 0, "", Long.MAX_VALUE, 10),
                        gateway.process.after(Duration.ofSeconds(20)))
                    .history());

    assertThat(sent.getFirst().summary()).as("the commit at level 8").isNull();
    assertThat(history.entries())
        .extracting(HistoryPage.Entry::action)
        .containsExactly("delete", "settings");
    cluster.raft.holding = _ -> false;
    cluster.clients.busy = true;
  }
}
