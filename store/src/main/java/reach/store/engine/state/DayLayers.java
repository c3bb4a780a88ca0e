package reach.store.engine.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.store.days.DayCollector;
import reach.store.days.DayRecords;
import reach.store.days.DaySource;
import reach.store.days.KeyRanges;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.record.Records;
import reach.store.run.DamagedScan;
import reach.store.run.DayScan;
import reach.store.run.Run;

/// All that decides the pairs' days at one snapshot: some runs and then some arrays, oldest first.
///
/// A day's old value is never looked up, so it cannot be undone as a pair can. Instead each
/// generation's days stay in a [tree of their own][TreeName#recentDays] until the generation is
/// trimmed, and a reader of an older snapshot leaves the later ones out. Applying the start of a
/// generation and then all of it is the same as applying all of it, so layers may overlap like
/// that.
///
/// @param losses as for a [DayScan]
public record DayLayers(
    List<Run> runs, List<DayRecords> arrays, DamagedScan.@Nullable Losses losses) {
  /// With all that a view has, and then some more.
  public static DayLayers newest(View view, List<DayRecords> more) {
    List<DayRecords> arrays = new ArrayList<>();
    view.memory().memtables().forEach(memtable -> arrays.addAll(memtable.days()));
    arrays.addAll(more);
    return new DayLayers(runsThrough(Long.MAX_VALUE, view.index()), arrays, null);
  }

  /// For a snapshot that can be read.
  public static DayLayers at(long snapshot, Index index, List<Memtable> memtables)
      throws IOException {
    SortedMap<Long, Generation> generations = new TreeMap<>();
    Stream.concat(index.generations().stream(), memtables.stream().map(Memtable::generation))
        .forEach(each -> generations.put(each.number(), each));
    List<DayRecords> arrays = new ArrayList<>();
    for (Generation each : generations.values()) {
      boolean inRuns = each.last() <= snapshot && each.number() <= index.flushedGeneration();
      if (each.first() <= snapshot && !inRuns) {
        arrays.add(loggedIn(each, snapshot));
      }
    }
    return new DayLayers(runsThrough(snapshot, index), arrays, null);
  }

  private static List<Run> runsThrough(long snapshot, Index index) {
    return index.trees().entrySet().stream()
        .filter(tree -> tree.getKey().holdsDays() && tree.getKey().number() <= snapshot)
        .flatMap(tree -> tree.getValue().runs())
        .toList();
  }

  /// The effect of a generation's snapshots up to one.
  public static DayRecords loggedIn(Generation generation, long through) throws IOException {
    var format = new LogFormat();
    List<DayRecords> logged = new ArrayList<>();
    generation
        .log()
        .read(
            generation.first() - 1,
            (snapshot, content) -> {
              if (snapshot <= through) {
                logged.add(in(format.read(content)));
              }
              return snapshot < through;
            });
    return DayRecords.inTurn(logged);
  }

  /// What some entries do to the days.
  public static DayRecords in(List<LogEntry> entries) {
    DayRecords all = DayRecords.EMPTY;
    for (LogEntry entry : entries) {
      all = entry instanceof LogEntry.Dated(DayRecords days) ? all.then(days) : all;
    }
    return all;
  }

  /// As [Delta#push].
  public static List<DayRecords> push(List<DayRecords> older, DayRecords newest) {
    if (newest.size() == 0) {
      return older;
    }
    List<DayRecords> all = new ArrayList<>(older);
    DayRecords top = newest;
    while (!all.isEmpty() && Delta.mergesWith(all.getLast().size(), top.size())) {
      top = all.removeLast().then(top);
    }
    all.add(top);
    return all;
  }

  public DayLayers passingOver(DamagedScan.Losses damage) {
    return new DayLayers(runs, arrays, damage);
  }

  /// Those that have any record. It reads them all.
  public RoaringBitmap segments() {
    var segments = new RoaringBitmap();
    Stream.concat(runs.stream().map(DayScan::new), arrays.stream().map(DaySource::of))
        .forEach(
            source -> {
              while (source.has(1)) {
                long key = source.records[source.at];
                segments.add(Records.major(key));
                source.at =
                    Records.gallop(source.records, source.at, source.end, key | ~Records.MAJOR);
              }
            });
    return segments;
  }

  /// Those of some ascending segments whose header has a day.
  public RoaringBitmap withHeaders(int[] segments) {
    var headed = new RoaringBitmap();
    DayRecords found =
        segments.length == 0
            ? DayRecords.EMPTY
            : read(new KeyRanges(segments, 0, 0), 2 * segments.length).orElseThrow();
    for (int i = 0; i < found.size(); i++) {
      if (DayRecords.isHeader(found.keys()[i]) && found.updates()[i] != DayRecords.CLEAR) {
        headed.add(Records.major(found.keys()[i]));
      }
    }
    return headed;
  }

  public boolean isEmpty() {
    return runs.isEmpty() && arrays.isEmpty();
  }

  /// The effect of all the layers on some ranges. It is empty if that would take more than about
  /// `most` records in the heap.
  public Optional<DayRecords> read(KeyRanges ranges, int most) {
    long start = ranges.startOf(0);
    long end = ranges.end();
    List<DayRecords> read = List.of();
    for (int layer = 0; layer < runs.size() + arrays.size(); layer++) {
      var collector = new DayCollector(ranges, most);
      if (layer >= runs.size()) {
        DayRecords array = arrays.get(layer - runs.size());
        collector.offer(array, array.size());
      } else if (runs.get(layer).first() < end && runs.get(layer).last() >= start) {
        new DayScan(runs.get(layer), losses).offerTo(collector);
      }
      read = push(read, collector.records());
      if (read.stream().mapToLong(DayRecords::size).sum() > 2L * most) {
        read = List.of(DayRecords.inTurn(read));
      }
      if (read.stream().anyMatch(each -> each.size() > most)) {
        return Optional.empty();
      }
    }
    return Optional.of(DayRecords.inTurn(read));
  }
}
