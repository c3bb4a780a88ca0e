package reach.manifest;

import static reach.base.Checks.invariant;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The idempotency keys of recent commits, oldest first.
///
/// In a checkpoint it is a count, and for each key three 8-byte hashes, and then as varints how
/// much its snapshot and its time exceed those of the key before.
final class KeyTable {
  /// They take 54 MB of a checkpoint, which must fit in one message.
  static final int MAX_KEYS = 2_000_000;

  /// Clients are promised an hour, and ten minutes when the table is full. They count from their
  /// answer, which comes less than a minute after the commit.
  static final long USUAL_MILLIS = Duration.ofMinutes(61).toMillis();

  static final long LEAST_MILLIS = Duration.ofMinutes(11).toMillis();

  private static final int MIN_WIRE_BYTES = 26;
  private static final int TABLES = 64;

  private record Entry(long high, long low, long digest, long snapshot, long timeMillis) {
    Entry(IdempotencyKey key, long snapshot, long timeMillis) {
      this(key.high(), key.low(), key.digest(), snapshot, timeMillis);
    }
  }

  private static final class ByName implements Hash.Strategy<Entry> {
    @Override
    public int hashCode(@Nullable Entry entry) {
      return entry == null ? 0 : Long.hashCode(entry.low());
    }

    @Override
    public boolean equals(@Nullable Entry one, @Nullable Entry other) {
      if (one == null || other == null) {
        return one == null && other == null;
      }
      return one.high() == other.high() && one.low() == other.low();
    }
  }

  /// The order is kept apart from the hash table, because an array can be copied at once. Walking a
  /// full linked table took half a second.
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /// Many hash tables, because commands would wait 0.2 s for a single one to grow.
  private final List<ObjectOpenCustomHashSet<Entry>> byName =
      Stream.generate(() -> new ObjectOpenCustomHashSet<>(new ByName())).limit(TABLES).toList();

  /// @param joining how many keys would be added, this one included
  Verdict judge(IdempotencyKey key, int joining, long nowMillis) {
    Entry first = tableOf(key.high()).get(new Entry(key, 0, 0));
    if (first == null) {
      return hasRoomFor(joining, nowMillis)
          ? Verdict.NEW
          : Verdict.refuse(
              Reason.OVERLOADED,
              "the cluster has had two million idempotency keys in ten minutes; send fewer, larger batches");
    }
    return first.digest() == key.digest()
        ? Verdict.replay(first.snapshot())
        : Verdict.refuse(
            Reason.KEY_REUSED,
            "this Idempotency-Key was used for a request with another path, query or body");
  }

  private boolean hasRoomFor(int joining, long nowMillis) {
    var oldest = entries.iterator();
    for (int excess = entries.size() + joining - MAX_KEYS; excess > 0; excess--) {
      if (nowMillis - oldest.next().timeMillis() < LEAST_MILLIS) {
        return false;
      }
    }
    return true;
  }

  /// Adds a key that was judged new.
  void add(IdempotencyKey key, long snapshot, long nowMillis) {
    var entry = new Entry(key, snapshot, nowMillis);
    invariant(tableOf(key.high()).add(entry), "a key would take effect twice");
    entries.addLast(entry);
    if (entries.size() > MAX_KEYS) {
      removeOldest();
    }
  }

  void advanceTime(long nowMillis) {
    while (!entries.isEmpty() && nowMillis - entries.getFirst().timeMillis() > USUAL_MILLIS) {
      removeOldest();
    }
  }

  private void removeOldest() {
    Entry oldest = entries.removeFirst();
    tableOf(oldest.high()).remove(oldest);
  }

  private ObjectOpenCustomHashSet<Entry> tableOf(long high) {
    return byName.get(Math.floorMod(high, TABLES));
  }

  /// Returns what writes the keys as they are now, whatever changes meanwhile.
  Consumer<WireWriter> capture() {
    var copy = new ArrayList<>(entries);
    return out -> write(copy, out);
  }

  private static void write(List<Entry> entries, WireWriter out) {
    out.writeVarint(entries.size());
    long snapshot = 0;
    long timeMillis = 0;
    for (Entry entry : entries) {
      out.writeLong(entry.high());
      out.writeLong(entry.low());
      out.writeLong(entry.digest());
      out.writeVarint(entry.snapshot() - snapshot);
      out.writeVarint(entry.timeMillis() - timeMillis);
      snapshot = entry.snapshot();
      timeMillis = entry.timeMillis();
    }
  }

  static KeyTable read(WireReader in) {
    var table = new KeyTable();
    int count = in.readCount(MIN_WIRE_BYTES);
    table.byName.forEach(part -> part.ensureCapacity(count / TABLES));
    long snapshot = 0;
    long timeMillis = 0;
    for (int i = 0; i < count; i++) {
      var key = new IdempotencyKey(in.readLong(), in.readLong(), in.readLong());
      snapshot += in.readVarint();
      timeMillis += in.readVarint();
      table.add(key, snapshot, timeMillis);
    }
    return table;
  }
}
