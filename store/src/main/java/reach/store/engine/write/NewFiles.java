package reach.store.engine.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import reach.store.days.DayRecords;
import reach.store.days.DaySource;
import reach.store.engine.state.Folder;
import reach.store.file.StoreFile;
import reach.store.record.BloomFilter;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.run.RunWriter;
import reach.store.tree.TreeName;

/// The files that one flush or merge writes. Closing deletes them, unless an index may name them.
public final class NewFiles implements AutoCloseable {
  /// What is known of some records before they are written.
  ///
  /// @param records at most this many
  /// @param mask as for [RunWriter]. If it has no sign, a removal is refused as damage.
  /// @param cleanThrough for a run that may hold an erased household's pair, or its removal
  public record Content(
      TreeName tree, RecordSource source, long records, long mask, long cleanThrough) {}

  private final Folder folder;
  private final BooleanSupplier cancelled;
  private final List<Path> paths = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();

  public NewFiles(Folder folder, BooleanSupplier cancelled) {
    this.folder = folder;
    this.cancelled = cancelled;
  }

  public StoreFile create(StoreFile.Kind kind) {
    StoreFile file = folder.newFile(kind);
    paths.add(file.path());
    return file;
  }

  /// Writes a run for each stretch between cuts that has a record.
  ///
  /// @param cuts ascending
  /// @param filters gives the empty Bloom filter for a run of so many records, if it gets one
  public List<Run> write(Content content, long[] cuts, LongFunction<@Nullable BloomFilter> filters)
      throws IOException {
    List<Run> written = new ArrayList<>();
    RecordSource source = content.source;
    long expected = Math.ceilDiv(content.records, cuts.length + 1);
    while (source.has(1)) {
      int next = Records.search(cuts, 0, cuts.length, source.records[source.at] + 1);
      BloomFilter filter = filters.apply(expected);
      var writer = new RunWriter(create(StoreFile.Kind.RUN), content.mask, filter);
      writer.write(folder.disk(), source, next < cuts.length ? cuts[next] : Records.END, cancelled);
      boolean removes = writer.removals() > 0;
      if (removes && content.tree.isNet() && (content.mask & Records.REMOVAL) == 0) {
        throw Merge.badSum();
      }
      runs.add(
          writer.open(removes || !content.tree.isNet() ? content.cleanThrough : Long.MAX_VALUE));
      written.add(runs.getLast());
      if (!content.tree.isStaged()) {
        runs.getLast().map();
      }
    }
    return written;
  }

  /// Writes the effect of some changes of days as one run, if there are any.
  public List<Run> writeDays(List<DayRecords> arrays, long cleanThrough) throws IOException {
    long[] sizes = arrays.stream().mapToLong(DayRecords::size).toArray();
    long mask =
        arrays.stream().mapToLong(each -> Records.maskOf(each.keys())).reduce(0, (a, b) -> a | b);
    DaySource source = DaySource.inTurn(arrays.stream().map(DaySource::of).toList(), sizes);
    var content =
        new Content(TreeName.DAYS, source, LongStream.of(sizes).sum(), mask, cleanThrough);
    return write(content, new long[0], _ -> null);
  }

  /// Gives the files up to the caller, who must see that they are deleted if no index names them.
  public List<Path> handOver() {
    List<Path> handed = List.copyOf(paths);
    paths.clear();
    return handed;
  }

  @Override
  public void close() throws IOException {
    runs.forEach(Run::release);
    for (Path path : paths) {
      folder.disk().delete(path);
    }
  }
}
