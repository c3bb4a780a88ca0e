package reach.store.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.HouseholdNumbers;
import reach.store.PairKeys;
import reach.store.SnapshotReader;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.run.RunScan;
import reach.store.table.SizeTable;
import reach.store.table.Tables;
import reach.store.tree.TreeName;
import reach.wire.Checksum;

/// Checks every byte of a store's files, and then its sizes against its lists and its degrees
/// against its rows. It holds no view for long, so the store goes on giving back memory and disk
/// meanwhile.
///
/// @param newest opens a reader of the newest snapshot
record Verifier(Folder folder, Views views, Tables tables, Supplier<SnapshotReader> newest) {
  private static final int BATCH_PAIRS = 1 << 18;

  interface Check {
    void run() throws IOException;
  }

  void verify() throws IOException {
    Index index = views.index();
    var _ = Checksum.unseal(Recovery.readIndex(folder), "the index of " + folder.identity());
    for (var check : checksOf(index, views::isClosed).entrySet()) {
      unlessDeleted(check.getKey(), check.getValue());
    }
    if (index.tree(TreeName.LISTS).pairs() != index.tree(TreeName.ROWS).pairs()) {
      throw mismatch("lists", "rows");
    }
    SizeTable sizes = tables.sizes();
    for (int page = sizes.nextUsedPage(0); page >= 0; page = sizes.nextUsedPage(page + 1)) {
      compare(true, page << SizeTable.PAGE_BITS, 1 << SizeTable.PAGE_BITS);
    }
    for (int bucket = 0; bucket < HouseholdNumbers.BUCKETS; bucket++) {
      compare(false, HouseholdNumbers.of(bucket, 0), tables.households().numbersIn(bucket));
    }
  }

  /// For each file of an index, the check of all its bytes.
  static Map<StoreFile, Check> checksOf(Index index, BooleanSupplier closed) {
    Map<StoreFile, Check> checks = new LinkedHashMap<>();
    index.runs().forEach(run -> checks.put(run.file(), () -> RunScan.verify(run, closed)));
    index
        .files()
        .forEach((file, bytes) -> checks.putIfAbsent(file, () -> readFrames(file, bytes, closed)));
    return checks;
  }

  private void unlessDeleted(StoreFile file, Check check) throws IOException {
    try {
      check.run();
    } catch (Refusal | NoSuchFileException e) {
      if (views.index().files().containsKey(file)) {
        throw e;
      }
    }
  }

  private static void readFrames(StoreFile file, long bytes, BooleanSupplier closed)
      throws IOException {
    try (var frames = new Frames(file, 0, bytes)) {
      while (frames.hasNext()) {
        var _ = frames.next();
        stopIf(closed);
      }
    }
  }

  /// Compares consecutive lists or rows with their counts, each batch at the newest snapshot.
  private void compare(boolean lists, int first, int count) throws IOException {
    for (int next = 0; next < count; ) {
      stopIf(views::isClosed);
      try (SnapshotReader reader = newest.get()) {
        int start = first + next;
        var majors = new IntArrayList();
        var missing = new IntArrayList();
        for (long pairs = 0; next < count && pairs < BATCH_PAIRS; next++) {
          majors.add(first + next);
          missing.add(lists ? reader.size(first + next) : reader.degree(first + next));
          pairs += missing.topInt();
        }
        SnapshotReader.Sink sink =
            (keys, length) -> {
              for (int i = 0; i < length; i++) {
                missing.elements()[PairKeys.major(keys[i]) - start]--;
              }
            };
        if (lists) {
          reader.lists(majors.toIntArray(), 0, HouseholdNumbers.BUCKETS, sink);
        } else {
          reader.rows(majors.toIntArray(), sink);
        }
        if (missing.intStream().anyMatch(difference -> difference != 0)) {
          throw lists ? mismatch("sizes", "lists") : mismatch("degrees", "rows");
        }
      }
    }
  }

  private static void stopIf(BooleanSupplier closed) throws InterruptedIOException {
    if (closed.getAsBoolean()) {
      throw new InterruptedIOException("the store was closed during a check");
    }
  }

  private Refusal mismatch(String one, String other) {
    return new Refusal(
        Reason.DAMAGED,
        "the %s of %s do not match its %s".formatted(one, folder.identity(), other));
  }
}
