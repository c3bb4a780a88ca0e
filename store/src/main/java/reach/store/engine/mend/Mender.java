package reach.store.engine.mend;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOFunction;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.details.DetailFile;
import reach.store.details.DetailFiles;
import reach.store.details.DetailMender;
import reach.store.engine.Recovery;
import reach.store.engine.state.Environment;
import reach.store.engine.state.FileCheck;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.engine.state.Limits;
import reach.store.engine.write.GenerationCutter;
import reach.store.engine.write.NewFiles;
import reach.store.engine.write.SpareIndex;
import reach.store.file.FramePatcher;
import reach.store.file.Reservation;
import reach.store.file.StoreFile;
import reach.store.log.LogFormat;
import reach.store.record.Longs;
import reach.store.record.Merge;
import reach.store.record.RadixSort;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.run.RunPages;
import reach.store.run.RunScan;
import reach.store.tree.Partition;
import reach.store.tree.Remains;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Makes a closed, damaged store whole again, for a group that has no sound copy left. It adds only
/// bytes that passed a checksum, and takes nothing away before it can replace the index.
///
/// | what is damaged | comes from |
/// |---|---|
/// | a run of lists or rows | the same pairs in the other order |
/// | the same pair in both orders | the kept changes if they add it, or else [other copies][LostPairs] |
/// | a run of days | its generation's log, or else [other copies][LostDays] |
/// | a generation's runs in both orders | its log |
/// | a frame of a log or of the tables | another copy's frame with the same checksum, or a splice |
/// | a stretch of a log | other copies' frames or joined parts, if they give the log its digest |
/// | the log of a part of a snapshot | [its runs, and outlines][PartLogs], if they give its digest |
/// | a run of an open load | [the logs][LostLoads], if they reach back to its opening, or else [other copies][OldLoads] |
/// | a frame of the tables that no other copy has | [a draft][TablesDraft] with its checksum |
/// | the tables' checksums or erasures, or all of them | [what the copies agree on][VotedTables] |
/// | the index | [its spare][LostIndex] |
/// | one bit of the index or of a [frame of the tables][FlippedTables] | its checksum |
/// | one bit of a page of an older load | its checksum |
/// | a file of details | its sound pages, and [other copies' versions][DetailMender] |
/// | a log that only pins need, otherwise | nowhere: the pins up to its end are given up |
///
/// The tables cannot be made from the logs, even if all are kept. A household that saved tables
/// listed ahead of its snapshot is in no log once that snapshot has been applied again.
public final class Mender {
  /// A partition is sorted in about this many pieces at most.
  private static final int MOST_PIECES = 256;

  /// The pairs of one reply from another copy, at 16 bytes each.
  private static final int MOST_BORROWED = 1 << 18;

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
    try (var created = new NewFiles(folder, Thread.currentThread()::isInterrupted)) {
      boolean lostIndex = LostIndex.mend(folder);
      return withIndex(folder, new Mender(folder, donors, created)::mend) || lostIndex;
    }
  }

  private static <T> T withIndex(Folder folder, IOFunction<Index, T> work) throws IOException {
    List<Run> runs = new ArrayList<>();
    try {
      byte[] bytes = LostIndex.read(folder);
      return work.apply(
          IndexFormat.read(bytes, folder.path(), folder.identity(), runs, Run::openEvenIfDamaged));
    } catch (InternalError e) {
      throw new Refusal(Reason.DAMAGED, "a file cannot be read: " + e.getMessage());
    } finally {
      runs.forEach(Run::release);
    }
  }

  /// As [Donors#find], in a store's folder. It needs no index.
  public static Optional<byte[]> findFrame(Path dir, Donors.Wanted wanted) throws IOException {
    return findIn(dir, frames -> frames.find(wanted));
  }

  /// The same for one copy's part of [Donors#findDamaged].
  public static Optional<byte[]> findDamagedFrame(Path dir, Donors.Wanted wanted)
      throws IOException {
    return findIn(dir, frames -> frames.findDamaged(wanted));
  }

  private static Optional<byte[]> findIn(Path dir, Function<FramePatcher, Optional<byte[]>> search)
      throws IOException {
    for (StoreFile file : filesIn(dir)) {
      if (file.kind() != StoreFile.Kind.RUN) {
        try (var frames = FramePatcher.open(file, Long.MAX_VALUE)) {
          Optional<byte[]> content = search.apply(frames);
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

  /// One copy's part of [Donors#logged], from its folder. It needs no index.
  public static NavigableMap<Long, byte[]> logged(Path dir, Donors.Stretch stretch)
      throws IOException {
    var frames = new TreeMap<Long, byte[]>();
    for (StoreFile file : filesIn(dir)) {
      if (file.kind() == StoreFile.Kind.LOG) {
        try {
          LogGaps.offer(file, stretch, frames);
        } catch (IOException | InternalError _) {
          // Another copy may have what this file had.
        }
      }
    }
    return frames;
  }

  /// One copy's part of [Donors#know]. It needs no index.
  public static boolean knows(Path dir, Household household) throws IOException {
    for (StoreFile file : filesIn(dir)) {
      boolean numbers = file.kind() == StoreFile.Kind.TABLES || file.kind() == StoreFile.Kind.LOG;
      try {
        if (numbers && FlippedTables.lists(file, household)) {
          return true;
        }
      } catch (IOException | InternalError _) {
        // Another file or copy may list it.
      }
    }
    return false;
  }

  /// One copy's part of [Donors#households]. It needs no index.
  public static Households households(Path dir, String identity, Donors.Buckets wanted)
      throws IOException {
    List<StoreFile> files = new ArrayList<>(filesIn(dir));
    files.removeIf(file -> file.kind() != StoreFile.Kind.TABLES);
    files.addAll(
        logsOf(dir, identity, new Donors.Stretch(0, wanted.through() + 1, Long.MAX_VALUE)));
    return TablesDraft.lend(files, wanted);
  }

  /// One copy's part of [Donors#staged]. It needs a sound index and sound tables.
  public static Optional<Donors.Staged> staged(Path dir, String identity, Donors.WantedLoad lost) {
    return lend(dir, identity, index -> OldLoads.lend(index, lost));
  }

  /// One copy's part of [Donors#parts].
  public static List<byte[]> parts(Path dir, String identity, Donors.Stretch stretch)
      throws IOException {
    return WholeFrames.partsIn(logsOf(dir, identity, stretch), stretch);
  }

  /// One copy's part of [Donors#outlines].
  public static byte[] outline(Path dir, String identity, long snapshot, boolean damagedToo)
      throws IOException {
    List<StoreFile> logs = logsOf(dir, identity, PartLogs.just(snapshot));
    return LogFormat.write(snapshot, PartLogs.outline(logs, snapshot, damagedToo).withoutDays());
  }

  /// Without an index, the files' times give their order.
  private static List<StoreFile> logsOf(Path dir, String identity, Donors.Stretch stretch)
      throws IOException {
    try {
      var folder = new Folder(dir, identity, Environment.ofNode());
      return withIndex(folder, index -> PartLogs.logsOf(index, stretch));
    } catch (IOException | Refusal _) {
      return filesIn(dir).stream()
          .filter(file -> file.kind() == StoreFile.Kind.LOG)
          .sorted(Comparator.comparingLong(file -> file.path().toFile().lastModified()))
          .toList();
    }
  }

  /// One copy's part of [Donors#days]. It needs a sound index and sound tables.
  public static Optional<Donors.GivenDays> days(Path dir, String identity, Donors.WantedDays lost) {
    return lend(dir, identity, index -> LostDays.lend(index, lost));
  }

  /// One copy's part of [Donors#pairs]. It needs a sound index and sound tables.
  public static Optional<Donors.Pairs> pairs(Path dir, String identity, Donors.Lost lost) {
    return lend(dir, identity, index -> LostPairs.lend(index, lost));
  }

  /// One copy's part of [Donors#details]. It needs a sound index.
  public static Optional<byte[]> details(Path dir, String identity, DetailMender.Wanted wanted) {
    return lend(
        dir,
        identity,
        index ->
            index.totals().era() == wanted.era() && index.totals().snapshot() >= wanted.last()
                ? Optional.of(DetailMender.lend(index.details(), wanted))
                : Optional.empty());
  }

  /// One copy's part of [Donors#guessedPairs]. It needs a sound index.
  public static Optional<Donors.Pairs> guessedPairs(Path dir, String identity, Donors.Lost lost) {
    return lend(dir, identity, index -> LostPairs.guess(index, lost));
  }

  /// One copy's part of [Donors#rosters]. It needs a sound index.
  public static Optional<Donors.Roster> roster(
      Path dir, String identity, long era, Donors.Buckets wanted) {
    return lend(
        dir,
        identity,
        index ->
            index.totals().era() == era
                ? Optional.of(new LeftTables(index, wanted).roster(new LeftErasures(index)))
                : Optional.empty());
  }

  private static <T> Optional<T> lend(
      Path dir, String identity, IOFunction<Index, Optional<T>> work) {
    try {
      return withIndex(new Folder(dir, identity, Environment.ofNode()), work);
    } catch (IOException | Refusal _) {
      return Optional.empty();
    }
  }

  private static List<StoreFile> filesIn(Path dir) throws IOException {
    try (Stream<Path> paths = Files.list(dir)) {
      return paths.sorted().flatMap(path -> StoreFile.at(path).stream()).toList();
    }
  }

  private boolean mend(Index index) throws IOException {
    List<FileCheck> failed = FileCheck.allOf(index).stream().filter(Mender::fails).toList();
    for (FileCheck check : failed) {
      if (check.file().kind() != StoreFile.Kind.RUN && Files.exists(check.file().path())) {
        try (var frames = FramePatcher.open(check.file(), check.bytes())) {
          frames.patch(folder.disk(), donors);
        }
      }
      for (Generation generation : index.generations()) {
        if (generation.log().file().equals(check.file()) && fails(check)) {
          LogGaps.fill(generation, folder, donors::logged);
          if (!isPart(generation, index) && fails(check)) {
            var left = WholeFrames.damagedIn(generation);
            LogGaps.fill(generation, folder, stretch -> WholeFrames.offers(stretch, donors, left));
          }
        }
      }
      if (check.file().kind() == StoreFile.Kind.RUN || fails(check)) {
        damaged.add(check.file());
      }
    }
    undoFlipsInOldLoads(index, failed);
    // Of several lost parts, the first or the last is found, and then the next.
    rewriteParts(index.history(), index, failed);
    rewriteParts(index.history().reversed(), index, failed);
    if (!damaged.isEmpty()) {
      Index next = withLoadsAndDaysRebuilt(withTablesAndPairsRebuilt(index));
      next.files().keySet().forEach(this::requireSound);
      commit(next, created);
    }
    return !failed.isEmpty();
  }

  private static boolean isPart(Generation generation, Index index) {
    return PartLogs.logsOf(index, PartLogs.just(generation.last())).size() > 1;
  }

  private void rewriteParts(List<Flushed> parts, Index index, List<FileCheck> failed)
      throws IOException {
    for (Flushed part : parts) {
      StoreFile log = part.generation().log().file();
      if (damaged.contains(log)) {
        PartLogs.rewrite(part, index, this::isDamaged, folder, donors);
        checkAgain(log, failed);
      }
    }
  }

  private void undoFlipsInOldLoads(Index index, List<FileCheck> failed) throws IOException {
    for (TreeName name : index.trees().keySet()) {
      if (name.isStaged() && !LostLoads.isLogged(name, index)) {
        for (Run run : index.tree(name).runs().filter(this::isDamaged).toList()) {
          RunPages.undoFlips(run, folder.disk());
          checkAgain(run.file(), failed);
        }
      }
    }
  }

  private void checkAgain(StoreFile file, List<FileCheck> failed) {
    if (failed.stream().noneMatch(check -> check.file().equals(file) && fails(check))) {
      damaged.remove(file);
    }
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

  /// New tables are committed once the pairs confirm them. Other copies need them to borrow loads
  /// and days, and this one may have to wait for theirs.
  private Index withTablesAndPairsRebuilt(Index index) throws IOException {
    try (var tables = new NewFiles(folder, Thread.currentThread()::isInterrupted)) {
      Index guessed = withTablesGuessed(index, tables);
      Index next = withPairsRebuilt(withoutNeedlessFiles(withDetailsRebuilt(guessed)));
      if (!Objects.equals(guessed.tables(), index.tables())) {
        SortedMap<TreeName, Tree> pairs = new TreeMap<>(next.trees());
        pairs.keySet().removeIf(name -> !name.isNet());
        next.with(pairs).files().keySet().forEach(this::requireSound);
        Recovery.verify(folder, next.with(pairs));
        commit(guessed, tables);
      }
      return next;
    }
  }

  private Index withTablesGuessed(Index index, NewFiles tables) throws IOException {
    Index.SavedTables saved = index.tables();
    if (saved == null || !damaged.contains(saved.file())) {
      return index;
    }
    var counts = new SavedCounts(index, this::isDamaged);
    StoreFile file = tables.create(StoreFile.Kind.TABLES);
    if (FlippedTables.rewrite(
        saved, file, folder, donors, new TablesDraft(index, counts, donors))) {
      return index.with(new Index.SavedTables(file, saved.bytes(), saved.generation()));
    }
    for (Votes.Quorum quorum : Votes.Quorum.values()) {
      folder.disk().delete(file.path());
      file = tables.create(StoreFile.Kind.TABLES);
      Optional<Index.SavedTables> voted =
          VotedTables.rewrite(index, file, folder, counts, donors, quorum);
      if (voted.isPresent()) {
        return index.with(voted.get());
      }
    }
    return index;
  }

  private Index withDetailsRebuilt(Index index) throws IOException {
    DetailFiles details = index.details();
    for (DetailFile each : index.details().files()) {
      if (damaged.contains(each.file())) {
        StoreFile replacement = created.create(StoreFile.Kind.DETAILS);
        long era = index.totals().era();
        details =
            DetailMender.mend(details, each, era, donors::details, folder.disk(), replacement);
      }
    }
    return index.with(details);
  }

  private Index withoutNeedlessFiles(Index index) {
    Index next = index;
    for (Flushed flushed : index.history()) {
      if (damaged.contains(flushed.generation().log().file()) && donors.allAreLost()) {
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

  private Index withPairsRebuilt(Index index) throws IOException {
    Index next = index;
    for (Flushed flushed : index.history()) {
      next = next.with(flushed.generation(), rebuilt(flushed));
    }
    for (TreeName order : List.of(TreeName.LISTS, TreeName.ROWS)) {
      if (anyDamaged(next.tree(order).runs().toList())) {
        SortedMap<TreeName, Tree> trees = new TreeMap<>(next.trees());
        trees.put(order, rebuilt(next, order));
        next = next.with(trees);
      }
    }
    return next;
  }

  private Index withLoadsAndDaysRebuilt(Index index) throws IOException {
    Index next = index;
    for (TreeName name : index.trees().keySet()) {
      if (name.isStaged() && anyDamaged(index.tree(name).runs().toList())) {
        requireRoom(index.tree(name).runs().toList());
        Tree whole =
            LostLoads.isLogged(name, index)
                ? LostLoads.fromLogs(name, index, created)
                : new OldLoads(name, index, donors, created).mended(this::isDamaged);
        next = next.with(name, whole);
      }
    }
    return new LostDays(folder, donors, created, this::isDamaged).mended(next);
  }

  /// Every pair that it takes is certain, so a partition is whole if it has as many as it had.
  private Tree rebuilt(Index index, TreeName order) throws IOException {
    Tree tree = index.tree(order);
    Remains own = Remains.of(tree, this::isDamaged);
    Remains twin = Remains.of(index.tree(twinOf(order)), this::isDamaged);
    List<Partition> partitions = new ArrayList<>(tree.partitions());
    for (int p = 0; p < partitions.size(); p++) {
      Partition old = partitions.get(p);
      if (!anyDamaged(old.runs())) {
        continue;
      }
      requireRoom(old.runs());
      long end = tree.endOf(p);
      LongPredicate lost = record -> record >= old.first() && record < end && own.lacks(record);
      long mask = maskOf(old.runs()) & ~Records.REMOVAL;
      try (var temporary = new NewFiles(folder, Thread.currentThread()::isInterrupted)) {
        RecordSource found =
            Merge.UNION.of(
                swapped(twin.pairs(), order, lost, temporary),
                addedLately(index, order).filtered(lost));
        RecordSource all = Merge.UNION.of(own.pairsIn(old), found);
        partitions.set(
            p, new Partition(old.first(), write(created, order, all, old.pairs(), mask)));
      }
      // The lists come first, and the rows then have a whole twin.
      if (partitions.get(p).pairs() < old.pairs() && order.equals(TreeName.LISTS)) {
        requireRoom(old.runs());
        var others =
            new LostPairs(index, own, twin, donors, Math.min(MOST_BORROWED, pieceRecords()));
        try (var temporary = new NewFiles(folder, Thread.currentThread()::isInterrupted)) {
          RecordSource all =
              Merge.UNION.of(
                  partitions.get(p).merged(Merge.SUM),
                  borrowed(others, old.first(), end, lost, temporary));
          partitions.set(
              p, new Partition(old.first(), write(created, order, all, old.pairs(), mask)));
        }
      }
      if (partitions.get(p).pairs() != old.pairs()) {
        old.runs().forEach(run -> requireSound(run.file()));
      }
    }
    return new Tree(partitions);
  }

  /// What other copies have of some records of lists in `[from, end)`, in temporary files.
  private RecordSource borrowed(
      LostPairs others, long from, long end, LongPredicate wanted, NewFiles temporary)
      throws IOException {
    List<Run> pieces = new ArrayList<>();
    others.borrow(
        Records.major(from),
        Records.major(end - 1),
        batch -> {
          RecordSource source = RecordSource.of(batch).filtered(wanted);
          pieces.addAll(
              write(temporary, TreeName.LISTS, source, batch.length, Records.maskOf(batch)));
        });
    return new Partition(0, pieces).merged(Merge.UNION);
  }

  /// The pairs that the trees have gained from the generations that are kept.
  private static RecordSource addedLately(Index index, TreeName order) throws IOException {
    List<RecordSource> changes = new ArrayList<>();
    for (Flushed flushed : index.history()) {
      changes.add(scan(flushed.in(order)));
    }
    long[] sizes = index.history().stream().mapToLong(Flushed::records).toArray();
    return Merge.SUM.of(changes, sizes).filtered(record -> Records.sign(record) > 0);
  }

  private Flushed rebuilt(Flushed flushed) throws IOException {
    if (anyDamaged(flushed.lists()) && anyDamaged(flushed.rows())) {
      requireRoom(flushed.lists());
      return GenerationCutter.after(flushed.first() - 1, flushed, folder, created);
    }
    return new Flushed(
        flushed.generation(),
        flushed.gained(),
        rebuilt(flushed, TreeName.LISTS),
        rebuilt(flushed, TreeName.ROWS));
  }

  private List<Run> rebuilt(Flushed flushed, TreeName order) throws IOException {
    if (!anyDamaged(flushed.in(order))) {
      return flushed.in(order);
    }
    requireRoom(flushed.in(order));
    long mask = maskOf(flushed.in(order));
    try (var temporary = new NewFiles(folder, Thread.currentThread()::isInterrupted)) {
      RecordSource records = swapped(scan(flushed.in(twinOf(order))), order, _ -> true, temporary);
      return write(created, order, records, flushed.records(), mask);
    }
  }

  private static long maskOf(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.summary().mask()).reduce(0, (a, b) -> a | b);
  }

  public static RecordSource scan(List<Run> disjoint) throws IOException {
    for (Run run : disjoint) {
      run.map();
    }
    return RunScan.of(disjoint);
  }

  private void requireRoom(List<Run> replaced) throws IOException {
    long bytes = ROOM_FACTOR * new Partition(0, replaced).bytes();
    if (bytes > Reservation.available(folder.disk(), folder.path())) {
      throw new Refusal(Reason.OVERLOADED, "the disk has no room for " + bytes + " more bytes");
    }
  }

  /// Sorts some of a source's records into the other order, in temporary files.
  private RecordSource swapped(
      RecordSource source, TreeName order, LongPredicate wanted, NewFiles temporary)
      throws IOException {
    int pieceRecords = pieceRecords();
    List<Run> pieces = new ArrayList<>();
    var sorter = new RadixSort();
    while (source.has(1)) {
      var piece = new Longs();
      while (piece.size < pieceRecords && source.has(1)) {
        long record = source.records[source.at++];
        if (wanted.test(Records.swap(record))) {
          piece.add(record);
        }
      }
      long[] records = sorter.swapped(piece.toArray());
      pieces.addAll(
          write(
              temporary, order, RecordSource.of(records), records.length, Records.maskOf(records)));
    }
    return new Partition(0, pieces).merged(Merge.SUM);
  }

  private int pieceRecords() {
    Limits limits = folder.limits();
    return (int) Math.max(limits.memtableRecords(), limits.partitionRecords() / MOST_PIECES);
  }

  /// Only the history's runs have removals, and a purge does not ask those how clean they are.
  private static List<Run> write(
      NewFiles files, TreeName order, RecordSource source, long records, long mask)
      throws IOException {
    return files.write(
        new NewFiles.Content(order, source, records, mask, 0), new long[0], _ -> null);
  }

  /// Opening the store deletes the files that are no longer named.
  private void commit(Index next, NewFiles files) throws IOException {
    new SpareIndex(folder).delete();
    folder.disk().syncFolder(folder.path());
    var _ = files.handOver();
    folder.disk().replace(folder.indexFile(), IndexFormat.write(next, folder.identity()));
  }

  private void requireSound(StoreFile file) {
    if (damaged.contains(file)) {
      throw file.damaged("is damaged, and nothing else has what it held");
    }
  }

  private boolean anyDamaged(List<Run> runs) {
    return runs.stream().anyMatch(this::isDamaged);
  }

  private boolean isDamaged(Run run) {
    return damaged.contains(run.file());
  }

  private static TreeName twinOf(TreeName order) {
    return order.equals(TreeName.LISTS) ? TreeName.ROWS : TreeName.LISTS;
  }
}
