package reach.manifest.machine;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reach.manifest.machine.SnapshotTimes.Point;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The time of each of the newest snapshots, in two bytes. It is stored as a count of pages, each
/// as its first time and snapshot in 8 bytes each, and then a count and its steps, as varints.
final class ExactTimes {
  /// They hold four million snapshots: an hour's at a thousand a second, or a week's at six.
  static final int MOST_PAGES = 4_096;

  static final int PAGE_POINTS = 1_024;

  /// Snapshots with consecutive numbers, and times that never fall.
  private static final class Page {
    final Point first;

    /// The milliseconds from each snapshot to the next.
    final CharArrayList steps = new CharArrayList();

    Point last;

    Page(Point first) {
      this.first = first;
      last = first;
    }

    boolean takes(Point next) {
      long step = next.wallMillis() - last.wallMillis();
      return steps.size() + 1 < PAGE_POINTS
          && next.snapshot() == last.snapshot() + 1
          && step == (char) step;
    }

    void add(long stepMillis) {
      steps.add((char) stepMillis);
      last = new Point(last.wallMillis() + stepMillis, last.snapshot() + 1);
    }

    List<Point> points() {
      var points = new ArrayList<>(List.of(first));
      for (char step : steps.toCharArray()) {
        Point before = points.getLast();
        points.add(new Point(before.wallMillis() + step, before.snapshot() + 1));
      }
      return points;
    }
  }

  private final Deque<Page> pages = new ArrayDeque<>();

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /// Notes the newest snapshot, unless it has it already.
  ///
  /// @return the oldest points, if it has no more room for them
  List<Point> add(Point newest, long horizon) {
    Page page = pages.peekLast();
    if (page != null && page.last.snapshot() == newest.snapshot()) {
      return List.of();
    }
    if (page != null && page.takes(newest)) {
      page.add(newest.wallMillis() - page.last.wallMillis());
    } else {
      pages.addLast(new Page(newest));
    }
    while (pages.getFirst().last.snapshot() < horizon) {
      pages.removeFirst();
    }
    return pages.size() > MOST_PAGES ? pages.removeFirst().points() : List.of();
  }

  /// Oldest first. Of a page that has neither the time nor either snapshot within it, it gives only
  /// the two ends, since the catalog waits for it.
  Stream<Point> pointsAround(long wallMillis, long oneSnapshot, long another) {
    return pages.stream()
        .flatMap(
            page ->
                isWithin(wallMillis, page.first.wallMillis(), page.last.wallMillis())
                        || isWithin(oneSnapshot, page.first.snapshot(), page.last.snapshot())
                        || isWithin(another, page.first.snapshot(), page.last.snapshot())
                    ? page.points().stream()
                    : Stream.of(page.first, page.last));
  }

  private static boolean isWithin(long value, long low, long high) {
    return low <= value && value <= high;
  }

  Consumer<WireWriter> capture() {
    List<Point> firsts = pages.stream().map(page -> page.first).toList();
    List<char[]> steps = pages.stream().map(page -> page.steps.toCharArray()).toList();
    return out -> {
      out.writeVarint(firsts.size());
      for (int at = 0; at < firsts.size(); at++) {
        out.writeLong(firsts.get(at).wallMillis());
        out.writeLong(firsts.get(at).snapshot());
        out.writeVarint(steps.get(at).length);
        for (char step : steps.get(at)) {
          out.writeVarint(step);
        }
      }
    };
  }

  void read(WireReader in) {
    for (int left = in.readCount(2 * Long.BYTES); left > 0; left--) {
      var page = new Page(new Point(in.readLong(), in.readLong()));
      for (int steps = in.readCount(1); steps > 0; steps--) {
        page.add(in.readVarint());
      }
      pages.add(page);
    }
  }
}
