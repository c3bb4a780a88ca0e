package reach.store.engine.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.file.StoreFile;
import reach.store.log.LogEntry;
import reach.store.log.LogFile;
import reach.store.log.LogFormat;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.tree.TreeName;

/// Writes a [Flushed] generation again without its first snapshots. A generation can span a whole
/// pin period, so what must go as soon as its own pin expires cannot wait for the rest.
public final class GenerationCutter {
  private final LogFormat format = new LogFormat();
  private final LogFile log;
  private List<Delta> deltas = List.of();
  private long first = Long.MAX_VALUE;
  private long logBytes;
  private long digest;

  private GenerationCutter(LogFile log) {
    this.log = log;
  }

  /// @param through a snapshot before the generation's last
  public static Flushed after(long through, Flushed whole, Folder folder, NewFiles created)
      throws IOException {
    Generation old = whole.generation();
    var rest = new GenerationCutter(new LogFile(created.create(StoreFile.Kind.LOG), 0));
    old.log().read(through, rest::take);
    rest.log.sync(folder.disk(), rest.logBytes);
    old.log().continueIn(rest.log, through);
    return new Flushed(
        new Generation(old.number(), rest.log, rest.logBytes, rest.first, old.last(), rest.digest),
        rest.deltas.stream().mapToLong(Delta::gained).sum(),
        rest.write(TreeName.LISTS, created),
        rest.write(TreeName.ROWS, created));
  }

  /// The first snapshot in a log that erases a household, or the highest number if none does.
  public static long firstErasureIn(LogFile log) throws IOException {
    var format = new LogFormat();
    long[] found = {Long.MAX_VALUE};
    log.read(
        0,
        (snapshot, content) -> {
          boolean erases =
              format.read(content).stream().anyMatch(LogEntry.Erased.class::isInstance);
          found[0] = erases ? snapshot : found[0];
          return !erases;
        });
    return found[0];
  }

  private boolean take(long snapshot, byte[] content) {
    first = Math.min(first, snapshot);
    logBytes = log.append(snapshot, content);
    digest = Generation.digest(digest, content);
    deltas = Delta.push(deltas, Delta.of(snapshot, format.read(content)));
    return true;
  }

  private List<Run> write(TreeName order, NewFiles created) throws IOException {
    List<RecordSource> sources = new ArrayList<>();
    long mask = 0;
    for (Delta delta : deltas) {
      sources.add(RecordSource.of(delta.in(order)));
      mask |= Records.maskOf(delta.in(order));
    }
    long[] sizes = deltas.stream().mapToLong(Delta::records).toArray();
    long records = deltas.stream().mapToLong(Delta::records).sum();
    var content =
        new NewFiles.Content(order, Merge.SUM.of(sources, sizes), records, mask, first - 1);
    return created.write(content, new long[0], _ -> null);
  }
}
