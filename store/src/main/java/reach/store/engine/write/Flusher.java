package reach.store.engine.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reach.store.details.DetailStore;
import reach.store.engine.read.History;
import reach.store.engine.read.ViewReader;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.Memory;
import reach.store.engine.state.Memtable;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.file.StoreFile;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.table.Tables;
import reach.store.table.TablesFormat;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Makes what has been applied durable. Usually that is one sync of the change log and a new index.
/// Frozen memtables are also written as runs, and the tables are saved when they are due.
///
/// @param forgone the loads whose pairs need not be kept
public record Flusher(
    Folder folder,
    Views views,
    Tables tables,
    Committer committer,
    Claims claims,
    Filters filters,
    DetailStore details,
    Set<Long> forgone) {

  /// Fails if it would take the [Headroom].
  public void flush() throws IOException {
    flush(/* leavesHeadroom= */ true);
  }

  /// A flush after which files can be deleted, and which may therefore fill the disk.
  public void flushToFreeRoom() throws IOException {
    flush(/* leavesHeadroom= */ false);
  }

  private void flush(boolean leavesHeadroom) throws IOException {
    boolean _ = committer.exclusively(view -> writeOut(view, leavesHeadroom));
    details.dropFlushed();
    filters.trim();
  }

  /// Whether no more should be applied before a flush.
  public boolean isOverdue() {
    return views.memory().isFull() || details.unflushedBytes() >= 2 * folder.limits().detailBytes();
  }

  /// Deletes the runs of forgone loads, which takes no room, and says whether there were any.
  public boolean dropForgoneLoads() throws IOException {
    if (Collections.disjoint(forgone, views.index().loads())) {
      return false;
    }
    try (var none = new NewFiles(folder, views::isClosed)) {
      return committer.exclusively(
          view -> {
            SortedMap<TreeName, Tree> trees = new TreeMap<>(view.index().trees());
            forgone.forEach(load -> TreeName.stagedUnder(load, trees).clear());
            committer.commit(view.index().with(trees), none);
            return true;
          });
    }
  }

  private boolean writeOut(View view, boolean leavesHeadroom) throws IOException {
    Index old = view.index();
    Memory memory = view.memory();
    if (memory.totals().equals(old.totals())
        && memory.frozen().isEmpty()
        && memory.tablesDue() == null) {
      return false;
    }
    if (leavesHeadroom) {
      // What is appended to a log stays there, even if the flush then fails.
      long unwritten =
          memory.memtables().stream().mapToLong(each -> each.generation().log().unsynced()).sum();
      committer.headroom().require(unwritten + old.tablesBytes());
    }
    for (Memtable memtable : memory.memtables()) {
      memtable.generation().log().sync(folder.disk(), memtable.generation().logBytes());
    }
    try (var created = new NewFiles(folder, views::isClosed)) {
      SortedMap<TreeName, Tree> trees = new TreeMap<>(old.trees());
      trees.keySet().removeIf(name -> name.isStaged() && !memory.loads().contains(name.number()));
      List<Flushed> history = new ArrayList<>(old.history());
      for (Memtable memtable : memory.frozen()) {
        history.add(
            new Flushed(
                memtable.generation(),
                memtable.deltas().stream().mapToLong(Delta::gained).sum(),
                write(memtable, TreeName.LISTS, trees, created),
                write(memtable, TreeName.ROWS, trees, created)));
        for (TreeName staged : memtable.staged().keySet()) {
          if (memory.loads().contains(staged.number()) && !forgone.contains(staged.number())) {
            var _ = write(memtable, staged, trees, created);
          }
        }
        if (!memtable.days().isEmpty()) {
          TreeName name = TreeName.recentDays(memtable.generation().last());
          List<Run> runs = created.writeDays(memtable.days(), memtable.generation().first() - 1);
          trees.put(name, trees.getOrDefault(name, Tree.EMPTY).with(runs));
        }
      }
      Memtable active = memory.active();
      var next =
          new Index(
              memory.totals(),
              old.trimmed(),
              old.cleanThrough(),
              memory.frozenThrough(),
              saveTables(old, memory.tablesDue(), created),
              history,
              active == null ? null : active.generation(),
              claims.joined(trees, folder.limits()),
              details.flush(
                  memory.snapshot(),
                  folder.disk(),
                  folder.path(),
                  () -> created.create(StoreFile.Kind.DETAILS)));
      if (leavesHeadroom) {
        committer.headroom().require(0);
      }
      committer.commit(next, created);
    }
    return true;
  }

  /// Gives each partition that changed one new run, and returns those.
  private List<Run> write(
      Memtable memtable, TreeName name, SortedMap<TreeName, Tree> trees, NewFiles created)
      throws IOException {
    Tree tree = trees.getOrDefault(name, Tree.EMPTY);
    long records = 0;
    long mask = 0;
    for (long[] array : memtable.arraysOf(name)) {
      records += array.length;
      mask |= Records.maskOf(array);
    }
    long cleanThrough = memtable.generation().first() - 1;
    List<Run> runs =
        created.write(
            new NewFiles.Content(name, memtable.merged(name), records, mask, cleanThrough),
            claims.cutsOf(name, tree),
            filters.wanted(name, List.of()));
    trees.put(name, tree.with(runs));
    return runs;
  }

  private Index.@Nullable SavedTables saveTables(Index old, @Nullable Memory due, NewFiles created)
      throws IOException {
    if (due == null) {
      return old.tables();
    }
    // The reader needs only the tables, so it is given no runs.
    var view = new View(Index.EMPTY, due, () -> {});
    try (var reader = new ViewReader(view, new History(view, views), tables, due.snapshot())) {
      StoreFile file = created.create(StoreFile.Kind.TABLES);
      long bytes =
          TablesFormat.write(
              folder.disk(), file, tables, reader, due.update(), due.totals().erased());
      return new Index.SavedTables(file, bytes, due.frozenThrough());
    }
  }
}
