package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.RevertReceipt;
import reach.api.Selection;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.client.ReachClient;
import reach.load.SegmentParts;

@Command(
    name = "revert",
    description = {
      "Gives segments the pairs that they had at an earlier snapshot.",
      "Needs an operator's token, or a producer's with prefixes."
    },
    sortOptions = false,
    abbreviateSynopsis = true)
public final class RevertCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--to",
      paramLabel = "SNAPSHOT",
      required = true,
      converter = SnapshotChoice.Converter.class,
      description =
          "One that can still be pinned, or a time. Each command that changes pairs prints the one from before it.",
      showDefaultValue = NEVER)
  private SnapshotChoice chosen;

  private long to;

  @Mixin private SegmentOptions segments;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Revert every segment that starts with this. It may be repeated.",
      showDefaultValue = NEVER)
  private List<String> prefixes = new ArrayList<>();

  @Mixin private SegmentOptions.Reading reading;

  @Option(
      names = "--allow-unknown",
      description = "Go on even if an ID or prefix matches no segment that the cluster ever had.")
  private boolean allowUnknown;

  private final List<RevertReceipt> made = new ArrayList<>();

  @Override
  public Integer call() {
    return Terminal.run(this::revertAndReport);
  }

  private int revertAndReport() {
    try (ReachClient client = connection.open();
        var before = new SnapshotBefore(client::snapshot)) {
      Selection all = segments.selection(client, prefixes, reading, "revert");
      to = chosen.number(client);
      List<String> stop = RevertStop.notes(client, to, all);
      try {
        revert(client, all);
      } catch (Refusal refusal) {
        throw explained(refusal, before);
      }
      String split =
          made.size() == 1
              ? ""
              : " That was too much for one revert, so it was split by segment into %d."
                  .formatted(made.size());
      Terminal.result(
          "Reverted to %d%s.%s %s Snapshot %d holds the result."
              .formatted(to, counts(), split, before.tell(), made.getLast().snapshot()));
      stop.forEach(Terminal::note);
    }
    return 0;
  }

  private void revert(ReachClient client, Selection all) {
    Consumer<Selection> revert = some -> made.add(client.revert(to, some, allowUnknown));
    if (SegmentParts.changeIfItFits(all, revert)) {
      return;
    }
    Set<String> ids = new TreeSet<>(all.segments());
    for (String prefix : all.prefixes()) {
      SegmentParts.list(client, prefix, to).forEach(then -> ids.add(then.id()));
      SegmentParts.list(client, prefix, null).forEach(now -> ids.add(now.id()));
    }
    SegmentParts.change(List.copyOf(ids), revert);
    if (made.isEmpty()) {
      // Another change has emptied them all meanwhile, so it fits now.
      revert.accept(all);
    }
  }

  /// Empty if the shards could not count some part.
  private String counts() {
    long added = 0;
    long removed = 0;
    for (RevertReceipt part : made) {
      if (part.added() == null || part.removed() == null) {
        return "";
      }
      added += part.added();
      removed += part.removed();
    }
    return ", which added %s and removed %s"
        .formatted(AnswerText.count(added, "pair"), Words.grouped(removed));
  }

  private Refusal explained(Refusal refusal, SnapshotBefore before) {
    String detail = refusal.detail().replace("add known_only=false", "pass --allow-unknown");
    if (made.isEmpty() && !refusal.inDoubt()) {
      return new Refusal(refusal.reason(), detail);
    }
    before.note();
    String remedy =
        refusal.reason() == Reason.SNAPSHOT_EXPIRED ? "" : "; repeat the command to finish";
    return new Refusal(
        refusal.reason(), detail + ". Each segment is reverted or unchanged" + remedy + ".");
  }
}
