package reach.store.tree;

import static reach.base.Checks.invariant;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reach.store.record.Merge;
import reach.store.record.Probe;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.DirectSearch;
import reach.store.run.PageCache;
import reach.store.run.Run;
import reach.store.run.RunReader;

/// The runs of one sorted set of pairs, in partitions that cover every record between them.
public record Tree(List<Partition> partitions) {
  public static final Tree EMPTY = new Tree(List.of(new Partition(0, List.of())));

  public Tree {
    partitions = List.copyOf(partitions);
    invariant(partitions.getFirst().first() == 0, "a tree's partitions leave a gap");
    for (int p = 0; p < partitions.size(); p++) {
      long end = p + 1 < partitions.size() ? partitions.get(p + 1).first() : Records.END;
      for (Run run : partitions.get(p).runs()) {
        invariant(
            run.first() >= partitions.get(p).first() && run.last() < end,
            "a run reaches outside its partition");
      }
    }
  }

  public Stream<Run> runs() {
    return partitions.stream().flatMap(partition -> partition.runs().stream());
  }

  /// The additions less the removals.
  public long pairs() {
    return partitions.stream().mapToLong(Partition::pairs).sum();
  }

  public int partitionOf(long record) {
    int p = 0;
    for (int length = partitions.size(); length > 1; length -= length >>> 1) {
      p += partitions.get(p + (length >>> 1)).first() <= record ? length >>> 1 : 0;
    }
    return p;
  }

  /// As [Run#recordsOf], for a list that is all in one partition.
  public long recordsOf(int segment) {
    Partition partition = partitions.get(partitionOf(Records.of(segment, 0)));
    return partition.runs().stream().mapToLong(run -> run.recordsOf(segment)).sum();
  }

  public long endOf(int partition) {
    return partition + 1 < partitions.size() ? partitions.get(partition + 1).first() : Records.END;
  }

  /// Offers the probe every record of its pairs. Only for the thread that applies.
  public void search(Probe probe, RunReader reader) {
    try (DirectSearch direct = DirectSearch.begin(probe, reader).orElse(null)) {
      if (direct != null) {
        select(probe, (run, _) -> direct.add(run));
        direct.finish();
        return;
      }
    }
    if (PageCache.isOutgrown()) {
      prefetch(probe);
    }
    select(probe, reader::search);
  }

  /// Starts the disk reads of a [#search], in all the runs together.
  public void prefetch(Probe probe) {
    select(probe, RunReader::prefetch);
  }

  /// Visits each run that may have some of the probe's pairs, with those selected.
  private void select(Probe probe, BiConsumer<Run, Probe> visitor) {
    long[] keys = probe.keys.values;
    for (int from = 0, to; from < probe.keys.size; from = to) {
      int p = partitionOf(keys[from]);
      to = Records.gallop(keys, from, probe.keys.size, endOf(p));
      for (Run run : partitions.get(p).runs()) {
        probe.select(
            run.filter(),
            Records.search(keys, from, to, run.first()),
            Records.search(keys, from, to, (run.last() | Records.REMOVAL) + 1));
        if (probe.count() > 0) {
          visitor.accept(run, probe);
        }
      }
    }
  }

  public RecordSource merged(Merge merge) {
    return RecordSource.concatenate(partitions.stream().map(each -> each.merged(merge)).iterator());
  }

  /// With newer runs, each of which lies within one partition.
  public Tree with(List<Run> newer) {
    List<Partition> changed = new ArrayList<>(partitions);
    for (Run run : newer) {
      int p = partitionOf(run.first());
      Partition old = changed.get(p);
      changed.set(
          p,
          new Partition(old.first(), Stream.concat(old.runs().stream(), Stream.of(run)).toList()));
    }
    return new Tree(changed);
  }

  /// With neighbouring runs replaced by the result of their merge.
  ///
  /// @param cuts where the partition is split. No run that stays may cross one.
  public Tree replace(List<Run> inputs, List<Run> outputs, long[] cuts) {
    int p = partitionOf(inputs.getFirst().first());
    List<Run> runs = new ArrayList<>(partitions.get(p).runs());
    int at = Collections.indexOfSubList(runs, inputs);
    invariant(at >= 0, "a merge's runs are no longer neighbours");
    runs.subList(at, at + inputs.size()).clear();
    runs.addAll(at, outputs);
    List<Partition> emptied = new ArrayList<>(partitions);
    emptied.set(p, new Partition(partitions.get(p).first(), List.of()));
    emptied.addAll(
        p + 1, Arrays.stream(cuts).mapToObj(cut -> new Partition(cut, List.of())).toList());
    return new Tree(emptied).with(runs);
  }

  /// With small neighbours joined, or this tree itself if there are none.
  ///
  /// @param idle whether a partition is free of merges
  public Tree joined(MergePolicy policy, Predicate<Partition> idle) {
    List<Partition> joined = new ArrayList<>();
    for (Partition next : partitions) {
      boolean joins =
          !joined.isEmpty()
              && policy.joins(joined.getLast().sizes(), next.sizes())
              && idle.test(joined.getLast())
              && idle.test(next);
      joined.add(joins ? joined.removeLast().join(next) : next);
    }
    return joined.size() == partitions.size() ? this : new Tree(joined);
  }
}
