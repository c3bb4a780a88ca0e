package reach.store.tree;

import static reach.store.tree.Holes.pairOf;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.DamagedScan;
import reach.store.run.Run;

/// What is certain of a tree with damaged runs. A lost block may have had removals, so no other
/// run's record in its range counts either.
public final class Remains {
  /// The pairs from one to another, both as additions.
  public record Span(long first, long last) {
    private static final Span ALL = new Span(0, pairOf(Records.END));

    private boolean has(long record) {
      return record >= first && pairOf(record) <= last;
    }
  }

  private final Tree tree;
  private final Span span;
  private final Holes holes = new Holes();

  private Remains(Tree tree, Span span) {
    this.tree = tree;
    this.span = span;
  }

  /// Maps the tree's runs, and reads those that are damaged.
  public static Remains of(Tree tree, Predicate<Run> isDamaged) throws IOException {
    return of(tree, Span.ALL, isDamaged);
  }

  /// The same for just some pairs of a tree, of which any run may be damaged.
  public static Remains within(Tree tree, Span span) throws IOException {
    return of(tree, span, _ -> true);
  }

  private static Remains of(Tree tree, Span span, Predicate<Run> isDamaged) throws IOException {
    var remains = new Remains(tree, span);
    for (Partition partition : tree.partitions()) {
      for (Run run : partition.runs()) {
        if (!run.isOpened()) {
          remains.holes.add(partition.first(), run.last() + 1);
          continue;
        }
        run.map();
        if (isDamaged.test(run)) {
          for (var scan = remains.scan(run, remains.holes); scan.has(1); ) {
            scan.at = scan.end;
          }
        }
      }
    }
    return remains;
  }

  /// Whether a record's pair is in a range that is lost.
  public boolean lacks(long record) {
    return holes.covers(record);
  }

  /// From the first to the last of some pairs that are in a range that is lost.
  public Optional<Span> lostIn(Span some) {
    return holes.within(some);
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
          if (!holes.covers(from, to - 1)) {
            throw run.file().damaged("has new damage");
          }
        };
    return scan(run, known).filtered(record -> span.has(record) && !lacks(record));
  }

  private DamagedScan scan(Run run, DamagedScan.Losses losses) {
    return new DamagedScan(run, span.first, span.last | Records.REMOVAL, losses);
  }
}
