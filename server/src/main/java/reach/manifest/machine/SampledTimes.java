package reach.manifest.machine;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import reach.manifest.machine.SnapshotTimes.Point;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// When some snapshots that can be pinned were committed. If they are very many, it keeps an even
/// sample of them.
final class SampledTimes {
  static final int MOST = 20_000;

  private final Deque<Point> points = new ArrayDeque<>();

  /// Notes a later snapshot, unless it has it already.
  void add(Point next, long horizon) {
    if (endsWith(next.snapshot())) {
      return;
    }
    points.addLast(next);
    dropBefore(horizon);
    if (points.size() > MOST) {
      thin();
    }
  }

  boolean endsWith(long snapshot) {
    return !points.isEmpty() && points.getLast().snapshot() == snapshot;
  }

  void dropBefore(long horizon) {
    while (!points.isEmpty() && points.getFirst().snapshot() < horizon) {
      points.removeFirst();
    }
  }

  List<Point> points() {
    return List.copyOf(points);
  }

  /// Drops the points that their successors followed soonest, so that those stay which stood for
  /// longest. No two neighbours go at once.
  private void thin() {
    List<Point> all = List.copyOf(points);
    long[] spans = new long[all.size() - 2];
    for (int at = 1; at < all.size() - 1; at++) {
      spans[at - 1] = Math.abs(all.get(at + 1).wallMillis() - all.get(at - 1).wallMillis());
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

  static SampledTimes read(WireReader in) {
    var times = new SampledTimes();
    long[] millis = in.readLongs();
    long[] snapshots = in.readLongs();
    for (int at = 0; at < millis.length; at++) {
      times.points.add(new Point(millis[at], snapshots[at]));
    }
    return times;
  }
}
