package reach.manifest.machine;

import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Skip;
import reach.manifest.machine.ClockSpells.Spell;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Finds the snapshot that was the newest at a time, and never guesses between two.
///
/// Format level 9 keeps only the [SampledTimes]. From level 10 those hold what has no room among
/// the [ExactTimes], and the [ClockSpells] are kept too.
final class SnapshotTimes {
  /// Older than any that can be pinned.
  static final long NONE = -1;

  record Point(long wallMillis, long snapshot) {}

  private final SampledTimes sampled;
  private final ExactTimes exact = new ExactTimes();
  private ClockSpells clock = new ClockSpells();

  SnapshotTimes(SampledTimes sampled) {
    this.sampled = sampled;
  }

  /// Notes the time and the newest snapshot, after each command.
  void add(Point now, long horizon, boolean atFourthLevel) {
    if (!atFourthLevel) {
      sampled.add(now, horizon);
      return;
    }
    clock = spells();
    clock.add(now);
    if (!exact.isEmpty() || !sampled.endsWith(now.snapshot)) {
      exact.add(now, horizon).forEach(old -> sampled.add(old, horizon));
    }
    sampled.dropBefore(horizon);
  }

  private ClockSpells spells() {
    return clock.isEmpty() ? ClockSpells.ofSnapshots(sampled.points()) : clock;
  }

  /// Refuses if that snapshot cannot be pinned, or if the time may mean several.
  long pinnableAt(long wallMillis, long horizon) {
    ClockSpells spells = spells();
    var meant = new TreeSet<>(spells.hiddenAt(wallMillis));
    List<Spell> showing = spells.showing(wallMillis);
    if (!showing.isEmpty()) {
      meant.addAll(within(showing.getFirst(), wallMillis));
      meant.addAll(within(showing.getLast(), wallMillis));
    }
    Instant time = Instant.ofEpochMilli(wallMillis);
    if (meant.last() < horizon) {
      throw new Refusal(
          Reason.SNAPSHOT_EXPIRED,
          "no snapshot that can still be pinned is known from %s or before".formatted(time));
    }
    if (meant.size() > 1) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s may mean %s or snapshot %d, or one between, because the cluster's clock was set, or it had too many snapshots to keep each one's time; give a snapshot's number, which `reach history` shows"
              .formatted(
                  time,
                  meant.first() < horizon ? "an expired snapshot" : "snapshot " + meant.first(),
                  meant.last()));
    }
    return meant.first();
  }

  /// The oldest and the newest that a time within a spell may mean.
  private List<Long> within(Spell spell, long wallMillis) {
    Stream<Point> recent =
        exact.pointsAround(wallMillis, spell.firstSnapshot(), spell.lastSnapshot());
    List<Point> points =
        Stream.concat(sampled.points().stream(), recent)
            .filter(point -> point.snapshot > spell.firstSnapshot())
            .filter(point -> point.snapshot <= spell.lastSnapshot())
            .toList();
    long found = spell.firstSnapshot();
    long next = spell.lastSnapshot() + 1;
    for (Point point : points) {
      if (point.wallMillis > wallMillis) {
        next = point.snapshot;
        break;
      }
      found = point.snapshot;
    }
    // Numbers between two points are of snapshots whose times were dropped, unless they were
    // skipped.
    return List.of(found, next - found >= Skip.SHORTEST ? found : next - 1);
  }

  /// Writes what format level 9 has.
  Consumer<WireWriter> capture() {
    return sampled.capture();
  }

  /// Writes what format level 10 adds: the [ExactTimes] and the [ClockSpells].
  Consumer<WireWriter> captureRest() {
    return exact.capture().andThen(clock.capture());
  }

  void readRest(WireReader in) {
    exact.read(in);
    clock.read(in);
  }
}
