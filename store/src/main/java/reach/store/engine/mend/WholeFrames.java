package reach.store.engine.mend;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.days.DayRecords;
import reach.store.engine.apply.JoinedChanges;
import reach.store.engine.state.DayLayers;
import reach.store.engine.state.Generation;
import reach.store.file.FramePatcher;
import reach.store.file.StoreFile;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;

/// Joins another copy's [parts][reach.store.engine.apply.Draft] of a snapshot into the one frame of
/// a copy that applied it whole. The result is a guess, which [LogGaps] checks.
final class WholeFrames {
  /// Parts are sparser than the whole, and so take more bytes for the same changes.
  private static final int PARTS_TO_WHOLE = 4;

  private WholeFrames() {}

  /// One copy's part of [Donors#parts].
  static List<byte[]> partsIn(List<StoreFile> logs, Donors.Stretch stretch) {
    List<byte[]> parts = new ArrayList<>();
    for (StoreFile log : logs) {
      try (var frames = FramePatcher.open(log, Long.MAX_VALUE)) {
        frames.forEachSound(
            head -> LogGaps.isIn(stretch, head),
            (content, at) -> {
              if (at == 0) {
                parts.add(content);
              }
            });
      } catch (IOException | InternalError _) {
        // It may have been no part.
      }
      if (parts.stream().mapToLong(content -> content.length).sum() > stretch.bytes()) {
        return List.of();
      }
    }
    return parts;
  }

  /// A log's damaged frames, as far as they can be read.
  static List<FramePatcher.Found> damagedIn(Generation generation) {
    try (var frames = FramePatcher.open(generation.log().file(), generation.logBytes())) {
      return frames.all().filter(frame -> !frame.isSound()).toList();
    } catch (IOException | InternalError _) {
      return List.of();
    }
  }

  /// As [Donors#logged], once with each copy's parts joined.
  static List<NavigableMap<Long, byte[]>> offers(
      Donors.Stretch stretch, Donors donors, List<FramePatcher.Found> damaged) {
    var wider =
        new Donors.Stretch(stretch.after(), stretch.before(), PARTS_TO_WHOLE * stretch.bytes());
    List<NavigableMap<Long, byte[]>> logged = donors.logged(stretch);
    List<NavigableMap<Long, byte[]>> offers = new ArrayList<>();
    for (List<byte[]> parts : donors.parts(wider)) {
      Map<Long, byte[]> whole = joined(parts);
      whole.replaceAll(
          (_, sum) ->
              damaged.stream()
                  .flatMap(frame -> SplitChanges.mend(frame, sum).stream())
                  .findFirst()
                  .orElse(sum));
      for (NavigableMap<Long, byte[]> frames : logged) {
        offers.add(new TreeMap<>(frames));
        offers.getLast().putAll(whole);
      }
    }
    return offers;
  }

  private static Map<Long, byte[]> joined(List<byte[]> parts) {
    Map<Long, byte[]> whole = new TreeMap<>();
    parts.stream()
        .collect(groupingBy(LogFormat::snapshotOf))
        .forEach(
            (snapshot, contents) -> {
              if (contents.size() > 1) {
                try {
                  whole.put(snapshot, joined(snapshot, contents));
                } catch (Refusal _) {
                  // That copy lacks a part, or has them out of order. Others may do.
                }
              }
            });
    return whole;
  }

  private static byte[] joined(long snapshot, List<byte[]> parts) {
    var format = new LogFormat();
    List<Households> numbered = new ArrayList<>();
    List<LogEntry> entries = new ArrayList<>();
    for (byte[] part : parts) {
      for (LogEntry entry : format.read(part)) {
        if (entry instanceof LogEntry.Numbered(Households households)) {
          numbered.add(households);
        } else {
          entries.add(entry);
        }
      }
    }
    DayRecords days = DayLayers.in(entries);
    if (entries.removeIf(LogEntry.Dated.class::isInstance)) {
      entries.add(new LogEntry.Dated(days));
    }
    if (!numbered.isEmpty()) {
      entries.add(new LogEntry.Numbered(Households.concatenate(numbered)));
    }
    return format.write(snapshot, JoinedChanges.first(entries));
  }
}
