package reach.store.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.Donors;
import reach.store.file.FramePatcher;
import reach.store.file.Reservation;
import reach.store.file.StoreFile;
import reach.store.record.Longs;
import reach.store.record.Merge;
import reach.store.record.RadixSort;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.run.RunScan;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Makes a closed, damaged store whole again, for a group that has no sound copy left. It adds only
/// bytes that passed a checksum, and takes nothing away before it can replace the index.
///
/// | what is damaged | comes from |
/// |---|---|
/// | a run of lists or rows | the same pairs in the other order |
/// | a frame of a log or of the tables | another copy's frame with the same checksum |
/// | a log that only pins need, otherwise | nowhere: the pins up to its end are given up |
///
/// The tables cannot be made from the logs, even if all are kept. A household that saved tables
/// listed ahead of its snapshot is in no log once that snapshot has been applied again.
public final class Mender {
  /// A partition is sorted in about this many pieces at most.
  private static final int MOST_PIECES = 256;

  /// The sorted pieces, and then their merge, beside the damaged runs.
  private static final int ROOM_FACTOR = 3;

  private final Folder folder;
  private final Donors donors;
  private final NewFiles created;
  private final Set<StoreFile> damaged = new HashSet<>();

  private Mender(Folder folder, Donors donors, NewFiles created) {
    this.folder = folder;
    this.donors = donors;
    this.created = created;
  }

  /// Says whether the store had damaged files, and has none now.
  ///
  /// @throws Refusal as `DAMAGED`, if it cannot be mended
  public static boolean mend(Path dir, String identity, Donors donors) throws IOException {
    return mend(new Folder(dir, identity, Environment.ofNode()), donors);
  }

  static boolean mend(Folder folder, Donors donors) throws IOException {
    List<Run> runs = new ArrayList<>();
    try (var created = new NewFiles(folder, Thread.currentThread()::isInterrupted)) {
      byte[] bytes = Recovery.readIndex(folder);
      Index index =
          IndexFormat.read(bytes, folder.path(), folder.identity(), runs, Run::openEvenIfDamaged);
      return new Mender(folder, donors, created).mend(index);
    } catch (InternalError e) {
      throw new Refusal(Reason.DAMAGED, "a file cannot be read: " + e.getMessage());
    } finally {
      runs.forEach(Run::release);
    }
  }

  /// As [Donors#find], in a store's folder. It needs no index.
  public static Optional<byte[]> findFrame(Path dir, Donors.Wanted wanted) throws IOException {
    List<StoreFile> files;
    try (Stream<Path> paths = Files.list(dir)) {
      files = paths.sorted().flatMap(path -> StoreFile.at(path).stream()).toList();
    }
    for (StoreFile file : files) {
      if (file.kind() != StoreFile.Kind.RUN) {
        try (var frames = FramePatcher.open(file, Long.MAX_VALUE)) {
          Optional<byte[]> content = frames.find(wanted);
          if (content.isPresent()) {
            return content;
          }
        } catch (IOException | InternalError _) {
          // This copy is damaged too, and another of its files may have the frame.
        }
      }
    }
    return Optional.empty();
  }

  private boolean mend(Index index) throws IOException {
    List<FileCheck> failed = FileCheck.allOf(index).stream().filter(Mender::fails).toList();
    for (FileCheck check : failed) {
      if (check.file().kind() != StoreFile.Kind.RUN && Files.exists(check.file().path())) {
        try (var frames = FramePatcher.open(check.file(), check.bytes())) {
          frames.patch(folder.disk(), donors);
        }
      }
      if (check.file().kind() == StoreFile.Kind.RUN || fails(check)) {
        damaged.add(check.file());
      }
    }
    if (!damaged.isEmpty()) {
      commit(withRunsRebuilt(withoutNeedlessFiles(index)));
    }
    return !failed.isEmpty();
  }

  /// A bad sector is an error of the read.
  private static boolean fails(FileCheck check) {
    try {
      check.checkAll();
      return false;
    } catch (Refusal | IOException _) {
      return true;
    }
  }

  private Index withoutNeedlessFiles(Index index) {
    Index next = index;
    for (Flushed flushed : index.history()) {
      boolean lost =
          damaged.contains(flushed.generation().log().file())
              || (anyDamaged(flushed.lists()) && anyDamaged(flushed.rows()));
      if (lost && donors.allAreLost()) {
        next = next.trimmedTo(flushed.last());
      }
    }
    for (StoreFile file : next.files().keySet()) {
      if (file.kind() != StoreFile.Kind.RUN) {
        requireSound(file);
      }
    }
    return next;
  }

  private Index withRunsRebuilt(Index index) throws IOException {
    SortedMap<TreeName, Tree> trees = new TreeMap<>(index.trees());
    for (TreeName name : index.trees().keySet()) {
      if (!name.isStaged()) {
        trees.put(name, rebuilt(index, name));
      }
    }
    Index next = index.with(trees);
    for (Flushed flushed : index.history()) {
      List<Run> lists = rebuilt(flushed, TreeName.LISTS);
      List<Run> rows = rebuilt(flushed, TreeName.ROWS);
      next = next.with(new Flushed(flushed.generation(), flushed.gained(), lists, rows));
    }
    return next;
  }

  private Tree rebuilt(Index index, TreeName order) throws IOException {
    Tree tree = index.tree(order);
    Tree twin = index.tree(twinOf(order));
    List<Partition> partitions = new ArrayList<>(tree.partitions());
    for (int p = 0; p < partitions.size(); p++) {
      Partition old = partitions.get(p);
      if (anyDamaged(old.runs())) {
        long end = tree.endOf(p);
        prepare(twin.runs().toList(), old.runs());
        List<Run> runs =
            swapped(twin.merged(Merge.SUM), order, record -> record >= old.first() && record < end);
        partitions.set(p, new Partition(old.first(), runs));
      }
    }
    return new Tree(partitions);
  }

  private List<Run> rebuilt(Flushed flushed, TreeName order) throws IOException {
    if (!anyDamaged(flushed.in(order))) {
      return flushed.in(order);
    }
    List<Run> twin = flushed.in(twinOf(order));
    prepare(twin, flushed.in(order));
    return swapped(RunScan.of(twin), order, _ -> true);
  }

  private void prepare(List<Run> sources, List<Run> replaced) throws IOException {
    for (Run run : sources) {
      requireSound(run.file());
      run.map();
    }
    long bytes = ROOM_FACTOR * new Partition(0, replaced).bytes();
    if (bytes > Reservation.available(folder.disk(), folder.path())) {
      throw new Refusal(Reason.OVERLOADED, "the disk has no room for " + bytes + " more bytes");
    }
  }

  /// Writes some of a source's records in the other order, as one run at most.
  private List<Run> swapped(RecordSource source, TreeName order, LongPredicate wanted)
      throws IOException {
    Limits limits = folder.limits();
    long pieceRecords = Math.max(limits.memtableRecords(), limits.partitionRecords() / MOST_PIECES);
    try (var temporary = new NewFiles(folder, Thread.currentThread()::isInterrupted)) {
      List<Run> pieces = new ArrayList<>();
      var sorter = new RadixSort();
      long mask = 0;
      long total = 0;
      while (source.has(1)) {
        var piece = new Longs();
        while (piece.size < pieceRecords && source.has(1)) {
          long record = source.records[source.at++];
          if (wanted.test(Records.swap(record))) {
            piece.add(record);
          }
        }
        long[] records = sorter.swapped(piece.toArray());
        mask |= Records.maskOf(records);
        total += records.length;
        pieces.addAll(write(temporary, order, RecordSource.of(records), records.length, mask));
      }
      return write(created, order, new Partition(0, pieces).merged(Merge.SUM), total, mask);
    }
  }

  /// Only the history's runs have removals, and a purge does not ask those how clean they are.
  private static List<Run> write(
      NewFiles files, TreeName order, RecordSource source, long records, long mask)
      throws IOException {
    return files.write(
        new NewFiles.Content(order, source, records, mask, 0), new long[0], _ -> null);
  }

  /// Opening the store deletes the files that are no longer named.
  private void commit(Index next) throws IOException {
    next.files().keySet().forEach(this::requireSound);
    folder.disk().syncFolder(folder.path());
    var _ = created.handOver();
    folder.disk().replace(folder.indexFile(), IndexFormat.write(next, folder.identity()));
  }

  private void requireSound(StoreFile file) {
    if (damaged.contains(file)) {
      throw file.damaged("is damaged, and nothing else has what it held");
    }
  }

  private boolean anyDamaged(List<Run> runs) {
    return runs.stream().map(Run::file).anyMatch(damaged::contains);
  }

  private static TreeName twinOf(TreeName order) {
    return order.equals(TreeName.LISTS) ? TreeName.ROWS : TreeName.LISTS;
  }
}
