package reach.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Era;
import reach.catalog.Lineage;
import reach.catalog.Position;
import reach.host.Host;
import reach.host.SharedRead;

/// How far one node has seen the catalog get. It learns this from every reply, and moves to another
/// [Era] only if all that it has seen is still in the catalog's log.
final class Witness {
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(30);

  /// @param seen the newest committed entry that the node has learned anything from
  /// @param promised it takes no note of an era before this term's
  record Memory(Position seen, long promised) {
    static final Memory BLANK = new Memory(Position.NONE, 0);
  }

  private final Host host;
  private final WitnessFiles files;
  private final Runnable onNewEra;
  private final SharedRead<Memory> saving;
  private volatile Memory memory;
  private volatile Memory saved;

  /// @param onNewEra runs after the node has moved to an era
  Witness(Host host, WitnessFiles files, Runnable onNewEra) {
    this.host = host;
    this.files = files;
    this.onNewEra = onNewEra;
    memory = files.readMemory();
    saved = memory;
    saving = new SharedRead<>(host.scheduler(), "the witness file", this::write);
  }

  Memory memory() {
    return memory;
  }

  /// Refuses an entry of another era, and with it whatever came with the entry.
  synchronized void see(Position entry) {
    if (entry.era() != memory.seen().era()) {
      throw new Refusal(
          Reason.UNAVAILABLE, "the catalog has reopened, and not every node has followed it yet");
    }
    memory = new Memory(memory.seen().max(entry), memory.promised());
  }

  /// Moves to the head of a lineage, and says so, if that includes all that the node has seen.
  boolean follow(Lineage lineage) {
    Position before;
    synchronized (this) {
      before = memory.seen();
      if (!lineage.includes(before)) {
        return false;
      }
      memory = new Memory(before.max(lineage.head()), memory.promised());
    }
    if (lineage.head().era() > before.era()) {
      onNewEra.run();
    }
    return true;
  }

  /// Durably sees an entry, unless the voters may have reopened without hearing of it.
  void note(Position entry, Deadline deadline) {
    synchronized (this) {
      if (entry.era() < Era.of(memory.promised())) {
        throw new Refusal(Reason.UNAVAILABLE, "the catalog is reopening");
      }
      see(entry);
    }
    save(deadline);
  }

  /// Durably promises to take no note of an era before this term's.
  Memory testify(long term, Deadline deadline) {
    synchronized (this) {
      memory = new Memory(memory.seen(), Math.max(term, memory.promised()));
    }
    save(deadline);
    return memory;
  }

  /// Durably gives up what the node has seen, whose loss an operator has accepted.
  void forget() {
    synchronized (this) {
      memory = new Memory(Position.NONE, memory.promised());
    }
    save();
  }

  void save() {
    save(host.scheduler().after(SAVE_TIMEOUT));
  }

  private void save(Deadline deadline) {
    if (!memory.equals(saved)) {
      saving.get(deadline);
    }
  }

  private Memory write() {
    Memory now = memory;
    if (!now.equals(saved)) {
      try {
        files.write(now);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      saved = now;
    }
    return now;
  }
}
