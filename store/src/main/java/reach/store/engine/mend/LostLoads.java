package reach.store.engine.mend;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.write.NewFiles;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.record.Longs;
import reach.store.record.RadixSort;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Writes the runs of an open load again from the change logs.
final class LostLoads {
  private LostLoads() {}

  /// Whether all its batches are in the logs. A load's number is the snapshot that opened it.
  static boolean isLogged(TreeName staged, Index index) {
    return staged.number() >= index.oldest();
  }

  /// Gives the old tree if the logs turn out to have less than that had.
  static Tree fromLogs(TreeName name, Index index, NewFiles created) throws IOException {
    List<Run> runs = loggedRuns(name, index, created);
    Tree old = index.tree(name);
    long logged = runs.stream().mapToLong(Run::records).sum();
    return logged < old.runs().mapToLong(Run::records).sum() ? old : Tree.EMPTY.with(runs);
  }

  /// A run for each flushed generation that has some of the load.
  static List<Run> loggedRuns(TreeName name, Index index, NewFiles created) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (Flushed flushed : index.history()) {
      long[] records = stagedIn(flushed.generation(), name);
      var content =
          new NewFiles.Content(
              name,
              RecordSource.of(records),
              records.length,
              Records.maskOf(records),
              flushed.first() - 1);
      runs.addAll(created.write(content, new long[0], _ -> null));
    }
    return runs;
  }

  /// Whether a store has all that it was given of a load. A flush drops the runs of a closed one.
  static boolean isOpen(long load, Index index) throws IOException {
    Generation active = index.active();
    if (index.loads().contains(load) || active == null) {
      return index.loads().contains(load);
    }
    var open = new AtomicBoolean();
    forEachIn(
        active,
        entry -> {
          if (entry instanceof LogEntry.Staged staged && staged.load() == load) {
            open.set(true);
          } else if (entry.equals(new LogEntry.Closed(load))) {
            open.set(false);
          }
        });
    return open.get();
  }

  static long[] stagedIn(Generation generation, TreeName name) throws IOException {
    var all = new Longs();
    forEachIn(
        generation,
        entry -> {
          if (entry instanceof LogEntry.Staged(long load, int day, long[] records)
              && TreeName.staged(load, day).equals(name)) {
            all.addAll(records, 0, records.length);
          }
        });
    new RadixSort().sortDistinct(all);
    return all.toArray();
  }

  private static void forEachIn(Generation generation, Consumer<LogEntry> action)
      throws IOException {
    var format = new LogFormat();
    generation
        .log()
        .read(
            0,
            (_, content) -> {
              format.read(content).forEach(action);
              return true;
            });
  }
}
