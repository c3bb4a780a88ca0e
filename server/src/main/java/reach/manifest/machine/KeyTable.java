package reach.manifest.machine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static reach.base.Checks.invariant;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectIterators;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.manifest.IdempotencyKey;
import reach.manifest.Verdict;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The idempotency keys of recent requests, oldest first, and how each request ended.
///
/// In a checkpoint it is a count, and for each key three 8-byte hashes, and then as varints how
/// much its snapshot, its time and its mark exceed those of the key before, and its ending. Then
/// comes the mark of the newest forgotten key. Releases before 0.6.0 wrote no marks or endings.
/// Last come a count and the [Figures].
public final class KeyTable {
  /// They take 58 MB of a checkpoint, of which a voter holds several copies at once.
  static final int MAX_KEYS = 2_000_000;

  /// Clients are promised an hour, and ten minutes when the table is full. They count from their
  /// answer, which comes less than a minute after the commit.
  static final long USUAL_MILLIS = Duration.ofMinutes(61).toMillis();

  static final long LEAST_MILLIS = Duration.ofMinutes(11).toMillis();

  private static final int MIN_WIRE_BYTES = 26;
  private static final int TABLES = 64;

  /// The refusals that may depend on the moment at which a copy is judged. The order is stored.
  public static final List<Reason> REMEMBERED =
      List.of(
          Reason.MALFORMED,
          Reason.NOT_FOUND,
          Reason.CONFLICT,
          Reason.TOO_LARGE,
          Reason.SNAPSHOT_EXPIRED,
          Reason.FUTURE_SNAPSHOT);

  /// How a checkpoint holds the keys' figures.
  enum Figures {
    /// Before release 0.7.0.
    NONE,
    /// Each as its key's two hashes and itself, in 8 bytes each.
    BY_NAME,
    /// Each as two varints: how many keys before its own have none, and itself.
    BY_PLACE
  }

  /// When a request ended.
  ///
  /// @param mark of the [FenceTable]
  record Moment(long snapshot, long timeMillis, long mark) {}

  /// @param ending 0 if the request made the snapshot. An odd one is twice an index of
  ///   [#REMEMBERED] plus one, and an even one is twice the number that a setting was answered
  ///   with.
  private record Entry(
      long high, long low, long digest, long snapshot, long timeMillis, long mark, int ending) {
    Entry(IdempotencyKey key, Moment at, int ending) {
      this(key.high(), key.low(), key.digest(), at.snapshot, at.timeMillis, at.mark, ending);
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

  /// In tables as [#byName] is; see [reach.manifest.Command.NoteFigure]. Every key may have one.
  private final List<Object2LongOpenHashMap<Entry>> figures =
      Stream.generate(Object2LongOpenHashMap<Entry>::new).limit(TABLES).toList();

  private long forgottenThrough;

  /// @param joining how many keys would be added, this one included
  Verdict judge(IdempotencyKey key, int joining, long nowMillis) {
    Entry refused = find(refusalOf(key));
    if (refused != null) {
      return Verdict.refuse(
          REMEMBERED.get(refused.ending() / 2),
          "this request was refused before under this Idempotency-Key; to have it judged again, use a new key");
    }
    Entry first = find(key);
    if (first == null) {
      return hasRoomFor(joining, nowMillis)
          ? Verdict.NEW
          : Verdict.refuse(
              Reason.OVERLOADED,
              "the cluster has had two million idempotency keys in ten minutes; send fewer, larger batches");
    }
    return first.digest() == key.digest()
        ? Verdict.replay(first.ending() == 0 ? first.snapshot() : first.ending() / 2)
        : Verdict.refuse(
            Reason.KEY_REUSED,
            "this Idempotency-Key was used for a request with another path, query or body");
  }

  /// Whether a request has taken effect under the key, or this one has been refused under it.
  boolean remembers(IdempotencyKey key) {
    return find(key) != null || find(refusalOf(key)) != null;
  }

  private @Nullable Entry find(IdempotencyKey key) {
    return tableOf(key.high()).get(new Entry(key.high(), key.low(), 0, 0, 0, 0, 0));
  }

  /// A refusal is filed under the key and the request together, so the key stays free for another.
  private static IdempotencyKey refusalOf(IdempotencyKey key) {
    return new IdempotencyKey(key.high() ^ key.digest(), ~key.low(), key.digest());
  }

  /// The mark of the newest key that is forgotten.
  long forgottenThrough() {
    return forgottenThrough;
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

  /// Adds a key that was judged new, and whose request has made a snapshot.
  void add(IdempotencyKey key, Moment at) {
    add(new Entry(key, at, 0));
  }

  /// The same for a request that has changed a setting.
  ///
  /// @param number positive; a replay gets it in place of a snapshot
  void addSetting(IdempotencyKey key, Moment at, int number) {
    add(new Entry(key, at, 2 * number));
  }

  /// The same for a request that is refused for good.
  void addRefusal(IdempotencyKey key, Moment at, Reason reason) {
    add(new Entry(refusalOf(key), at, 2 * REMEMBERED.indexOf(reason) + 1));
  }

  /// Returns the key's first figure. One that is not remembered keeps none.
  long note(IdempotencyKey key, long figure) {
    Entry first = find(key);
    return first == null || first.digest() != key.digest() ? figure : note(first, figure);
  }

  private long note(Entry entry, long figure) {
    var table = figures.get(tableIndex(entry.high()));
    table.putIfAbsent(entry, figure);
    return table.getLong(entry);
  }

  private void add(Entry entry) {
    invariant(tableOf(entry.high()).add(entry), "a key would take effect twice");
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
    figures.get(tableIndex(oldest.high())).removeLong(oldest);
    forgottenThrough = oldest.mark();
  }

  private ObjectOpenCustomHashSet<Entry> tableOf(long high) {
    return byName.get(tableIndex(high));
  }

  private static int tableIndex(long high) {
    return Math.floorMod(high, TABLES);
  }

  /// Returns what writes the keys as they are now, whatever changes meanwhile.
  Consumer<WireWriter> capture(Figures form) {
    var copy = new ArrayList<>(entries);
    long forgotten = forgottenThrough;
    var noted = figures.stream().map(Object2LongOpenHashMap::clone).toList();
    return out -> {
      write(copy, out);
      out.writeVarint(forgotten);
      out.writeVarint(noted.stream().mapToInt(Object2LongOpenHashMap::size).sum());
      int skipped = 0;
      for (Entry entry : copy) {
        var table = noted.get(tableIndex(entry.high()));
        if (!table.containsKey(entry)) {
          skipped++;
        } else if (form == Figures.BY_PLACE) {
          out.writeVarint(skipped);
          out.writeVarint(table.getLong(entry));
          skipped = 0;
        } else {
          out.writeLong(entry.high());
          out.writeLong(entry.low());
          out.writeLong(table.getLong(entry));
        }
      }
    };
  }

  private static void write(List<Entry> entries, WireWriter out) {
    out.writeVarint(entries.size());
    long snapshot = 0;
    long timeMillis = 0;
    long mark = 0;
    for (Entry entry : entries) {
      out.writeLong(entry.high());
      out.writeLong(entry.low());
      out.writeLong(entry.digest());
      out.writeVarint(entry.snapshot() - snapshot);
      out.writeVarint(entry.timeMillis() - timeMillis);
      out.writeVarint(entry.mark() - mark);
      out.writeVarint(entry.ending());
      mark = entry.mark();
      snapshot = entry.snapshot();
      timeMillis = entry.timeMillis();
    }
  }

  /// @param hasEndings false for what releases before 0.6.0 wrote
  static KeyTable read(WireReader in, boolean hasEndings, Figures form) {
    var table = new KeyTable();
    int count = in.readCount(MIN_WIRE_BYTES);
    table.byName.forEach(part -> part.ensureCapacity(count / TABLES));
    long snapshot = 0;
    long timeMillis = 0;
    long mark = 0;
    for (int i = 0; i < count; i++) {
      var key = new IdempotencyKey(in.readLong(), in.readLong(), in.readLong());
      snapshot += in.readVarint();
      timeMillis += in.readVarint();
      mark += hasEndings ? in.readVarint() : 0;
      int ending = hasEndings ? (int) in.readVarint() : 0;
      table.add(new Entry(key, new Moment(snapshot, timeMillis, mark), ending));
    }
    table.forgottenThrough = hasEndings ? in.readVarint() : 0;
    Iterator<Entry> inOrder = table.entries.iterator();
    for (int left = form == Figures.NONE ? 0 : in.readCount(2); left > 0; left--) {
      if (form == Figures.BY_PLACE) {
        ObjectIterators.asObjectIterator(inOrder).skip(Math.toIntExact(in.readVarint()));
        long _ = table.note(inOrder.next(), in.readVarint());
      } else {
        Entry named = table.find(new IdempotencyKey(in.readLong(), in.readLong(), 0));
        long _ = table.note(requireNonNull(named), in.readLong());
      }
    }
    return table;
  }
}
