package reach.store.engine.state;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.run.Run;

/// A store's present [View]. Applying replaces its memory, and a commit replaces its index. The
/// lock is held only to exchange references.
public final class Views {
  /// Keeps an index's runs mapped while it is the present one, or is in an open view.
  private static final class Hold {
    final Index index;
    final List<Run> runs;
    final AtomicInteger users = new AtomicInteger(1);

    Hold(Index index) {
      this.index = index;
      runs = index.runs();
      runs.forEach(Run::retain);
    }

    void release() {
      if (users.decrementAndGet() == 0) {
        runs.forEach(Run::release);
      }
    }
  }

  /// How many readers each snapshot has.
  private final NavigableMap<Long, Integer> readers = new TreeMap<>();

  private volatile Hold hold;
  private volatile Memory memory;
  private volatile boolean closed;

  public Views(Index index, Memory memory) {
    this.hold = new Hold(index);
    this.memory = memory;
  }

  public synchronized View open() {
    if (closed) {
      throw new Refusal(Reason.UNAVAILABLE, "the store is closed");
    }
    hold.users.incrementAndGet();
    return new View(hold.index, memory, hold::release);
  }

  /// A view for a reader, which may need every change after its snapshot until it is closed.
  public synchronized View openFor(long snapshot) {
    View view = open();
    readers.merge(snapshot, 1, Integer::sum);
    return new View(
        view.index(),
        view.memory(),
        () -> {
          leave(snapshot);
          view.close();
        });
  }

  public synchronized View openForNewest() {
    return openFor(memory.snapshot());
  }

  private synchronized void leave(long snapshot) {
    readers.computeIfPresent(snapshot, (_, count) -> count == 1 ? null : count - 1);
  }

  /// The oldest snapshot that is being read, if that is before this one.
  public synchronized long oldestRead(long atMost) {
    return readers.isEmpty() ? atMost : Math.min(atMost, readers.firstKey());
  }

  /// For its figures only, since its runs may be unmapped at any time.
  public Index index() {
    return hold.index;
  }

  public Memory memory() {
    return memory;
  }

  public synchronized void publish(Memory next) {
    memory = next.without(hold.index);
  }

  public void install(Index next) {
    Hold added = new Hold(next);
    Hold dropped = added;
    synchronized (this) {
      if (!closed) {
        dropped = hold;
        hold = added;
        memory = memory.without(next);
      }
    }
    dropped.release();
  }

  public boolean isClosed() {
    return closed;
  }

  /// Says whether it was open.
  public boolean close() {
    synchronized (this) {
      if (closed) {
        return false;
      }
      closed = true;
    }
    hold.release();
    return true;
  }
}
