package reach.store.legacy;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.io.SafeFiles;
import reach.sketch.Households;
import reach.store.SnapshotReader;
import reach.store.engine.LsmStore;

/// Moves the pairs of a format 1 store into a new store in a subfolder, in rounds:
///
/// 1. Import the rows of the smallest old file, with no look-ups, since no pair is in two files. Go
///    on to the next ones while the round takes under half of the free disk.
/// 2. Reopen the new store, and compare all that it holds with the old files' digest.
/// 3. Record the [Progress], and only then delete the round's files.
///
/// Rows are always imported in the same order. So after a crash, the number of pairs in the new
/// store says where to go on.
public final class Conversion implements AutoCloseable {
  private static final String RESULT = "converted";
  private static final int STEP_PAIRS = 1 << 18;

  /// More than the new store takes for a pair, on any data that was measured.
  private static final int MAX_BYTES_PER_PAIR = 6;

  private static final Change.Pairs NO_PAIRS =
      new Change.Pairs(Change.Pairs.LIVE, Households.NONE, new int[1], new int[0]);

  private final Path dir;
  private final String identity;
  private final int stepPairs;
  private final LongSupplier freeBytes;

  /// Smallest first.
  private final List<OldIndex.Entry> files;

  private Progress progress;
  private @Nullable LsmStore store;
  private @Nullable OldRun run;

  /// How many files are wholly in the new store, checked or not. The next is the current file.
  private int importedFiles;

  /// The share of the current file that has been imported.
  private double importedShare;

  private long importedPairs;
  private boolean startedOver;

  Conversion(Path dir, String identity, int stepPairs, LongSupplier freeBytes) throws IOException {
    this.dir = dir;
    this.identity = identity;
    this.stepPairs = stepPairs;
    this.freeBytes = freeBytes;
    List<OldIndex.Entry> byAge = OldIndex.read(dir, identity);
    files = byAge.stream().sorted(comparingLong(OldIndex.Entry::bytes)).toList();
    progress =
        Files.exists(dir.resolve(Progress.FILE))
            ? Progress.read(dir)
            : new Progress(snapshotOf(dir, byAge), 0, PairDigest.EMPTY);
    importedFiles = progress.files();
  }

  /// The conversion that a store's folder needs, if any. This changes and keeps open nothing.
  public static Optional<Conversion> of(Path dir, String identity) throws IOException {
    return OldIndex.isIn(dir)
        ? Optional.of(new Conversion(dir, identity, STEP_PAIRS, dir.toFile()::getUsableSpace))
        : Optional.empty();
  }

  private static long snapshotOf(Path dir, List<OldIndex.Entry> byAge) throws IOException {
    if (byAge.isEmpty()) {
      return 0;
    }
    try (OldRun newest = OldRun.open(dir, byAge.getLast())) {
      return newest.snapshot();
    }
  }

  /// The snapshot that the store holds, before and after. No earlier one can be read afterwards.
  public long snapshot() {
    return progress.snapshot();
  }

  /// What the old files took at the start.
  public long totalBytes() {
    return bytesOf(files);
  }

  /// How much of [#totalBytes] has been imported.
  public long convertedBytes() {
    long whole = bytesOf(files.subList(0, importedFiles));
    return importedShare == 0 ? whole : whole + (long) (importedShare * currentFile().bytes());
  }

  /// The folder of the new store. Once [#step] has returned false, it replaces the old one.
  public Path result() {
    return dir.resolve(RESULT);
  }

  /// Does a little of the work, and says whether more is left. After a failure, [#close] it and try
  /// again.
  ///
  /// @throws IOException if the disk fails, or has no room for the rest of the current file
  public boolean step() throws IOException {
    try {
      return advance();
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.DAMAGED || progress.files() > 0 || startedOver) {
        throw refusal;
      }
      // No old file has been deleted yet. If they are sound, only the new store is lost.
      close();
      verifyOldFiles();
      startedOver = true;
      SafeFiles.deleteTree(result());
      return true;
    }
  }

  private boolean advance() throws IOException {
    LsmStore target = store == null ? resume() : store;
    if (remainingFiles().isEmpty()) {
      close();
      return false;
    }
    if (run == null && roundIsOver()) {
      checkAndDelete(target);
    } else {
      importRows(run == null ? openCurrentFile() : run, target);
    }
    return true;
  }

  /// Checks every byte of the old files that are left and of the new store, and changes nothing.
  public void verify() throws IOException {
    verifyOldFiles();
    // Before the first round has ended, a crash may have left the new store without an index.
    if (progress.files() > 0 || Files.exists(result().resolve(OldIndex.FILE))) {
      LsmStore.verify(result(), identity);
    }
  }

  private void verifyOldFiles() throws IOException {
    for (OldIndex.Entry file : remainingFiles()) {
      try (OldRun old = OldRun.open(dir, file)) {
        old.checkEveryPage();
      }
    }
  }

  private LsmStore resume() throws IOException {
    deleteLeftovers();
    LsmStore opened = openStore();
    if (opened.flushed() < snapshot()) {
      if (progress.files() > 0) {
        throw new Refusal(Reason.DAMAGED, "the converted part of " + identity + " is missing");
      }
      opened.importPairs(snapshot(), NO_PAIRS);
      opened.flush();
    }
    SafeFiles.sync(dir);
    try (SnapshotReader reader = opened.read(snapshot())) {
      skip(new StoreScan(reader).pairs() - progress.digest().pairs());
    }
    return opened;
  }

  /// Passes over the rows that were imported since the last round ended.
  private void skip(long pairs) throws IOException {
    importedFiles = progress.files();
    importedShare = 0;
    for (long left = pairs; left > 0 && importedFiles < files.size(); ) {
      OldRun source = run == null ? openCurrentFile() : run;
      left -= nextRows(source, Math.min(stepPairs, left)).entries().length;
    }
  }

  /// A killed node leaves half-written files, and hard links that would keep deleted files' space.
  private void deleteLeftovers() throws IOException {
    // The last process may have died before it had synced the progress that this relies on.
    SafeFiles.sync(dir);
    Set<String> kept = new HashSet<>(List.of(OldIndex.FILE, Progress.FILE, RESULT));
    remainingFiles().forEach(file -> kept.add(file.name()));
    try (Stream<Path> paths = Files.list(dir)) {
      for (Path path : paths.toList()) {
        if (!kept.contains(path.getFileName().toString())) {
          SafeFiles.deleteTree(path);
        }
      }
    }
  }

  private LsmStore openStore() throws IOException {
    LsmStore opened = LsmStore.open(result(), identity);
    store = opened;
    return opened;
  }

  private OldRun openCurrentFile() throws IOException {
    OldRun source = OldRun.open(dir, currentFile());
    run = source;
    importedPairs = 0;
    return source;
  }

  private void importRows(OldRun source, LsmStore target) throws IOException {
    requireRoom(source);
    target.importPairs(snapshot(), nextRows(source, stepPairs));
    if (target.wantsFlush()) {
      flushAndMerge(target);
    }
  }

  /// Reads on in the current file, and closes it after its last row.
  private Change.Pairs nextRows(OldRun source, long wantedPairs) throws IOException {
    Change.Pairs rows = source.nextRows(wantedPairs);
    importedPairs += rows.entries().length;
    if (source.hasMoreRows()) {
      importedShare = (double) importedPairs / source.pairs();
    } else {
      importedFiles++;
      importedShare = 0;
      run = null;
      source.close();
    }
    return rows;
  }

  /// Stops before the disk is full, because the node's log and catalog may share it.
  private void requireRoom(OldRun source) throws IOException {
    long whole = Math.min(currentFile().bytes(), MAX_BYTES_PER_PAIR * source.pairs());
    long missing = (long) (whole * (1 - importedShare)) - freeBytes.getAsLong();
    if (missing > 0) {
      throw new IOException(
          "the disk needs %,d MB more free space".formatted(Math.ceilDiv(missing, 1_000_000)));
    }
  }

  private void flushAndMerge(LsmStore target) throws IOException {
    target.flush();
    for (boolean merged = true; merged; ) {
      merged = target.compact(snapshot());
    }
  }

  /// A check reads the whole new store, so rounds are as long as the disk allows.
  private boolean roundIsOver() {
    long unchecked = bytesOf(files.subList(progress.files(), importedFiles));
    return importedFiles == files.size()
        || (unchecked > 0 && unchecked + 2 * currentFile().bytes() > freeBytes.getAsLong());
  }

  private void checkAndDelete(LsmStore target) throws IOException {
    flushAndMerge(target);
    PairDigest expected = progress.digest();
    for (OldIndex.Entry file : files.subList(progress.files(), importedFiles)) {
      try (OldRun old = OldRun.open(dir, file)) {
        expected = expected.plus(old.digestOfLists());
      }
    }
    close();
    // Reopened, the store shows what is on the disk and not what was in memory.
    try (SnapshotReader reader = openStore().read(snapshot())) {
      new StoreScan(reader).requireExactly(expected);
    }
    var next = new Progress(snapshot(), importedFiles, expected);
    next.write(dir);
    progress = next;
    deleteLeftovers();
  }

  private OldIndex.Entry currentFile() {
    return files.get(importedFiles);
  }

  private List<OldIndex.Entry> remainingFiles() {
    return files.subList(progress.files(), files.size());
  }

  private static long bytesOf(List<OldIndex.Entry> entries) {
    return entries.stream().mapToLong(OldIndex.Entry::bytes).sum();
  }

  /// Drops what is not flushed, as a crash would. A later [#step] goes on from the disk.
  @Override
  public void close() throws IOException {
    try (var _ = store;
        var _ = run) {
      store = null;
      run = null;
    }
  }
}
