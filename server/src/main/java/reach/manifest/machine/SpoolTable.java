package reach.manifest.machine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import reach.manifest.Block;
import reach.manifest.Slot;
import reach.manifest.Spool;
import reach.manifest.Spools;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The [Spools] of a [BlockLog].
final class SpoolTable {
  /// By their last snapshots.
  private final TreeMap<Long, Spool> spools = new TreeMap<>();

  private final TreeMap<Integer, Long> floors = new TreeMap<>();
  private long begunMillis = -1;

  int size() {
    return spools.size();
  }

  /// No spool was born after this time, whether or not it was committed.
  long begunMillis() {
    return begunMillis;
  }

  void begin(long nowMillis) {
    begunMillis = nowMillis;
  }

  /// Where the first begins, if there is one.
  Optional<Long> start() {
    return Optional.ofNullable(spools.firstEntry()).map(first -> first.getValue().after());
  }

  Optional<Long> floor(int group) {
    return Optional.ofNullable(floors.get(group));
  }

  /// The one that has a group's first slice after a snapshot.
  Optional<Spool> following(int group, long after) {
    return floor(group)
        .filter(floor -> floor <= after)
        .map(_ -> spools.higherEntry(after))
        .map(Map.Entry::getValue);
  }

  Block at(long through) {
    return requireNonNull(spools.get(through)).block();
  }

  boolean hasOneAt(long through) {
    return spools.containsKey(through);
  }

  void set(long through, Block block) {
    spools.computeIfPresent(through, (_, spool) -> spool.with(block));
  }

  void add(Spool spool, List<Integer> groups) {
    spools.put(spool.through(), spool);
    floors.keySet().retainAll(groups);
    groups.forEach(group -> floors.putIfAbsent(group, spool.after()));
  }

  /// Drops and returns those that have nothing after a snapshot.
  List<Spool> dropThrough(long snapshot) {
    Map<Long, Spool> head = spools.headMap(snapshot, true);
    List<Spool> dropped = List.copyOf(head.values());
    head.clear();
    start()
        .ifPresentOrElse(
            start -> floors.replaceAll((_, floor) -> Math.max(floor, start)), floors::clear);
    return dropped;
  }

  Spools view() {
    return new Spools(List.copyOf(spools.values()), Map.copyOf(floors));
  }

  SpoolTable copy() {
    var copy = new SpoolTable();
    copy.spools.putAll(spools);
    copy.floors.putAll(floors);
    copy.begunMillis = begunMillis;
    return copy;
  }

  void write(WireWriter out) {
    out.writeLong(begunMillis);
    Block.writeAll(spools.values().stream().map(Spool::block).toList(), out);
    for (Spool spool : spools.values()) {
      out.writeVarint(spool.after());
      spool.last().write(out);
      out.writeInt(spool.blocks());
      out.writeVarint(spool.replacedBytes());
    }
    out.writeVarint(floors.size());
    floors.forEach(
        (group, floor) -> {
          out.writeInt(group);
          out.writeVarint(floor);
        });
  }

  static SpoolTable read(WireReader in) {
    var table = new SpoolTable();
    table.begunMillis = in.readLong();
    for (Block block : Block.readAll(in)) {
      var spool = new Spool(in.readVarint(), Slot.read(in), in.readInt(), in.readVarint(), block);
      table.spools.put(spool.through(), spool);
    }
    for (int left = in.readCount(Integer.BYTES + 1); left > 0; left--) {
      table.floors.put(in.readInt(), in.readVarint());
    }
    return table;
  }
}
