package reach.store.engine;

import static reach.base.Checks.invariant;

import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.store.file.StoreFile;
import reach.store.log.LogEntry;
import reach.store.log.LogFile;
import reach.store.run.PageCache;
import reach.store.table.Tables;

/// Makes each new [Memory]. A snapshot is published whole, or not at all.
final class Applier {
  /// The buffers of a snapshot that was logged in more bytes than this are not kept.
  private static final int LARGE_BYTES = 1 << 20;

  /// The tables are saved when the log since has this many times their bytes. That bounds both the
  /// time of a restart and the tables' share of the writes.
  private static final int LOG_TO_TABLES = 2;

  /// Small snapshots start their disk reads together, up to this many bytes of them.
  private static final int PREFETCH_BYTES = 1 << 15;

  private final Folder folder;
  private final Views views;
  private final Tables tables;

  /// Fair, so that a freeze need not wait for a long series of snapshots.
  private final ReentrantLock lock = new ReentrantLock(true);

  private Workspace work;

  /// A snapshot failed halfway, so the tables are ahead of everything else.
  private boolean broken;

  Applier(Folder folder, Views views, Tables tables) {
    this.folder = folder;
    this.views = views;
    this.tables = tables;
    work = new Workspace(tables);
  }

  void apply(List<byte[]> slices) {
    for (int from = 0, to = 0; from < slices.size(); from = to) {
      for (long bytes = 0; to < slices.size() && bytes < PREFETCH_BYTES; to++) {
        bytes += slices.get(to).length;
      }
      List<List<Change>> snapshots =
          slices.subList(from, to).stream().map(SliceFormat::read).toList();
      if (snapshots.size() > 1 && PageCache.isOutgrown()) {
        try (View view = views.open()) {
          // The last may be large, and then has reads enough of its own.
          Prefetch.lookUpsOf(snapshots.subList(0, snapshots.size() - 1), view, tables, work);
        }
      }
      for (List<Change> changes : snapshots) {
        advance(views.memory().snapshot() + 1, false, draft -> changes.forEach(draft::apply));
      }
    }
  }

  void importPairs(long snapshot, Change.Pairs pairs) {
    Totals totals = views.memory().totals();
    invariant(
        totals.snapshot() == totals.imported() && snapshot >= totals.snapshot(),
        "pairs were imported into a store that is in use");
    advance(snapshot, true, draft -> draft.offer(pairs, true));
  }

  private void advance(long snapshot, boolean imported, Consumer<Draft> changes) {
    lock.lock();
    try (View view = views.open()) {
      if (broken) {
        throw new Refusal(Reason.DAMAGED, folder.identity() + " failed to apply a snapshot");
      }
      broken = true;
      var draft = new Draft(view, tables, work, folder.limits());
      changes.accept(draft);
      List<LogEntry> entries = draft.finish();
      Memory before = isHuge(entries) ? view.memory().freeze(false) : view.memory();
      Memory next = entries.isEmpty() ? before.at(snapshot) : logged(before, snapshot, entries);
      if (imported) {
        next = next.with(next.totals().importedAt(snapshot), Recent.since(snapshot), next.update());
      }
      Memtable active = next.active();
      boolean full = active != null && active.isFull(folder.limits());
      views.publish(full ? next.freeze(tablesAreDue(view.index(), next)) : next);
      broken = false;
    } finally {
      lock.unlock();
    }
  }

  /// Such a snapshot gets a generation of its own. Readers of earlier snapshots then undo it from
  /// that generation's runs, where each would otherwise decode all of it from the log.
  private boolean isHuge(List<LogEntry> entries) {
    long records = 0;
    for (LogEntry entry : entries) {
      records += entry instanceof LogEntry.Changed changed ? changed.lists().length : 0;
    }
    return folder.limits().isHuge(records);
  }

  private Memory logged(Memory before, long snapshot, List<LogEntry> entries) {
    Memtable active = before.active();
    LogFile log =
        active == null
            ? new LogFile(folder.newFile(StoreFile.Kind.LOG), 0)
            : active.generation().log();
    byte[] content = work.log().write(snapshot, entries);
    if (content.length > LARGE_BYTES) {
      work = new Workspace(tables);
    }
    var generation =
        new Generation(
            before.frozenThrough() + 1,
            log,
            log.append(snapshot, content),
            active == null ? snapshot : active.generation().first(),
            snapshot);
    return before.with(generation, entries, tables.newest(), folder.limits());
  }

  private boolean tablesAreDue(Index index, Memory memory) {
    long bytes = 0;
    for (Flushed flushed : index.history()) {
      Generation generation = flushed.generation();
      bytes += generation.number() > index.tablesGeneration() ? generation.logBytes() : 0;
    }
    for (Memtable memtable : memory.memtables()) {
      bytes += memtable.generation().logBytes();
    }
    return memory.tablesDue() == null
        && bytes >= Math.max(folder.limits().minLogBytes(), LOG_TO_TABLES * index.tablesBytes());
  }

  /// Ends the active generation, so that the next flush writes it as runs and saves the tables.
  void endGeneration() {
    lock.lock();
    try {
      views.publish(views.memory().freeze(true));
    } finally {
      lock.unlock();
    }
  }
}
