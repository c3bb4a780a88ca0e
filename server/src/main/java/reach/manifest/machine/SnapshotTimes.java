package reach.manifest.machine;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// When the snapshots that can be pinned were committed. If they are very many, it keeps an even
/// sample of them.
final class SnapshotTimes {
  static final int MOST = 20_000;

  private record Point(long wallMillis, long snapshot) {}

  private final Deque<Point> points = new ArrayDeque<>();

  /// Notes the newest snapshot, unless it has it already.
  void add(long wallMillis, long snapshot, long horizon) {
    if (!points.isEmpty() && points.getLast().snapshot == snapshot) {
      return;
    }
    points.addLast(new Point(wallMillis, snapshot));
    while (points.getFirst().snapshot < horizon) {
      points.removeFirst();
    }
    if (points.size() > MOST) {
      thin();
    }
  }

  /// The newest that is known to have been committed by then. Refuses if it cannot be pinned.
  long pinnableAt(long wallMillis, long horizon) {
    return points.reversed().stream()
        .filter(point -> point.wallMillis <= wallMillis && point.snapshot >= horizon)
        .mapToLong(Point::snapshot)
        .findFirst()
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.SNAPSHOT_EXPIRED,
                    "no snapshot that can still be pinned is known from %s or before"
                        .formatted(Instant.ofEpochMilli(wallMillis))));
  }

  /// Drops the points that their successors followed soonest, so that those stay which stood for
  /// longest. No two neighbours go at once.
  private void thin() {
    List<Point> all = List.copyOf(points);
    long[] spans = new long[all.size() - 2];
    for (int at = 1; at < all.size() - 1; at++) {
      spans[at - 1] = Math.abs(all.get(at + 1).wallMillis - all.get(at - 1).wallMillis);
    }
    long median = Arrays.stream(spans).sorted().toArray()[spans.length / 2];
    points.clear();
    points.add(all.getFirst());
    for (int at = 1; at < all.size(); at++) {
      if (at < all.size() - 1 && spans[at - 1] <= median) {
        at++;
      }
      points.add(all.get(at));
    }
  }

  Consumer<WireWriter> capture() {
    List<Point> all = List.copyOf(points);
    return out -> {
      out.writeLongs(all.stream().mapToLong(Point::wallMillis).toArray());
      out.writeLongs(all.stream().mapToLong(Point::snapshot).toArray());
    };
  }

  static SnapshotTimes read(WireReader in) {
    var times = new SnapshotTimes();
    long[] millis = in.readLongs();
    long[] snapshots = in.readLongs();
    for (int at = 0; at < millis.length; at++) {
      times.points.add(new Point(millis[at], snapshots[at]));
    }
    return times;
  }
}
