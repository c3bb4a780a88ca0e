package reach.store.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.details.DetailFile;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.engine.state.Memory;
import reach.store.engine.state.Recent;
import reach.store.engine.state.Totals;
import reach.store.engine.state.Views;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.table.HouseholdTable;
import reach.store.table.Tables;
import reach.store.table.TablesFormat;

/// Brings a store back to the snapshot of its index: the runs as they are, the tables from their
/// file and the logs since, and the memtable from the active log.
public final class Recovery {
  private Recovery() {}

  /// Writes an empty store's index, unless the folder has a store.
  static void createIfAbsent(Folder folder) throws IOException {
    if (Files.exists(folder.indexFile())
        || list(folder).stream().anyMatch(StoreFile.Kind::includes)) {
      return;
    }
    folder.disk().replace(folder.indexFile(), IndexFormat.write(Index.EMPTY, folder.identity()));
    folder.disk().syncFolder(folder.path().toAbsolutePath().resolve(".."));
  }

  /// Fills empty tables, and changes no file.
  static Views read(Folder folder, Tables tables) throws IOException {
    List<Run> runs = new ArrayList<>();
    try {
      Index index = IndexFormat.read(readIndex(folder), folder.path(), folder.identity(), runs);
      for (DetailFile each : index.details().files()) {
        each.file().expectLength(each.bytes());
      }
      return read(folder, index, tables);
    } finally {
      runs.forEach(Run::release);
    }
  }

  /// The same for an index that need not be the folder's yet.
  public static Views read(Folder folder, Index index, Tables tables) throws IOException {
    for (Run run : index.liveRuns()) {
      run.map();
    }
    return new Views(index, replay(folder, index, tables));
  }

  /// Checks the files and counts of an index that need not be the folder's yet.
  public static void verify(Folder folder, Index index) throws IOException {
    var tables = new Tables();
    Views views = read(folder, index, tables);
    try {
      new Verifier(folder, views, tables).finish();
    } finally {
      views.close();
    }
  }

  public static byte[] readIndex(Folder folder) throws IOException {
    try {
      return Files.readAllBytes(folder.indexFile());
    } catch (NoSuchFileException e) {
      throw new Refusal(Reason.DAMAGED, "the index of " + folder.identity() + " is missing");
    }
  }

  /// The numbers of the households in some buckets. It needs no run.
  public static HouseholdTable numbersIn(Index index, int firstBucket, int endBucket)
      throws IOException {
    var tables = new Tables(firstBucket, endBucket);
    readSaved(index, tables);
    for (Generation generation : index.afterTables()) {
      try (var frames = new Frames(generation.log().file(), 0, generation.logBytes())) {
        while (frames.hasNext()) {
          tables.households().addAll(LogFormat.outlineOf(frames.next()).numbered());
        }
      }
    }
    return tables.households();
  }

  private static void readSaved(Index index, Tables tables) throws IOException {
    Index.SavedTables saved = index.tables();
    if (saved != null) {
      TablesFormat.read(saved.file(), saved.bytes(), tables);
    }
  }

  private static Memory replay(Folder folder, Index index, Tables tables) throws IOException {
    readSaved(index, tables);
    for (Generation generation : index.generations()) {
      if (generation.log().file().length() < generation.logBytes()) {
        throw generation.log().file().damaged("ends early");
      }
    }
    Set<Long> loads = index.loads();
    var none = Recent.since(index.newestBegun());
    var memory =
        new Memory(
            Totals.EMPTY, List.of(), index.flushedGeneration(), loads, none, tables.newest(), null);
    var format = new LogFormat();
    for (Generation generation : index.afterTables()) {
      try (var frames = new Frames(generation.log().file(), 0, generation.logBytes())) {
        long digest = 0;
        while (frames.hasNext()) {
          long offset = frames.offset();
          byte[] content = frames.next();
          long snapshot = LogFormat.snapshotOf(content);
          generation.log().index(snapshot, offset);
          List<LogEntry> entries = format.read(content);
          entries.forEach(entry -> replay(entry, tables));
          if (generation.number() > index.flushedGeneration()) {
            digest = Generation.digest(digest, content);
            var soFar =
                new Generation(
                    generation.number(),
                    generation.log(),
                    frames.offset(),
                    generation.first(),
                    snapshot,
                    digest);
            memory = memory.with(soFar, entries, tables.newest(), folder.limits());
          } else {
            // An update holds on to every later one.
            memory = memory.with(memory.totals(), none, tables.newest());
          }
        }
      }
    }
    return memory.with(index.totals(), none, tables.newest());
  }

  private static void replay(LogEntry entry, Tables tables) {
    switch (entry) {
      case LogEntry.Numbered(Households households) -> tables.households().addAll(households);
      case LogEntry.Changed(long[] lists, long[] rows, int gained) -> {
        HouseholdTable table = tables.households();
        if (!table.keepsAll()) {
          LongPredicate kept = row -> table.keeps(HouseholdNumbers.bucket(Records.major(row)));
          int _ = tables.update(lists, Arrays.stream(rows).filter(kept).toArray());
        } else if (tables.update(lists, rows) != gained) {
          throw new Refusal(Reason.DAMAGED, "a store's tables do not match its change log");
        }
      }
      case LogEntry.Erased(int[] households) -> tables.households().markErased(households);
      case LogEntry.Staged _, LogEntry.Closed _, LogEntry.Dated _ -> {}
    }
  }

  /// Deletes what a crash left behind.
  static void cleanUp(Folder folder, Index index) throws IOException {
    // A process may have died between renaming this index and syncing the folder. A power loss
    // would
    // then bring back the one before, which needs its files.
    folder.disk().syncFolder(folder.path());
    Set<Path> named =
        index.files().keySet().stream().map(StoreFile::path).collect(Collectors.toSet());
    for (Path path : list(folder)) {
      if ((StoreFile.Kind.includes(path) && !named.contains(path))
          || path.getFileName().toString().startsWith(Folder.CHECKPOINT_PREFIX)) {
        folder.disk().delete(path);
      }
    }
    Generation active = index.active();
    if (active != null && active.log().file().length() > active.logBytes()) {
      folder.disk().truncate(active.log().file().path(), active.logBytes());
    }
  }

  private static List<Path> list(Folder folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder.path())) {
      return paths.sorted().toList();
    }
  }
}
