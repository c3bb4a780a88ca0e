package reach.manifest.machine;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.IdempotencyKey;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A spell in which overtaken changes are sent again, while those that would overtake them wait.
/// Its members all began before it did, so none bars another. It ends once they have all ended, or
/// when its time is up. Only progress depends on that time, and never the order of changes.
///
/// @param mark its members' next fences have at least this
/// @param kinds what its members do
/// @param millis how long it may hold a change back
/// @param endsAtMillis by the catalog's time, or 0 until the next tick
record Turn(
    long mark, List<IdempotencyKey> members, Set<Kind> kinds, long millis, long endsAtMillis) {
  /// Well within a request's 30 s.
  static final long MAX_MILLIS = 16_000;

  private static final long LEAST_MILLIS = 1_000;
  private static final int MAX_DOUBLINGS = 4;
  private static final int MAX_MEMBERS = 4_096;

  Turn(long mark) {
    this(mark, List.of(), Set.of(), 0, 0);
  }

  /// A proxy can hide how long an upload takes, so the time doubles whenever it was too short.
  ///
  /// @param tookMillis how long the gateway has seen the overtaken attempt take
  static long millisFor(long tookMillis, int overtaken) {
    long once = LEAST_MILLIS + Math.clamp(tookMillis, 0, MAX_MILLIS);
    return Math.min(MAX_MILLIS, once << Math.min(overtaken, MAX_DOUBLINGS));
  }

  Turn with(IdempotencyKey key, List<Kind> does, long needsMillis) {
    if (members.contains(key) || members.size() == MAX_MEMBERS) {
      return needing(needsMillis);
    }
    var allKinds = EnumSet.copyOf(does);
    allKinds.addAll(kinds);
    List<IdempotencyKey> all = Stream.concat(members.stream(), Stream.of(key)).toList();
    return new Turn(mark, all, allKinds, millis, endsAtMillis).needing(needsMillis);
  }

  private Turn needing(long needsMillis) {
    return needsMillis > millis ? new Turn(mark, members, kinds, needsMillis, 0) : this;
  }

  /// Null if that ends it.
  @Nullable Turn without(IdempotencyKey key) {
    List<IdempotencyKey> left = members.stream().filter(other -> !other.equals(key)).toList();
    return left.isEmpty() ? null : new Turn(mark, left, kinds, millis, endsAtMillis);
  }

  /// Null if its time is up.
  @Nullable Turn at(long nowMillis) {
    if (endsAtMillis == 0) {
      return new Turn(mark, members, kinds, millis, nowMillis + millis);
    }
    return nowMillis < endsAtMillis ? this : null;
  }

  static void write(@Nullable Turn turn, WireWriter out) {
    out.writeVarint(turn == null ? 0 : turn.members.size());
    if (turn != null) {
      for (IdempotencyKey key : turn.members) {
        out.writeLong(key.high());
        out.writeLong(key.low());
        out.writeLong(key.digest());
      }
      out.writeVarint(turn.kinds.size());
      turn.kinds.stream().sorted().forEach(kind -> out.writeText(kind.name()));
      out.writeVarint(turn.mark);
      out.writeVarint(turn.millis);
      out.writeLong(turn.endsAtMillis);
    }
  }

  static @Nullable Turn read(WireReader in) {
    List<IdempotencyKey> members = new ArrayList<>();
    for (int left = in.readCount(3 * Long.BYTES); left > 0; left--) {
      members.add(new IdempotencyKey(in.readLong(), in.readLong(), in.readLong()));
    }
    if (members.isEmpty()) {
      return null;
    }
    var kinds = EnumSet.noneOf(Kind.class);
    for (int left = in.readCount(1); left > 0; left--) {
      kinds.add(Kind.valueOf(in.readText()));
    }
    return new Turn(in.readVarint(), members, kinds, in.readVarint(), in.readLong());
  }
}
