package reach.manifest;

import static reach.base.Checks.invariant;
import static reach.base.Checks.require;
import static reach.manifest.BlockId.COMMIT_WINDOW_MILLIS;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The order of blocks, from the truncation point on.
///
/// A block can be committed only within [BlockId#COMMIT_WINDOW_MILLIS] of the catalog time in its
/// id. An older block is *barred*: it can never be committed, which is what lets a log node delete
/// a block that the log does not name.
///
/// A block's fate is remembered for two windows, so a retry gets the first answer. A writer is told
/// to write its changes again only while it is certain that the block was never committed.
final class BlockLog {
  /// In place of the snapshot of a block that will never have one.
  static final long REJECTED = 0;

  /// Bounds the catalog's memory while a dead replica pins the log.
  static final int MAX_BLOCKS = 500_000;

  /// Replicas cannot leap, so each number that is skipped is an empty snapshot for them to apply.
  static final int SKIPPED_AFTER_LOSS = 100_000;

  private record Committed(long snapshot, int checksum) {}

  private final List<Block> blocks = new ArrayList<>();
  private final Set<BlockId> live = new HashSet<>();

  /// The snapshots of each log node's blocks, so that its audit need not read the whole log.
  private final Map<String, LongSet> held = new HashMap<>();

  private final TreeMap<BlockId, Committed> recentCommits = new TreeMap<>();
  private long truncated;
  private long barredBeforeMillis;

  long truncated() {
    return truncated;
  }

  long snapshot() {
    return truncated + blocks.size();
  }

  /// The snapshot that a block already has, or [#REJECTED]. Empty if it may be committed now, and
  /// refuses if it may not.
  OptionalLong earlierFate(Block block) {
    require(block.addsPairs() && !block.holders().isEmpty(), "a block needs bytes and holders");
    Committed first = recentCommits.get(block.id());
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
  long commit(Block block) {
    invariant(!live.contains(block.id()), "a block would be committed twice");
    append(block);
    recentCommits.put(block.id(), new Committed(snapshot(), block.checksum()));
    return snapshot();
  }

  /// Makes sure that a late repeat cannot commit a block whose writer has been told to write again.
  void reject(Block block) {
    recentCommits.put(block.id(), new Committed(REJECTED, block.checksum()));
  }

  long appendEmpty() {
    append(Block.EMPTY);
    return snapshot();
  }

  /// Uses up the numbers that lost commits may have had, unless that has only just been done.
  void skipLost() {
    if (blocks.size() < SKIPPED_AFTER_LOSS
        || blocks.subList(blocks.size() - SKIPPED_AFTER_LOSS, blocks.size()).stream()
            .anyMatch(Block::addsPairs)) {
      blocks.addAll(Collections.nCopies(SKIPPED_AFTER_LOSS, Block.EMPTY));
    }
  }

  private void append(Block block) {
    blocks.add(block);
    if (block.addsPairs()) {
      live.add(block.id());
    }
    block.holders().forEach(node -> heldBy(node).add(snapshot()));
  }

  private LongSet heldBy(String node) {
    return held.computeIfAbsent(node, _ -> new LongOpenHashSet());
  }

  private Block at(long snapshot) {
    return blocks.get((int) (snapshot - truncated - 1));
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
    // Stopping exactly at an origin would make the log look whole; see Progress#logIsWhole.
    if (through > truncated && !Restore.isOrigin(through)) {
      for (long snapshot = truncated + 1; snapshot <= through; snapshot++) {
        live.remove(at(snapshot).id());
        for (String node : at(snapshot).holders()) {
          heldBy(node).remove(snapshot);
        }
      }
      blocks.subList(0, (int) (through - truncated)).clear();
      truncated = through;
    }
  }

  /// Drops every block, and goes on from the origin of a [Restore].
  void restartAt(long origin) {
    blocks.clear();
    live.clear();
    held.clear();
    truncated = origin;
  }

  void addHolder(long snapshot, String node) {
    if (snapshot > truncated && snapshot <= snapshot()) {
      int index = (int) (snapshot - truncated - 1);
      blocks.set(index, blocks.get(index).withHolder(node));
      heldBy(node).add(snapshot);
    }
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
    long start = Math.clamp(after, truncated, snapshot());
    int from = (int) (start - truncated);
    int count = Math.min(limit, blocks.size() - from);
    return new BlockPage(start, snapshot(), List.copyOf(blocks.subList(from, from + count)));
  }

  /// Returns what writes the log as it is now, whatever changes meanwhile.
  Consumer<WireWriter> capture() {
    var copy = new BlockLog();
    copy.truncated = truncated;
    copy.barredBeforeMillis = barredBeforeMillis;
    copy.blocks.addAll(blocks);
    copy.recentCommits.putAll(recentCommits);
    return copy::write;
  }

  private void write(WireWriter out) {
    out.writeLong(truncated);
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

  static BlockLog read(WireReader in) {
    var log = new BlockLog();
    log.truncated = in.readLong();
    log.barredBeforeMillis = in.readLong();
    Block.readAll(in).forEach(log::append);
    for (int left = in.readCount(28); left > 0; left--) {
      log.recentCommits.put(BlockId.read(in), new Committed(in.readLong(), in.readInt()));
    }
    return log;
  }
}
