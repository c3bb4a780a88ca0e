package reach.store.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.store.PairBuffer;
import reach.store.record.Longs;
import reach.store.record.Merge;
import reach.store.record.Minors;
import reach.store.record.Probe;
import reach.store.record.RecordIndex;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.run.RunReader;

/// Reads the same part of many lists or rows, and adds up what each place has of them. Places must
/// be added in order of age, newest or oldest first. It is reused, by one thread.
public final class RangeReader {
  private static final int MOST_KEPT_RECORDS = 1 << 19;
  private static final int MOST_IN_A_PIECE = 1 << 19;

  /// Changes are inserted one by one if there are this many pairs for each.
  private static final int FEW_CHANGES = 4;

  private final RecordIndex.Search search = new RecordIndex.Search();
  private final RunReader reader = new RunReader();
  private final Probe starts = new Probe();

  /// The sum of all places but the last that had a record.
  private final Longs sum = new Longs();

  /// That place's records. They are mostly far more than all the others.
  private final Longs last = new Longs();

  private final Longs part = new Longs();
  private final Longs spare = new Longs();
  private @Nullable RangeReader pieceReader;
  private long span;

  /// Begins with some ascending major numbers, and the minor ones from `first` to `through`.
  public void start(int[] majors, int first, int through) {
    sum.size = 0;
    last.size = 0;
    starts.keys.size = 0;
    for (int major : majors) {
      starts.keys.add(Records.of(major, first));
    }
    starts.start();
    span = 2 * (through + 1L - first);
  }

  public void add(RecordIndex index) {
    part.size = 0;
    for (int first = 0; first < starts.keys.size; first += RecordIndex.STAGE) {
      int count = Math.min(RecordIndex.STAGE, starts.keys.size - first);
      System.arraycopy(starts.keys.values, first, search.wanted, 0, count);
      index.search(search, count);
      addRanges(index.records(), count);
    }
    addPart();
  }

  /// Adds what some records have of the ranges that were just searched for.
  private void addRanges(long[] records, int count) {
    for (int next = 0, filled = search.selectFilled(records, count, span); next < filled; next++) {
      int i = search.selected(next);
      long limit = search.wanted[i] + span;
      int start = search.places[i];
      int stop = start + 1;
      while (stop < records.length && records[stop] < limit) {
        stop++;
      }
      part.addAll(records, start, stop);
    }
  }

  /// Whether its buffers are small enough to keep for another reader.
  public boolean isSmall() {
    return Math.max(sum.values.length + spare.values.length, starts.keys.values.length)
            + Math.max(part.values.length, last.values.length)
        <= MOST_KEPT_RECORDS;
  }

  /// Adds runs whose ranges follow each other.
  public void add(List<Run> disjoint) {
    part.size = 0;
    disjoint.forEach(run -> read(run, Integer.MAX_VALUE));
    addPart();
  }

  /// Adds a tree. Until its runs are merged, a list or row that has shrunk may have any number of
  /// records that cancel, which its size does not show. Those are never all in the heap at once.
  public void add(Tree tree) {
    if (starts.keys.size == 0) {
      return;
    }
    List<Partition> touched = touchedIn(tree);
    long removals = 0;
    for (Partition partition : touched) {
      for (Run run : partition.runs()) {
        removals += run.summary().removals();
      }
    }
    if (2 * removals <= MOST_IN_A_PIECE) {
      boolean _ = addRuns(touched, Integer.MAX_VALUE);
      return;
    }
    RangeReader piece = pieceReader == null ? new RangeReader() : pieceReader;
    if (!addInOnePiece(touched, piece)) {
      part.size = 0;
      readInPieces(tree, piece, 0, starts.keys.size, 0, span);
      addPart();
    }
    pieceReader = piece.isSmall() ? piece : null;
  }

  /// Nearly every read fits one piece. That begins with the few changes that are here already,
  /// which spares a copy and a merge of all the pairs.
  private boolean addInOnePiece(List<Partition> touched, RangeReader piece) {
    if (sum().size > MOST_IN_A_PIECE / 2) {
      return false;
    }
    startPiece(piece, 0, starts.keys.size, 0, span);
    piece.sum.addAll(sum.values, 0, sum.size);
    boolean fits = piece.addRuns(touched, MOST_IN_A_PIECE);
    if (fits) {
      sum.exchange(piece.sum);
      last.exchange(piece.last);
    }
    return fits;
  }

  private void startPiece(RangeReader piece, int from, int to, long skip, long width) {
    piece.sum.size = 0;
    piece.last.size = 0;
    piece.starts.keys.size = 0;
    for (int i = from; i < to; i++) {
      piece.starts.keys.add(starts.keys.values[i] + skip);
    }
    piece.starts.start();
    piece.span = width;
  }

  /// Appends a tree's sum of a stretch of some of the ranges, and halves that while it is too much.
  private void readInPieces(Tree tree, RangeReader piece, int from, int to, long skip, long width) {
    startPiece(piece, from, to, skip, width);
    if (piece.addRuns(piece.touchedIn(tree), MOST_IN_A_PIECE)) {
      Longs records = piece.sum();
      part.addAll(records.values, 0, records.size);
    } else if (to - from > 1) {
      int middle = (from + to) >>> 1;
      readInPieces(tree, piece, from, middle, skip, width);
      readInPieces(tree, piece, middle, to, skip, width);
    } else {
      // An even width keeps a pair's addition and its removal together.
      long half = width / 4 * 2;
      readInPieces(tree, piece, from, to, skip, half);
      readInPieces(tree, piece, from, to, skip + half, width - half);
    }
  }

  private List<Partition> touchedIn(Tree tree) {
    long[] keys = starts.keys.values;
    return tree.partitions()
        .subList(
            tree.partitionOf(keys[0]), tree.partitionOf(keys[starts.keys.size - 1] + span - 1) + 1);
  }

  /// Adds runs newest first. It gives up, and says false, once it holds more than `most` records.
  private boolean addRuns(List<Partition> touched, int most) {
    int places = 0;
    for (Partition partition : touched) {
      places = Math.max(places, partition.runs().size());
    }
    // Partitions do not overlap, so their runs at one place read as one.
    for (int place = places - 1; place >= 0; place--) {
      part.size = 0;
      for (Partition partition : touched) {
        if (place < partition.runs().size()) {
          read(partition.runs().get(place), most - sum.size - last.size);
        }
      }
      if (part.size > most - sum.size - last.size) {
        return false;
      }
      addPart();
    }
    return true;
  }

  /// Turns the changes that were added so far into those that undo them.
  public void negate() {
    addLast();
    for (int i = 0; i < sum.size; i++) {
      sum.values[i] ^= Records.REMOVAL;
    }
  }

  /// The changes that were added so far. The list is the caller's until the next [#start].
  public Longs sum() {
    addLast();
    return sum;
  }

  /// The pairs that are present, as additions, once every place is added. The list is the caller's
  /// until the next [#start].
  public Longs present() {
    addLast();
    if ((Records.maskOf(sum.values, sum.size) & Records.REMOVAL) != 0) {
      throw Merge.badSum();
    }
    return sum;
  }

  /// The same as minor numbers, which it appends to a buffer.
  ///
  /// @param places one in the buffer for each major number
  public void present(PairBuffer out, int[] places) {
    if (sum.size > last.size / FEW_CHANGES) {
      addLast();
      sum.exchange(last);
    }
    out.reserve(last.size + sum.size);
    int offset = out.size;
    Minors.write(last, sum, out.values, offset);
    for (int i = 0, pairs = 0, changes = 0; i < starts.keys.size; i++) {
      long limit = starts.keys.values[i] + span - 1;
      limit += limit == Records.END ? 0 : 1;
      pairs = Records.gallop(last.values, pairs, last.size, limit);
      for (; changes < sum.size && sum.values[changes] < limit; changes++) {
        offset += Records.sign(sum.values[changes]);
      }
      out.finish(places[i], offset + pairs);
    }
  }

  private void read(Run run, int most) {
    long[] keys = starts.keys.values;
    int from = Records.search(keys, 0, starts.keys.size, firstReaching(run.first()));
    int to = Records.search(keys, from, starts.keys.size, run.last() + 1);
    if (from < to) {
      starts.select(null, from, to);
      reader.read(run, starts, span, part, most);
    }
  }

  /// The lowest start of a range that ends after a record.
  private long firstReaching(long record) {
    return Math.max(0, record - span + 1);
  }

  private void addPart() {
    if (part.size > 0) {
      addLast();
      last.exchange(part);
    }
  }

  private void addLast() {
    if (sum.size == 0) {
      sum.exchange(last);
    } else if (last.size > 0) {
      spare.size = 0;
      spare.reserve(sum.size + last.size);
      spare.size =
          Merge.SUM.merge(sum.values, 0, sum.size, last.values, 0, last.size, spare.values, 0);
      sum.exchange(spare);
    }
    last.size = 0;
  }
}
