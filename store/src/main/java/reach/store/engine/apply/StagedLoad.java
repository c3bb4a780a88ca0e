package reach.store.engine.apply;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import reach.change.Days;
import reach.store.days.DayRecords;
import reach.store.days.DaySource;
import reach.store.engine.state.Memory;
import reach.store.engine.state.Memtable;
import reach.store.log.LogEntry;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// All that a store has of one open load: a set of staged lists for each day that its batches
/// named, and one for those that named none. They can be read any number of times.
final class StagedLoad {
  private record Part(int day, long records, Supplier<RecordSource> lists) {}

  private final List<Part> parts = new ArrayList<>();

  /// @param runs the load's trees, in runs that can be read
  /// @param entries those of the snapshot that is being applied
  StagedLoad(long load, Map<TreeName, Tree> runs, Memory memory, List<LogEntry> entries) {
    if (memory.loads().contains(load)) {
      runs.forEach(
          (name, tree) -> {
            long records = tree.runs().mapToLong(Run::records).sum();
            parts.add(new Part(name.day(), records, () -> tree.merged(Merge.UNION)));
          });
      for (Memtable memtable : memory.memtables()) {
        TreeName.stagedUnder(load, memtable.staged())
            .forEach((name, arrays) -> arrays.forEach(array -> add(name.day(), array)));
      }
    }
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Staged staged && staged.load() == load) {
        add(staged.day(), staged.records());
      }
    }
  }

  private void add(int day, long[] records) {
    parts.add(new Part(day, records.length, () -> RecordSource.of(records)));
  }

  /// Its pairs and declarations, whatever their days.
  RecordSource lists() {
    return Merge.UNION.of(parts.stream().map(part -> part.lists.get()).toList(), sizes());
  }

  /// Its pairs, less those that it has only for days before their segment's first.
  RecordSource lasting(IntUnaryOperator firstDayOf) {
    List<RecordSource> sources = new ArrayList<>();
    for (Part part : parts) {
      LongPredicate lasts =
          record ->
              part.day == Days.NONE || part.day >= firstDayOf.applyAsInt(Records.major(record));
      sources.add(
          part.lists.get().filtered(record -> Records.sign(record) > 0 && lasts.test(record)));
    }
    return Merge.UNION.of(sources, sizes());
  }

  /// Raises each wanted pair's day to the greatest that the load has for it.
  ///
  /// @param commitDay stands for the batches that named none
  DaySource days(int commitDay, LongPredicate wanted) {
    List<DaySource> sources = new ArrayList<>();
    for (Part part : parts) {
      RecordSource pairs =
          part.lists.get().filtered(record -> Records.sign(record) > 0 && wanted.test(record));
      int day = part.day == Days.NONE ? commitDay : part.day;
      sources.add(DaySource.of(pairs, DayRecords.raiseTo(day)));
    }
    return DaySource.inTurn(sources, sizes());
  }

  private long[] sizes() {
    return parts.stream().mapToLong(Part::records).toArray();
  }
}
