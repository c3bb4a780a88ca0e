package reach.store.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.HouseholdNumbers;
import reach.store.PairKeys;
import reach.store.Scrub;
import reach.store.SnapshotReader;
import reach.store.engine.read.History;
import reach.store.engine.read.ViewReader;
import reach.store.engine.state.FileCheck;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.table.SizeTable;
import reach.store.table.Tables;
import reach.store.tree.TreeName;
import reach.wire.Checksum;

/// Checks the files that a store had at the start, and then its counts, each batch at the snapshot
/// that is newest by then.
final class Verifier implements Scrub {
  private static final int BATCH_PAIRS = 1 << 18;

  /// Consecutive lists or rows.
  private record Range(boolean lists, int first, int count) {}

  private final Folder folder;
  private final Views views;
  private final Tables tables;
  private final Deque<FileCheck> files = new ArrayDeque<>();
  private final Deque<Range> ranges = new ArrayDeque<>();
  private boolean begun;

  /// How much of the first of the files is checked.
  private long checkedBytes;

  Verifier(Folder folder, Views views, Tables tables) {
    this.folder = folder;
    this.views = views;
    this.tables = tables;
  }

  @Override
  public Stage step() throws IOException {
    if (views.isClosed()) {
      throw new InterruptedIOException("the store was closed during a check");
    }
    if (!begun) {
      begin();
    } else if (!files.isEmpty()) {
      checkFile(files.getFirst());
    } else if (!ranges.isEmpty()) {
      checkCounts(ranges.getFirst());
    }
    if (!files.isEmpty()) {
      return Stage.FILES;
    }
    return ranges.isEmpty() ? Stage.DONE : Stage.COUNTS;
  }

  private void begin() throws IOException {
    Index index = views.index();
    var _ = Checksum.unseal(Recovery.readIndex(folder), "the index of " + folder.identity());
    if (index.tree(TreeName.LISTS).pairs() != index.tree(TreeName.ROWS).pairs()) {
      throw mismatch("lists", "rows");
    }
    files.addAll(FileCheck.allOf(index));
    SizeTable sizes = tables.sizes();
    for (int page = sizes.nextUsedPage(0); page >= 0; page = sizes.nextUsedPage(page + 1)) {
      ranges.add(new Range(true, page << SizeTable.PAGE_BITS, 1 << SizeTable.PAGE_BITS));
    }
    for (int bucket = 0; bucket < HouseholdNumbers.BUCKETS; bucket++) {
      int count = tables.households().numbersIn(bucket);
      if (count > 0) {
        ranges.add(new Range(false, HouseholdNumbers.of(bucket, 0), count));
      }
    }
    begun = true;
  }

  private void checkFile(FileCheck check) throws IOException {
    try {
      checkedBytes = check.checkPart(checkedBytes);
    } catch (Refusal | NoSuchFileException e) {
      if (views.index().files().containsKey(check.file())) {
        throw e;
      }
      // The store has deleted it meanwhile.
      checkedBytes = check.bytes();
    }
    if (checkedBytes >= check.bytes()) {
      files.removeFirst();
      checkedBytes = 0;
    }
  }

  private void checkCounts(Range range) {
    int checked;
    try (SnapshotReader reader = readNewest()) {
      checked = compareBatch(reader, range);
    }
    ranges.removeFirst();
    if (checked < range.count) {
      ranges.addFirst(new Range(range.lists, range.first + checked, range.count - checked));
    }
  }

  private SnapshotReader readNewest() {
    View view = views.openForNewest();
    return new ViewReader(view, new History(view, views), tables, view.memory().snapshot());
  }

  /// Compares the first few of a range with their counts, and returns how many.
  private int compareBatch(SnapshotReader reader, Range range) {
    var majors = new IntArrayList();
    var missing = new IntArrayList();
    long pairs = 0;
    while (majors.size() < range.count) {
      int major = range.first + majors.size();
      int length = range.lists ? reader.size(major) : reader.degree(major);
      if (!majors.isEmpty() && pairs + length > BATCH_PAIRS) {
        break;
      }
      majors.add(major);
      missing.add(length);
      pairs += length;
    }
    SnapshotReader.Sink sink =
        (keys, length) -> {
          for (int i = 0; i < length; i++) {
            missing.elements()[PairKeys.major(keys[i]) - range.first]--;
          }
        };
    if (range.lists) {
      readInParts(reader, majors.toIntArray(), Math.ceilDiv(pairs, BATCH_PAIRS), sink);
    } else {
      reader.rows(majors.toIntArray(), sink);
    }
    if (missing.intStream().anyMatch(difference -> difference != 0)) {
      throw range.lists ? mismatch("sizes", "lists") : mismatch("degrees", "rows");
    }
    return majors.size();
  }

  /// A list may be too long for the heap to hold whole.
  private static void readInParts(
      SnapshotReader reader, int[] segments, long wantedParts, SnapshotReader.Sink sink) {
    int buckets = HouseholdNumbers.BUCKETS;
    int parts = Math.clamp(wantedParts, 1, buckets);
    for (int part = 0; part < parts; part++) {
      reader.lists(segments, buckets * part / parts, buckets * (part + 1) / parts, sink);
    }
  }

  private Refusal mismatch(String one, String other) {
    return new Refusal(
        Reason.DAMAGED,
        "the %s of %s do not match its %s".formatted(one, folder.identity(), other));
  }
}
