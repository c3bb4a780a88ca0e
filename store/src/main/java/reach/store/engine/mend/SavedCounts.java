package reach.store.engine.mend;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import reach.sketch.Household;
import reach.store.HouseholdNumbers;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.DamagedScan;
import reach.store.run.Run;
import reach.store.table.SizeTable;
import reach.store.table.Tables;
import reach.store.tree.Holes;
import reach.store.tree.Remains;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// What a store's runs and logs tell of its saved tables. Damaged runs make it wrong.
final class SavedCounts {
  private final IntArrayList[] degrees = new IntArrayList[HouseholdNumbers.BUCKETS];
  private final SizeTable sizes = new Tables(0, 0).sizes();
  private final LongOpenHashSet numberedLater = new LongOpenHashSet();
  private final RoaringBitmap used = new RoaringBitmap();

  SavedCounts(Index index, Predicate<Run> isDamaged) throws IOException {
    Arrays.setAll(degrees, _ -> new IntArrayList());
    boolean byList = index.tree(TreeName.LISTS).runs().noneMatch(isDamaged);
    RecordSource pairs =
        Remains.of(index.tree(byList ? TreeName.LISTS : TreeName.ROWS), isDamaged).pairs();
    for (; pairs.has(1); pairs.at++) {
      long pair = pairs.records[pairs.at];
      count(byList ? pair : Records.swap(pair), 1);
    }
    for (TreeName load : index.trees().keySet()) {
      if (load.isStaged()) {
        noteNumbersIn(index.tree(load));
      }
    }
    // The removals are undone first, since a size cannot be negative even for a while.
    undoLater(index, -1);
    undoLater(index, 1);
    var format = new LogFormat();
    for (Generation kept : index.generations()) {
      LeftTables.forEachFrame(
          kept.log().file(),
          kept.logBytes(),
          frame -> {
            if (frame.isSound()) {
              format.read(frame.content()).forEach(this::noteUse);
            }
          });
    }
  }

  /// Takes back the changes of one sign that the runs have, and the saved tables do not.
  private void undoLater(Index index, int sign) throws IOException {
    var format = new LogFormat();
    for (Generation later : index.afterTables()) {
      later
          .log()
          .read(
              0,
              (snapshot, content) -> {
                Arrays.stream(LogFormat.outlineOf(content).numbered().positions())
                    .forEach(numberedLater::add);
                if (later.number() <= index.flushedGeneration()) {
                  Arrays.stream(Delta.of(snapshot, format.read(content)).lists())
                      .filter(change -> Records.sign(change) == sign)
                      .forEach(change -> count(change, -sign));
                }
                return true;
              });
    }
  }

  private void noteUse(LogEntry entry) {
    if (entry instanceof LogEntry.Erased(int[] numbers)) {
      used.add(numbers);
    } else if (entry instanceof LogEntry.Changed changed) {
      for (long pair : changed.lists()) {
        // A pinned snapshot may have sizes in a page that is empty now.
        sizes.add(Records.major(pair), 0);
        used.add(Records.minor(pair));
      }
    }
  }

  /// The numbers that a live or staged pair, or a kept change, names.
  RoaringBitmap used() {
    return used;
  }

  private void noteNumbersIn(Tree load) throws IOException {
    var holes = new Holes();
    for (Run run : LostDays.mapped(load, holes).runs().toList()) {
      for (var staged = new DamagedScan(run, 0, Records.END, holes); staged.has(1); staged.at++) {
        long record = staged.records[staged.at];
        addDegree(Records.minor(record), 0);
        // A removal only declares its segment.
        if (Records.sign(record) > 0) {
          used.add(Records.minor(record));
        }
      }
    }
  }

  private void count(long pair, int change) {
    // Damaged runs may lack the pair.
    sizes.add(Records.major(pair), change > 0 || sizes.of(Records.major(pair)) > 0 ? change : 0);
    used.add(Records.minor(pair));
    addDegree(Records.minor(pair), change);
  }

  private void addDegree(int number, int change) {
    IntArrayList bucket = degrees[HouseholdNumbers.bucket(number)];
    int ordinal = HouseholdNumbers.ordinal(number);
    while (bucket.size() <= ordinal) {
      bucket.add(0);
    }
    bucket.elements()[ordinal] += change;
  }

  /// Through the last that has a live or a staged pair.
  int numbersSeenIn(int bucket) {
    return degrees[bucket].size();
  }

  int degree(int number) {
    IntArrayList bucket = degrees[HouseholdNumbers.bucket(number)];
    int ordinal = HouseholdNumbers.ordinal(number);
    return ordinal < bucket.size() ? bucket.getInt(ordinal) : 0;
  }

  boolean hasPairsIn(int bucket) {
    return degrees[bucket].intStream().anyMatch(degree -> degree > 0);
  }

  SizeTable sizes() {
    return sizes;
  }

  boolean isNumberedLater(Household household) {
    return numberedLater.contains(household.position());
  }
}
