package reach.store.tree;

import java.util.ArrayList;
import java.util.List;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.run.Run;
import reach.store.run.RunScan;

/// A tree's records from `first` up to the next partition's.
///
/// @param runs oldest first
public record Partition(long first, List<Run> runs) {
  /// The records in each run.
  public long[] sizes() {
    return runs.stream().mapToLong(Run::records).toArray();
  }

  public long records() {
    return runs.stream().mapToLong(Run::records).sum();
  }

  /// Every bit that one of its records has.
  public long mask() {
    return runs.stream().mapToLong(run -> run.summary().mask()).reduce(0, (a, b) -> a | b);
  }

  /// The runs from one on.
  public Partition from(int run) {
    return new Partition(first, runs.subList(run, runs.size()));
  }

  /// The additions less the removals.
  public long pairs() {
    return runs.stream().mapToLong(run -> run.records() - 2 * run.summary().removals()).sum();
  }

  public long bytes() {
    return runs.stream().mapToLong(run -> run.summary().bytes()).sum();
  }

  /// The least of its runs' [Run.Summary#cleanThrough].
  public long cleanThrough() {
    return runs.stream()
        .mapToLong(run -> run.summary().cleanThrough())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public RecordSource merged(Merge merge) {
    return merge.of(runs.stream().<RecordSource>map(RunScan::new).toList(), sizes());
  }

  /// One partition in place of this one and the next. They share no pair, so their runs may be
  /// interleaved, and the larger go first.
  Partition join(Partition next) {
    List<Run> joined = new ArrayList<>();
    for (int i = 0, j = 0; i + j < runs.size() + next.runs.size(); ) {
      boolean own =
          j == next.runs.size()
              || (i < runs.size() && runs.get(i).records() >= next.runs.get(j).records());
      joined.add(own ? runs.get(i++) : next.runs.get(j++));
    }
    return new Partition(first, List.copyOf(joined));
  }
}
