package reach.manifest.machine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import reach.manifest.machine.SnapshotTimes.Point;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The spells in which the catalog's wall clock ran steadily. Between two, it was set, or the
/// cluster was down. The catalog's ticks bring it a time twice a second, even while nothing
/// changes, so it knows which times the clock has shown. See journal/times-of-snapshots.md.
///
/// It is stored as a count, and each [Spell] in 32 bytes.
final class ClockSpells {
  /// The voters' clocks, and so two leaders' times, may differ by this much. From format level 10
  /// the time stands still in place of so small a fall.
  static final long JITTER_MILLIS = 1_000;

  private static final long LONGEST_STEP_MILLIS = 5_000;
  private static final int MOST = 10_000;

  /// @param firstSnapshot the newest when it began
  /// @param lastSnapshot the newest when it ended
  record Spell(long fromMillis, long toMillis, long firstSnapshot, long lastSnapshot) {
    boolean showed(long wallMillis) {
      return fromMillis <= wallMillis && wallMillis <= toMillis;
    }
  }

  private final List<Spell> spells = new ArrayList<>();

  /// Where only snapshots have times, a jump forward looks like a pause. So a spell ends only at a
  /// fall, and at the step that makes up for one.
  static ClockSpells ofSnapshots(List<Point> points) {
    var clock = new ClockSpells();
    long highest = Long.MIN_VALUE;
    for (Point point : points) {
      boolean isBehind = !clock.isEmpty() && clock.spells.getLast().toMillis < highest;
      clock.add(point, isBehind && point.wallMillis() > highest ? 0 : Long.MAX_VALUE);
      highest = Math.max(highest, point.wallMillis());
    }
    return clock;
  }

  boolean isEmpty() {
    return spells.isEmpty();
  }

  /// Takes in the time, and the snapshot that is the newest.
  void add(Point now) {
    add(now, LONGEST_STEP_MILLIS);
  }

  private void add(Point now, long longestStep) {
    Spell last = spells.isEmpty() ? null : spells.getLast();
    long step = last == null ? 0 : now.wallMillis() - last.toMillis;
    if (last == null || step < -JITTER_MILLIS || step > longestStep) {
      long before = last == null ? now.snapshot() : last.lastSnapshot;
      spells.add(new Spell(now.wallMillis(), now.wallMillis(), before, now.snapshot()));
    } else {
      long toMillis = Math.max(last.toMillis, now.wallMillis());
      spells.set(
          spells.size() - 1,
          new Spell(last.fromMillis, toMillis, last.firstSnapshot, now.snapshot()));
    }
    if (spells.size() > MOST) {
      spells.removeFirst();
    }
  }

  List<Spell> showing(long wallMillis) {
    return spells.stream().filter(spell -> spell.showed(wallMillis)).toList();
  }

  /// The snapshots that a time may mean if it came while the clock did not show it.
  /// [SnapshotTimes#NONE] stands for one from before all that is known.
  List<Long> hiddenAt(long wallMillis) {
    return showing(wallMillis).isEmpty() ? around(wallMillis) : inOutages(wallMillis);
  }

  /// The newest at the nearest readings on both sides. They are the same unless the clock showed
  /// other times between them.
  private List<Long> around(long wallMillis) {
    if (spells.isEmpty() || wallMillis < spells.getFirst().fromMillis) {
      return List.of(SnapshotTimes.NONE);
    }
    Spell before =
        spells.stream()
            .filter(spell -> spell.toMillis < wallMillis)
            .max(Comparator.comparingLong(Spell::toMillis))
            .orElseThrow();
    long after =
        spells.stream()
            .skip(spells.lastIndexOf(before))
            .filter(spell -> spell.fromMillis > wallMillis)
            .min(Comparator.comparingLong(Spell::fromMillis))
            .map(Spell::firstSnapshot)
            .orElse(spells.getLast().lastSnapshot);
    return List.of(before.lastSnapshot, after);
  }

  /// A jump past a time that was also shown comes with a fall, of which it is the cause or the
  /// cure. But one that is shorter than the fall was an outage. And the time before the first spell
  /// is real too, if a later jump has undone the fall.
  private List<Long> inOutages(long wallMillis) {
    long fall =
        jumps()
            .filter(at -> after(at) <= wallMillis && wallMillis < before(at))
            .mapToLong(at -> before(at) - after(at) - 2 * LONGEST_STEP_MILLIS)
            .max()
            .orElse(0);
    var found = new ArrayList<Long>();
    jumps()
        .filter(at -> before(at) < wallMillis && wallMillis < after(at))
        .filter(at -> after(at) - before(at) < fall)
        .forEach(at -> found.add(spells.get(at).firstSnapshot));
    if (wallMillis < spells.getFirst().fromMillis
        && jumps().anyMatch(at -> after(at) - before(at) >= Math.max(0, fall))) {
      found.add(SnapshotTimes.NONE);
    }
    return found;
  }

  /// Each by the index of the spell that follows it.
  private IntStream jumps() {
    return IntStream.range(1, spells.size());
  }

  private long before(int jump) {
    return spells.get(jump - 1).toMillis;
  }

  private long after(int jump) {
    return spells.get(jump).fromMillis;
  }

  Consumer<WireWriter> capture() {
    List<Spell> all = List.copyOf(spells);
    return out -> {
      out.writeVarint(all.size());
      for (Spell spell : all) {
        out.writeLong(spell.fromMillis);
        out.writeLong(spell.toMillis);
        out.writeLong(spell.firstSnapshot);
        out.writeLong(spell.lastSnapshot);
      }
    };
  }

  void read(WireReader in) {
    for (int left = in.readCount(4 * Long.BYTES); left > 0; left--) {
      spells.add(new Spell(in.readLong(), in.readLong(), in.readLong(), in.readLong()));
    }
  }
}
