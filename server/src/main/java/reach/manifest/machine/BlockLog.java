package reach.manifest.machine;

import static reach.base.Checks.invariant;
import static reach.base.Checks.require;
import static reach.manifest.BlockId.COMMIT_WINDOW_MILLIS;

import com.fasterxml.jackson.annotation.JsonInclude;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Audit;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Restore;
import reach.manifest.Slot;
import reach.manifest.Spool;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The order of blocks from the truncation point on, and the [Spool]s before it.
///
/// A block can be committed only within [BlockId#COMMIT_WINDOW_MILLIS] of the catalog time in its
/// id. An older block is *barred*: it can never be committed, which is what lets a log node delete
/// a block that the log does not name.
///
/// A block's fate is remembered for two windows, so a retry gets the first answer. A writer is told
/// to write its changes again only while it is certain that the block was never committed.
public final class BlockLog {
  /// In place of the snapshot of a block that will never have one.
  static final long REJECTED = 0;

  /// Bounds the catalog's memory. Spools have a bound of their own, of the same size.
  public static final int MAX_BLOCKS = 500_000;

  /// What a checkpoint says of the slots. The names are a stored format.
  ///
  /// @param era that of the truncation point
  /// @param skipped see [#skipped]
  /// @param ended the last slot of each other era that is no longer in the log
  record Numbering(
      long era,
      List<Slot.Break> breaks,
      long skipped,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Slot> ended) {
    static final Numbering PLAIN = new Numbering(0, List.of(), 0, List.of());
  }

  private record Committed(long snapshot, int checksum) {}

  private final List<Block> blocks = new ArrayList<>();
  private final List<Slot> slots = new ArrayList<>();
  private final Set<BlockId> live = new HashSet<>();

  /// The snapshots of each log node's blocks, so that its audit need not read the whole log.
  private final Map<String, LongSet> held = new HashMap<>();

  private final TreeMap<BlockId, Committed> recentCommits = new TreeMap<>();
  private Slot truncated = new Slot(0, 0);
  private SpoolTable spools = new SpoolTable();

  /// By era, the last snapshot that is no longer in the log. It tells an old replica from a stray.
  private final TreeMap<Long, Long> dropped = new TreeMap<>(Map.of(0L, 0L));

  private long skipped;
  private long barredBeforeMillis;

  long truncated() {
    return truncated.snapshot();
  }

  /// Nothing is kept of this snapshot or an earlier one, for any group.
  long keptAfter() {
    return spools.start().orElse(truncated());
  }

  /// See [reach.manifest.Spools#floor].
  long floor(int group) {
    return spools.floor(group).orElse(truncated());
  }

  SpoolTable spools() {
    return spools;
  }

  long snapshot() {
    return slots.isEmpty() ? truncated() : slots.getLast().snapshot();
  }

  /// How far all skips together have taken the numbers.
  long skipped() {
    return skipped;
  }

  /// Whether this log has a slot, or had it before it was truncated.
  boolean has(Slot slot) {
    if (slot.snapshot() < truncated()) {
      // An era's commits are one line, of which this log had all up to some point.
      return slot.snapshot() <= dropped.getOrDefault(slot.era(), -1L);
    }
    int count = Slot.countThrough(slots, slot.snapshot());
    return slot.equals(count == 0 ? truncated : slots.get(count - 1));
  }

  /// The snapshot that a block already has, or [#REJECTED]. Empty if it may be committed now, and
  /// refuses if it may not.
  OptionalLong earlierFate(Block block, @Nullable Long attempt) {
    require(block.addsPairs() && !block.holders().isEmpty(), "a block needs bytes and holders");
    Committed first =
        recentCommits.getOrDefault(block.id(), recentCommits.get(idOf(block, attempt)));
    if (first != null) {
      if (first.checksum() != block.checksum()) {
        throw new Refusal(
            Reason.CONFLICT, "block " + block.id() + " was committed with other contents");
      }
      return OptionalLong.of(first.snapshot());
    }
    if (block.id().bornMillis() < forgottenBeforeMillis()) {
      throw new Refusal(
          Reason.UNAVAILABLE, "the commit was held up for so long that its fate is unknown");
    }
    if (isBarred(block.id())) {
      throw new Refusal(Reason.STALE, "block " + block.id() + " is too old to commit");
    }
    if (blocks.size() >= MAX_BLOCKS) {
      throw new Refusal(Reason.OVERLOADED, "the log is full until every shard replica catches up");
    }
    return OptionalLong.empty();
  }

  /// Appends a block that has no [#earlierFate].
  long commit(Block block, long era) {
    invariant(!live.contains(block.id()), "a block would be committed twice");
    append(block, new Slot(snapshot() + 1, era));
    recentCommits.put(block.id(), new Committed(snapshot(), block.checksum()));
    return snapshot();
  }

  /// Makes sure that a late repeat cannot commit a block whose writer has been told to write again.
  void reject(Block block, @Nullable Long attempt) {
    recentCommits.put(idOf(block, attempt), new Committed(REJECTED, block.checksum()));
  }

  /// An attempt's fate is kept as that of a block of the same age, which no log node has.
  private static BlockId idOf(Block block, @Nullable Long attempt) {
    return attempt == null ? block.id() : new BlockId(block.id().bornMillis(), attempt);
  }

  long appendEmpty(long era) {
    append(Block.EMPTY, new Slot(snapshot() + 1, era));
    return snapshot();
  }

  /// Makes the empty snapshot on which a [reach.manifest.Skip] lands.
  void skipTo(Slot landing) {
    skipped += landing.snapshot() - snapshot();
    append(Block.EMPTY, landing);
  }

  private void append(Block block, Slot slot) {
    blocks.add(block);
    slots.add(slot);
    name(block, slot.snapshot());
  }

  private void name(Block block, long snapshot) {
    if (block.addsPairs()) {
      live.add(block.id());
    }
    block.holders().forEach(node -> heldBy(node).add(snapshot));
  }

  private void unname(Block block, long snapshot) {
    live.remove(block.id());
    block.holders().forEach(node -> heldBy(node).remove(snapshot));
  }

  private LongSet heldBy(String node) {
    return held.computeIfAbsent(node, _ -> new LongOpenHashSet());
  }

  private Block at(long snapshot) {
    return snapshot <= truncated()
        ? spools.at(snapshot)
        : blocks.get(Slot.countThrough(slots, snapshot) - 1);
  }

  private void set(long snapshot, Block block) {
    if (snapshot <= truncated()) {
      spools.set(snapshot, block);
    } else {
      blocks.set(Slot.countThrough(slots, snapshot) - 1, block);
    }
  }

  private boolean hasBlockAt(long snapshot) {
    int count = Slot.countThrough(slots, snapshot);
    return count > 0 ? slots.get(count - 1).snapshot() == snapshot : spools.hasOneAt(snapshot);
  }

  void advanceTime(long timeMillis) {
    barredBeforeMillis = timeMillis - COMMIT_WINDOW_MILLIS;
    recentCommits.headMap(new BlockId(forgottenBeforeMillis(), Long.MIN_VALUE)).clear();
  }

  private long forgottenBeforeMillis() {
    return barredBeforeMillis - COMMIT_WINDOW_MILLIS;
  }

  void truncate(long through) {
    require(through <= snapshot(), "cannot truncate past the newest snapshot");
    int count = Slot.countThrough(slots, through);
    // Stopping exactly at an origin would make the log look whole; see Restore#isOrigin.
    if (count > 0 && !Restore.isOrigin(slots.get(count - 1).snapshot())) {
      dropFirst(count);
    }
    spools.dropThrough(through).forEach(spool -> unname(spool.block(), spool.through()));
  }

  private void dropFirst(int count) {
    for (int i = 0; i < count; i++) {
      noteDropped(slots.get(i));
      unname(blocks.get(i), slots.get(i).snapshot());
    }
    truncated = slots.get(count - 1);
    blocks.subList(0, count).clear();
    slots.subList(0, count).clear();
  }

  /// Truncates the log through a snapshot, and keeps a block with some groups' slices instead.
  void spool(long after, long through, List<Integer> groups, Block block) {
    if (after != truncated() || isBarred(block.id())) {
      throw new Refusal(Reason.STALE, "the spool is out of date");
    }
    if (spools.size() >= MAX_BLOCKS) {
      throw new Refusal(Reason.OVERLOADED, "the log has no room for more spools");
    }
    require(
        through > after && hasBlockAt(through) && !Restore.isOrigin(through),
        "a spool cannot end there");
    require(
        block.addsPairs() && block.id().bornMillis() <= spools.begunMillis(),
        "a spool must be begun before it is written");
    int count = Slot.countThrough(slots, through);
    long bytes = blocks.subList(0, count).stream().mapToLong(Block::bytes).sum();
    dropFirst(count);
    spools.add(new Spool(after, truncated, count, bytes, block), groups);
    name(block, through);
  }

  /// Drops every block, and goes on from the origin of a [Restore].
  void restartAt(long origin) {
    slots.forEach(this::noteDropped);
    spools.dropThrough(Long.MAX_VALUE);
    blocks.clear();
    slots.clear();
    live.clear();
    held.clear();
    truncated = new Slot(origin, 0);
    noteDropped(truncated);
  }

  private void noteDropped(Slot slot) {
    dropped.merge(slot.era(), slot.snapshot(), Math::max);
  }

  void addHolder(long snapshot, String node) {
    if (hasBlockAt(snapshot)) {
      set(snapshot, at(snapshot).withHolder(node));
      heldBy(node).add(snapshot);
    }
  }

  void release(String node, long through) {
    for (long snapshot : heldBy(node).longStream().filter(each -> each <= through).toArray()) {
      set(snapshot, at(snapshot).withoutHolder(node));
      heldBy(node).remove(snapshot);
    }
  }

  boolean namesHolder(String node) {
    return !held.getOrDefault(node, LongSet.of()).isEmpty();
  }

  /// The blocks that a node should keep, apart from some, oldest first.
  List<Audit.Missing> missingFrom(String node, Set<BlockId> sound) {
    return held.getOrDefault(node, LongSet.of())
        .longStream()
        .filter(snapshot -> !sound.contains(at(snapshot).id()))
        .sorted()
        .mapToObj(snapshot -> new Audit.Missing(snapshot, at(snapshot)))
        .toList();
  }

  /// Whether the log does not name this block and never will.
  boolean isGarbage(BlockId id) {
    return !live.contains(id) && (isBarred(id) || recentCommits.containsKey(id));
  }

  private boolean isBarred(BlockId id) {
    return id.bornMillis() < barredBeforeMillis;
  }

  BlockPage page(long after, int limit) {
    return new BlockPage(truncated(), snapshot(), blocks, slots).from(after, limit).copy();
  }

  Numbering numbering() {
    List<Slot> ended =
        dropped.entrySet().stream()
            .map(last -> new Slot(last.getValue(), last.getKey()))
            .filter(last -> last.era() != truncated.era())
            .toList();
    return new Numbering(truncated.era(), Slot.breaks(truncated, slots), skipped, ended);
  }

  /// Returns what writes the log as it is now, but for its [#numbering] and its spools, whatever
  /// changes meanwhile.
  Consumer<WireWriter> capture() {
    var copy = new BlockLog();
    copy.truncated = truncated;
    copy.barredBeforeMillis = barredBeforeMillis;
    copy.blocks.addAll(blocks);
    copy.recentCommits.putAll(recentCommits);
    return copy::write;
  }

  void readSpools(WireReader in) {
    spools = SpoolTable.read(in);
    spools.view().all().forEach(spool -> name(spool.block(), spool.through()));
  }

  private void write(WireWriter out) {
    out.writeLong(truncated());
    out.writeLong(barredBeforeMillis);
    Block.writeAll(blocks, out);
    out.writeVarint(recentCommits.size());
    recentCommits.forEach(
        (id, commit) -> {
          id.write(out);
          out.writeLong(commit.snapshot());
          out.writeInt(commit.checksum());
        });
  }

  static BlockLog read(WireReader in, Numbering numbering) {
    var log = new BlockLog();
    log.truncated = new Slot(in.readLong(), numbering.era());
    log.noteDropped(log.truncated);
    if (numbering.ended() != null) {
      numbering.ended().forEach(log::noteDropped);
    }
    log.skipped = numbering.skipped();
    log.barredBeforeMillis = in.readLong();
    List<Block> blocks = Block.readAll(in);
    List<Slot> slots = Slot.following(log.truncated, blocks.size(), numbering.breaks());
    for (int i = 0; i < blocks.size(); i++) {
      log.append(blocks.get(i), slots.get(i));
    }
    for (int left = in.readCount(28); left > 0; left--) {
      log.recentCommits.put(BlockId.read(in), new Committed(in.readLong(), in.readInt()));
    }
    return log;
  }
}
