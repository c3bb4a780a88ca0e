package reach.store.tree;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.DamagedScan;
import reach.store.run.Run;

/// What is certain of a tree with damaged runs. A lost block may have had removals, so no other
/// run's record in its range counts either.
public final class Remains {
  private final Tree tree;

  /// The first and last pair of each range that is lost, as additions. None overlap.
  private final TreeMap<Long, Long> holes = new TreeMap<>();

  private Remains(Tree tree) {
    this.tree = tree;
  }

  /// Maps the tree's runs, and reads those that are damaged.
  public static Remains of(Tree tree, Predicate<Run> isDamaged) throws IOException {
    var remains = new Remains(tree);
    for (Partition partition : tree.partitions()) {
      for (Run run : partition.runs()) {
        if (!run.isOpened()) {
          remains.addHole(partition.first(), run.last() + 1);
          continue;
        }
        run.map();
        if (isDamaged.test(run)) {
          for (var scan = new DamagedScan(run, remains::addHole); scan.has(1); ) {
            scan.at = scan.end;
          }
        }
      }
    }
    return remains;
  }

  /// Whether a record's pair is in a range that is lost.
  public boolean lacks(long record) {
    Map.Entry<Long, Long> hole = holes.floorEntry(record);
    return hole != null && pairOf(record) <= hole.getValue();
  }

  /// The pairs of the whole tree that are certain, ascending.
  public RecordSource pairs() {
    return RecordSource.concatenate(tree.partitions().stream().map(this::pairsIn).iterator());
  }

  public RecordSource pairsIn(Partition partition) {
    List<Run> runs = partition.runs().stream().filter(Run::isOpened).toList();
    return Merge.SUM.of(
        runs.stream().map(this::certainIn).toList(),
        runs.stream().mapToLong(Run::records).toArray());
  }

  private RecordSource certainIn(Run run) {
    DamagedScan.Losses known =
        (from, to) -> {
          Map.Entry<Long, Long> hole = holes.floorEntry(from);
          if (hole == null || hole.getValue() < pairOf(to - 1)) {
            throw run.file().damaged("has new damage");
          }
        };
    return new DamagedScan(run, known).filtered(record -> !lacks(record));
  }

  private void addHole(long from, long to) {
    long first = pairOf(from);
    long last = pairOf(to - 1);
    for (var met = holes.floorEntry(last);
        met != null && met.getValue() >= first;
        met = holes.floorEntry(last)) {
      first = Math.min(first, met.getKey());
      last = Math.max(last, met.getValue());
      holes.remove(met.getKey());
    }
    holes.put(first, last);
  }

  private static long pairOf(long record) {
    return record & ~Records.REMOVAL;
  }
}
