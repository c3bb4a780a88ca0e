package reach.catalog.recovery.history;

import java.io.IOException;
import org.apache.commons.io.function.Uncheck;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Era;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.runtime.Coalescer;
import reach.runtime.Host;
import reach.runtime.Timing;

/// Keeps one node's [CommitMark]. The node learns of commits from every reply, and moves to another
/// [Era] only if all that it has seen is still in the catalog's log. Safe to share between threads.
final class CommitMarkStore {

  private final Host host;
  private final RecoveryFiles files;
  private final Coalescer.Read<CommitMark> saving;
  private volatile CommitMark mark;
  private volatile CommitMark saved;
  private final Object spareLock = new Object();
  private CommitMark spare;
  private volatile boolean mayBeOld;
  private volatile Runnable beforeNewEra = () -> {};

  CommitMarkStore(Host host, RecoveryFiles files) {
    this.host = host;
    this.files = files;
    saved = files.readMark();
    spare = files.readSpare();
    // A blank mark fits every line, so a node that lost its own could rejoin with any replicas.
    mayBeOld = saved.equals(CommitMark.BLANK) && !spare.equals(CommitMark.BLANK);
    mark = mayBeOld ? spare : saved;
    saving = Coalescer.sharing(host.scheduler(), "the commit mark", this::write);
  }

  CommitMark mark() {
    return mark;
  }

  /// The mark as it is on the disk.
  CommitMark saved() {
    return saved;
  }

  /// Notes that the disk has gone back.
  void doubt() {
    mayBeOld = true;
  }

  /// Takes back [#doubt].
  void trust() {
    mayBeOld = false;
  }

  /// Whether the mark came from the spare file or is in [#doubt], and no catalog has been followed
  /// since.
  boolean mayBeOld() {
    return mayBeOld;
  }

  /// Has `action` run each time before the node moves to another era. It must not block.
  void beforeNewEra(Runnable action) {
    beforeNewEra = action;
  }

  /// Brings the spare file up to date.
  void saveSpare() throws IOException {
    synchronized (spareLock) {
      CommitMark now = saved;
      if (!now.equals(spare)) {
        files.writeSpare(now);
        spare = now;
      }
    }
  }

  /// Raises the mark in memory. Refuses an entry of another era, so that the caller drops the
  /// message that carried it.
  synchronized void see(LogPosition entry) {
    if (entry.era() != mark.seen().era()) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "the catalog has begun a new era, and not every node has followed it yet");
    }
    mark = new CommitMark(mark.seen().max(entry), mark.promised());
  }

  /// Moves to the head of a lineage if that includes all that the node has seen, and says whether
  /// it does.
  synchronized boolean follow(Lineage lineage) {
    if (!lineage.includes(mark.seen())) {
      return false;
    }
    if (lineage.head().era() > mark.seen().era()) {
      beforeNewEra.run();
    }
    mark = new CommitMark(mark.seen().max(lineage.head()), mark.promised());
    mayBeOld = false;
    return true;
  }

  /// Durably sees an entry. Refuses if voters have read this mark for a later era, since they would
  /// not learn of the entry.
  void sync(LogPosition entry, Deadline deadline) {
    synchronized (this) {
      if (entry.era() < Era.of(mark.promised())) {
        throw new Refusal(Reason.UNAVAILABLE, "the voters are beginning a new era");
      }
      see(entry);
    }
    save(deadline);
  }

  /// Durably promises to sync no mark of an era before this term's.
  CommitMark promise(long term, Deadline deadline) {
    synchronized (this) {
      mark = new CommitMark(mark.seen(), Math.max(term, mark.promised()));
    }
    save(deadline);
    return mark;
  }

  /// Durably gives up what the node has seen, whose loss an operator has accepted.
  void forget() {
    synchronized (this) {
      mark = new CommitMark(LogPosition.NONE, mark.promised());
    }
    save();
    Uncheck.run(this::saveSpare);
  }

  void save() {
    save(host.scheduler().after(Timing.STEP_TIMEOUT));
  }

  void save(Deadline deadline) {
    if (!mark.equals(saved)) {
      saving.get(deadline);
    }
  }

  private CommitMark write() {
    CommitMark now = mark;
    if (!now.equals(saved)) {
      Uncheck.run(() -> files.write(now));
      saved = now;
    }
    return now;
  }
}
