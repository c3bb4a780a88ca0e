package reach.catalog.recovery.history;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Predicate;
import org.apache.commons.io.function.Uncheck;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks;
import reach.catalog.recovery.Witness;
import reach.manifest.Command;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Host;

/// Makes the catalog record any commit that it goes on without, which renames the cluster.
///
/// A node's commit mark may be the only proof of a loss, and an operator can empty that node. So a
/// voter keeps each mark that its log lacks on its own disk, until the catalog either holds that
/// commit or has recorded its loss. Safe to share between threads.
public final class LossRecorder {
  private final ManifestMachine machine;
  private final FlagFiles files;
  private final Set<LogPosition> unsettled = new CopyOnWriteArraySet<>();

  public LossRecorder(Host host, ManifestMachine machine) throws IOException {
    this.machine = machine;
    files = FlagFiles.of(host, "mark");
    for (String flag : files.list()) {
      String[] parts = flag.split("-", 2);
      unsettled.add(new LogPosition(Long.parseLong(parts[0]), Long.parseLong(parts[1])));
    }
  }

  /// The same marks, with those kept that a voter finds it may go on without.
  public CommitMarks watching(CommitMarks marks) {
    return new CommitMarks() {
      @Override
      public Summary read(long term) {
        return marks.read(term);
      }

      @Override
      public Witness own() {
        return marks.own();
      }

      @Override
      public Set<String> stopped() {
        return marks.stopped();
      }

      @Override
      public void keep(LogPosition mark) {
        LossRecorder.this.keep(mark);
      }
    };
  }

  synchronized void keep(LogPosition mark) {
    if (!mark.equals(LogPosition.NONE) && !unsettled.contains(mark)) {
      Uncheck.run(() -> files.add(flagOf(mark)));
      unsettled.add(mark);
    }
  }

  /// Whether a catalog with this lineage has lost a commit, and has not recorded that yet.
  boolean hasUnrecordedLoss(Lineage lineage) {
    return unsettled.stream().anyMatch(mark -> !isSettled(mark, lineage));
  }

  /// Records the losses, and forgets the marks that are settled.
  ///
  /// @param lineage this voter's, read after it has caught up
  /// @param commitAsLeader does nothing and returns false unless this voter leads
  void settle(Lineage lineage, Predicate<Command> commitAsLeader) throws IOException {
    for (LogPosition mark : unsettled) {
      if (isSettled(mark, lineage) || commitAsLeader.test(new Command.RecordLoss(mark.era()))) {
        forget(mark);
      }
    }
  }

  private boolean isSettled(LogPosition mark, Lineage lineage) {
    return lineage.includes(mark) || machine.layout().view().lostEras().contains(mark.era());
  }

  private synchronized void forget(LogPosition mark) throws IOException {
    files.remove(flagOf(mark));
    unsettled.remove(mark);
  }

  private static String flagOf(LogPosition mark) {
    return mark.term() + "-" + mark.index();
  }
}
