package reach.store.engine.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Days;
import reach.store.details.DetailFiles;
import reach.store.file.StoreFile;
import reach.store.log.LogFile;
import reach.store.run.Run;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The file `index`, as [WireWriter] writes it. Its version is that of all the store's files.
///
///     format version, and the store's identity
///     the [Totals]; trimmed, clean through, flushed generation
///     each run's salt and [Run.Summary]; below, a run is its place in this list
///     the tables, if saved: salt, length, generation
///     the history: each one's generation, gained, runs of lists, runs of rows
///     the active generation, if any
///     each tree's kind, number, day (not in version 2), and partitions: first record, runs
///     the totals' era, and each generation's digest; releases before 0.6.0 wrote neither
///     the [DetailFiles]; version 2, of releases before 0.7.0, lacks them
///     CRC32C of all that
///
/// A generation is its number, its log's salt and length, and its first and last snapshots.
public final class IndexFormat {
  public static final String FILE = "index";
  public static final String SPARE_FILE = FILE + ".spare";

  private static final int VERSION = 3;
  private static final int OLDEST_VERSION = 2;

  public interface RunOpener {
    Run open(StoreFile file, Run.Summary summary) throws IOException;
  }

  private IndexFormat() {}

  public static byte[] write(Index index, String identity) {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    out.writeText(identity);
    Totals totals = index.totals();
    writeAll(out, totals.snapshot(), totals.population(), totals.pairs(), totals.erased());
    writeAll(out, totals.lastErasure(), totals.imported());
    writeAll(out, index.trimmed(), index.cleanThrough(), index.flushedGeneration());
    Map<Run, Integer> places = new HashMap<>();
    List<Run> runs = index.runs();
    out.writeVarint(runs.size());
    for (Run run : runs) {
      places.put(run, places.size());
      Run.Summary summary = run.summary();
      writeAll(out, run.file().salt(), summary.bytes(), summary.pages(), summary.records());
      writeAll(out, summary.removals(), summary.mask(), summary.last(), summary.cleanThrough());
    }
    Index.SavedTables tables = index.tables();
    out.writeBoolean(tables != null);
    if (tables != null) {
      writeAll(out, tables.file().salt(), tables.bytes(), tables.generation());
    }
    out.writeVarint(index.history().size());
    for (Flushed flushed : index.history()) {
      write(flushed.generation(), out);
      out.writeVarint(flushed.gained());
      write(flushed.lists(), places, out);
      write(flushed.rows(), places, out);
    }
    Generation active = index.active();
    out.writeBoolean(active != null);
    if (active != null) {
      write(active, out);
    }
    out.writeVarint(index.trees().size());
    index
        .trees()
        .forEach(
            (name, tree) -> {
              out.writeText(name.kind().name());
              writeAll(out, name.number(), name.day(), tree.partitions().size());
              for (Partition partition : tree.partitions()) {
                out.writeVarint(partition.first());
                write(partition.runs(), places, out);
              }
            });
    out.writeVarint(totals.era());
    index.generations().forEach(each -> out.writeLong(each.digest()));
    index.details().write(out);
    return Checksum.seal(out.toBytes());
  }

  private static void write(Generation each, WireWriter out) {
    writeAll(out, each.number(), each.log().file().salt(), each.logBytes());
    writeAll(out, each.first(), each.last());
  }

  private static void write(List<Run> runs, Map<Run, Integer> places, WireWriter out) {
    out.writePacked(runs.stream().mapToInt(places::get).toArray(), runs.size());
  }

  private static void writeAll(WireWriter out, long... values) {
    for (long value : values) {
      out.writeVarint(value);
    }
  }

  /// The identity in a file, if that is a whole index. Every version begins alike.
  public static Optional<String> identityIn(Path file) {
    try {
      var in = new WireReader(Checksum.unseal(Files.readAllBytes(file), file.toString()));
      var _ = in.readVarint();
      return Optional.of(in.readText());
    } catch (IOException | Refusal _) {
      return Optional.empty();
    }
  }

  /// Reads an index and opens its runs.
  ///
  /// @param runs gets each run as it is opened. The caller must release them, even after a failure.
  public static Index read(byte[] bytes, Path folder, String identity, List<Run> runs)
      throws IOException {
    return read(bytes, folder, identity, runs, Run::open);
  }

  public static Index read(
      byte[] bytes, Path folder, String identity, List<Run> runs, RunOpener opener)
      throws IOException {
    var in = new WireReader(Checksum.unseal(bytes, "the index of " + identity));
    int version = Math.clamp(bytes[0], OLDEST_VERSION, VERSION);
    in.expectVersion("the index of " + identity, version);
    String found = in.readText();
    if (!found.equals(identity)) {
      throw new Refusal(Reason.DAMAGED, "expected the index of " + identity + ", found " + found);
    }
    var totals =
        new Totals(
            in.readVarint(),
            in.readVarint(),
            in.readVarint(),
            (int) in.readVarint(),
            in.readVarint(),
            in.readVarint(),
            0);
    long trimmed = in.readVarint();
    long cleanThrough = in.readVarint();
    long flushedGeneration = in.readVarint();
    for (int left = in.readCount(1); left > 0; left--) {
      runs.add(
          opener.open(new StoreFile(folder, StoreFile.Kind.RUN, in.readVarint()), readRun(in)));
    }
    Index.SavedTables tables = null;
    if (in.readBoolean()) {
      var file = new StoreFile(folder, StoreFile.Kind.TABLES, in.readVarint());
      tables = new Index.SavedTables(file, in.readVarint(), in.readVarint());
    }
    List<Flushed> history = new ArrayList<>();
    for (int left = in.readCount(1); left > 0; left--) {
      history.add(
          new Flushed(
              readGeneration(in, folder), in.readVarint(), readRuns(in, runs), readRuns(in, runs)));
    }
    Generation active = in.readBoolean() ? readGeneration(in, folder) : null;
    SortedMap<TreeName, Tree> trees = readTrees(in, version, runs);
    long era = in.hasMore() ? in.readVarint() : 0;
    if (in.hasMore()) {
      history.replaceAll(
          each ->
              new Flushed(
                  readDigest(in, each.generation()), each.gained(), each.lists(), each.rows()));
      active = active == null ? null : readDigest(in, active);
    }
    DetailFiles details =
        version == OLDEST_VERSION ? DetailFiles.NONE : DetailFiles.read(in, folder);
    return new Index(
        totals.in(era),
        trimmed,
        cleanThrough,
        flushedGeneration,
        tables,
        history,
        active,
        trees,
        details);
  }

  private static Run.Summary readRun(WireReader in) {
    return new Run.Summary(
        in.readVarint(),
        (int) in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint());
  }

  private static Generation readGeneration(WireReader in, Path folder) {
    long number = in.readVarint();
    var file = new StoreFile(folder, StoreFile.Kind.LOG, in.readVarint());
    long bytes = in.readVarint();
    return new Generation(
        number, new LogFile(file, bytes), bytes, in.readVarint(), in.readVarint(), 0);
  }

  private static Generation readDigest(WireReader in, Generation of) {
    return new Generation(
        of.number(), of.log(), of.logBytes(), of.first(), of.last(), in.readLong());
  }

  private static SortedMap<TreeName, Tree> readTrees(WireReader in, int version, List<Run> runs) {
    SortedMap<TreeName, Tree> trees = new TreeMap<>();
    for (int left = in.readCount(1); left > 0; left--) {
      var kind = TreeName.Kind.valueOf(in.readText());
      long number = in.readVarint();
      int day = version == OLDEST_VERSION ? Days.NONE : (int) in.readVarint();
      List<Partition> partitions = new ArrayList<>();
      for (int count = in.readCount(1); count > 0; count--) {
        partitions.add(new Partition(in.readVarint(), readRuns(in, runs)));
      }
      trees.put(new TreeName(kind, number, day), new Tree(partitions));
    }
    return trees;
  }

  private static List<Run> readRuns(WireReader in, List<Run> runs) {
    List<Run> chosen = new ArrayList<>();
    for (int place : in.readPacked()) {
      chosen.add(runs.get(place));
    }
    return List.copyOf(chosen);
  }
}
