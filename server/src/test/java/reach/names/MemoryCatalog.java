package reach.names;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Catalog;

/// A catalog of one voter, in memory.
public final class MemoryCatalog implements Catalog {
  private static final int ENTRIES_PER_READ = 4;

  private final UnaryOperator<byte[]> machine;
  private final List<byte[]> entries = new ArrayList<>();
  private boolean down;
  private int unseen;
  private int entriesRead;
  private int visible = Integer.MAX_VALUE;

  public MemoryCatalog() {
    this(UnaryOperator.identity());
  }

  public MemoryCatalog(UnaryOperator<byte[]> machine) {
    this.machine = machine;
  }

  public synchronized void setDown(boolean down) {
    this.down = down;
  }

  /// Makes reads lag, as a follower's do.
  synchronized void showOnly(int entries) {
    visible = entries;
  }

  /// Appends an entry that reads show only after the log's length is asked for, or it grows again.
  public synchronized void appendUnseen(byte[] entry) {
    entries.add(entry);
    unseen = 1;
  }

  /// The names in the log, repeats included.
  public synchronized int namesLogged() {
    return entries.stream().mapToInt(entry -> NameEntry.decode(entry).size()).sum();
  }

  synchronized long bytesLogged() {
    return entries.stream().mapToLong(entry -> entry.length).sum();
  }

  @Override
  public synchronized byte[] submit(byte[] command, Deadline deadline) {
    checkUp();
    return machine.apply(command);
  }

  @Override
  public synchronized long appendNames(byte[] entry, Deadline deadline) {
    checkUp();
    if (entry.length > MAX_NAME_ENTRY_BYTES) {
      throw new Refusal(Reason.TOO_LARGE, "the entry is too large");
    }
    entries.add(entry);
    unseen = 0;
    return entries.size();
  }

  @Override
  public synchronized List<byte[]> readNames(long from, Deadline deadline) {
    checkUp();
    List<byte[]> page =
        entries.stream()
            .limit(Math.min(visible, entries.size() - unseen))
            .skip(from)
            .limit(ENTRIES_PER_READ)
            .toList();
    entriesRead += page.size();
    return page;
  }

  synchronized int entriesRead() {
    return entriesRead;
  }

  @Override
  public synchronized long nameLogLength(Deadline deadline) {
    checkUp();
    unseen = 0;
    return entries.size();
  }

  private void checkUp() {
    if (down) {
      throw new Refusal(Reason.UNAVAILABLE, "the catalog has no leader");
    }
  }
}
