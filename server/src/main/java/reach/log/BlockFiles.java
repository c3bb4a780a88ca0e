package reach.log;

import static reach.log.BlockFormat.check;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.SliceFormat;
import reach.manifest.Audit;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.runtime.Disk;
import reach.sketch.Pieces;

/// A log node's folder: one file for each block, named by its id.
///
/// Writing fills a temporary file, syncs it, renames it and syncs the folder. A file that fails a
/// read is remembered as damaged but kept, as its other slices may be the last good ones.
final class BlockFiles {
  private static final Logger LOG = LoggerFactory.getLogger(BlockFiles.class);
  private static final String TEMPORARY = ".tmp";
  private static final int MAX_BLOCK_BYTES = 2 * BlockWriter.MAX_BATCH_BYTES;

  private final Disk disk;
  private final Path data;
  private final Path folder;
  private final int groups;
  private final Set<BlockId> damaged = ConcurrentHashMap.newKeySet();

  /// Those among the damaged that only could not be opened, as when no file descriptor is left.
  private final Set<BlockId> unopened = ConcurrentHashMap.newKeySet();

  private final Map<BlockId, Integer> sizes = new ConcurrentHashMap<>();
  private final Set<String> beingWritten = ConcurrentHashMap.newKeySet();
  private final AtomicLong writes = new AtomicLong();
  private final AtomicLong refusedBeforeMillis = new AtomicLong();
  private volatile boolean folderIsDurable;
  private volatile boolean hasUnsyncedDeletes = true;

  /// @param data the node's data folder
  BlockFiles(Disk disk, Path data, int groups) {
    this.disk = disk;
    this.data = data;
    this.folder = data.resolve("log");
    this.groups = groups;
  }

  /// Stores a new block durably. A repeat succeeds, and other contents under the same id are
  /// refused.
  void put(byte[] bytes) throws IOException {
    write(bytes, false, false);
  }

  /// The same for a spool that makes room. It may take half of what flushes may of the reserve.
  void putInReserve(byte[] bytes) throws IOException {
    write(bytes, false, true);
  }

  /// The same for a committed block, however old.
  void repair(byte[] bytes) throws IOException {
    write(bytes, true, false);
  }

  private void write(byte[] bytes, boolean committed, boolean inReserve) throws IOException {
    BlockFormat block = BlockFormat.whole(bytes, groups);
    BlockId id = block.id();
    if (isSound(id)) {
      if (header(id, sizes.getOrDefault(id, bytes.length)).checksum() != block.checksum()) {
        throw new Refusal(Reason.CONFLICT, "block " + id + " is stored with other contents");
      }
      return;
    }
    createFolder();
    long spare = disk.spareBytes(folder);
    long room = inReserve ? spare + (disk.flushableBytes(folder) - spare) / 2 : spare;
    if (room < bytes.length) {
      throw new Refusal(Reason.OVERLOADED, "a log node's disk is nearly full");
    }
    String name = id + "-" + writes.incrementAndGet() + TEMPORARY;
    beingWritten.add(name);
    try {
      // Checked after joining beingWritten, so that oldestMillis either sees this write or bars it.
      if (!committed && id.bornMillis() < refusedBeforeMillis.get()) {
        throw new Refusal(Reason.UNAVAILABLE, "block " + id + " is too old to be committed");
      }
      Path temporary = folder.resolve(name);
      disk.delete(temporary);
      disk.append(temporary, bytes);
      disk.sync(temporary);
      disk.rename(temporary, file(id));
      disk.sync(folder);
      sizes.put(id, bytes.length);
      forgetDamage(id);
    } finally {
      beingWritten.remove(name);
    }
  }

  /// The checked shared part, and slices of the groups from `first` up to `end` in a set of so
  /// many. It is empty if the block was not sliced for such a set.
  Optional<BlockParts> parts(Block block, int ofGroups, int first, int end) {
    return reading(
        block.id(),
        () -> {
          BlockFormat header = header(block);
          Pieces pieces = header.pieces();
          boolean fits = pieces == null ? ofGroups == groups : pieces.groups().contains(ofGroups);
          return fits ? Optional.of(parts(header, pieces, ofGroups, first, end)) : Optional.empty();
        });
  }

  /// The same for all the groups of some set that it was sliced for.
  BlockParts parts(Block block) {
    return reading(
        block.id(),
        () -> {
          BlockFormat header = header(block);
          Pieces pieces = header.pieces();
          int ofGroups = pieces == null ? groups : pieces.groups().getFirst();
          return parts(header, pieces, ofGroups, 0, ofGroups);
        });
  }

  private BlockParts parts(
      BlockFormat header, @Nullable Pieces pieces, int ofGroups, int first, int end)
      throws IOException {
    IntUnaryOperator start = group -> pieces == null ? group : pieces.firstPiece(ofGroups, group);
    int base = start.applyAsInt(first);
    List<byte[]> stored = List.of(read(header, base, start.applyAsInt(end)));
    byte[][] slices = new byte[end - first][];
    for (int group = first; group < end; group++) {
      slices[group - first] =
          SliceFormat.join(
              stored.subList(start.applyAsInt(group) - base, start.applyAsInt(group + 1) - base));
    }
    return header.hasSharedPart()
        ? new BlockParts(read(header, header.slices(), header.slices() + 1)[0], slices)
        : BlockParts.of(slices);
  }

  private byte[][] read(BlockFormat header, int first, int end) throws IOException {
    int base = header.start(first);
    byte[] bytes = disk.read(file(header.id()), base, header.end(end - 1) - base);
    byte[][] parts = new byte[end - first][];
    for (int part = first; part < end; part++) {
      int from = header.start(part) - base;
      header.checkPart(part, bytes, from);
      parts[part - first] =
          parts.length == 1 ? bytes : Arrays.copyOfRange(bytes, from, header.end(part) - base);
    }
    return parts;
  }

  /// Reads a block back and checks every byte. Refuses as `DAMAGED` if it fails, and as `MISMATCH`
  /// if it has a format that this build cannot read.
  int verify(BlockId id) {
    return whole(id).length;
  }

  /// The same, and gives its bytes.
  byte[] whole(BlockId id) {
    return reading(
        id,
        () -> {
          long size = disk.size(file(id));
          check(size <= MAX_BLOCK_BYTES, "a block is too long");
          byte[] bytes = disk.read(file(id), 0, (int) size);
          checkId(BlockFormat.whole(bytes, groups), id);
          return bytes;
        });
  }

  /// Counts an unchecked block as a copy, if it is whole.
  void adopt(BlockId id) {
    sizes.put(id, verify(id));
    forgetDamage(id);
  }

  /// Whether this boot wrote or checked the block, and has seen no damage since.
  boolean isSound(BlockId id) {
    return sizes.containsKey(id) && !damaged.contains(id);
  }

  /// Whether the block is from an earlier boot, or could not be opened at the last try.
  boolean isUnchecked(BlockId id) {
    return unopened.contains(id) || (!sizes.containsKey(id) && !damaged.contains(id));
  }

  boolean hasDamage() {
    return !damaged.isEmpty();
  }

  List<BlockId> list() throws IOException {
    return disk.list(folder).stream().flatMap(name -> BlockId.parse(name).stream()).toList();
  }

  /// Lists the blocks, forgets those that have vanished, and clears away abandoned writes.
  Audit.Request inventory(String node) throws IOException {
    var known = new HashSet<>(sizes.keySet());
    known.addAll(damaged);
    List<String> names = disk.list(folder);
    if (names.isEmpty()) {
      // The folder itself may have been removed.
      folderIsDurable = false;
    }
    for (String name : names) {
      if (name.endsWith(TEMPORARY) && !beingWritten.contains(name)) {
        hasUnsyncedDeletes = true;
        disk.delete(folder.resolve(name));
      }
    }
    List<BlockId> present = list();
    present.forEach(known::remove);
    known.forEach(this::forget);
    if (present.stream().anyMatch(this::isUnchecked)) {
      // An earlier boot may have died between a rename and its sync.
      createFolder();
      disk.sync(folder);
    }
    return new Audit.Request(
        node,
        present.stream().filter(id -> !damaged.contains(id)).toList(),
        present.stream().filter(damaged::contains).toList());
  }

  void delete(BlockId id) throws IOException {
    hasUnsyncedDeletes = true;
    disk.delete(file(id));
    forget(id);
  }

  /// Makes [#put] refuse every block that was born before this time.
  void refuseBefore(long timeMillis) {
    refusedBeforeMillis.accumulateAndGet(timeMillis, Math::max);
  }

  /// A time such that no block born before it has a file here, whole or not, even after a power
  /// loss, and [#put] will take none.
  ///
  /// @param barredBeforeMillis a block born before this can no longer be committed
  long oldestMillis(long barredBeforeMillis) throws IOException {
    refuseBefore(barredBeforeMillis);
    var names = new ArrayList<>(beingWritten);
    names.addAll(disk.list(folder));
    if (hasUnsyncedDeletes) {
      createFolder();
      disk.sync(folder);
      hasUnsyncedDeletes = false;
    }
    return names.stream()
        .flatMap(name -> BlockId.parse(name.split("-", 2)[0]).stream())
        .mapToLong(BlockId::bornMillis)
        .reduce(barredBeforeMillis, Math::min);
  }

  /// As [Disk#spareBytes]. The folder may be on a volume of its own, or not be made yet.
  long spareBytes() throws IOException {
    return disk.spareBytes(folderIsDurable ? folder : data);
  }

  long bytes() {
    return sizes.values().stream().mapToLong(size -> size).sum();
  }

  private void createFolder() throws IOException {
    if (!folderIsDurable) {
      disk.createFolder(folder);
      folderIsDurable = true;
    }
  }

  private void forget(BlockId id) {
    sizes.remove(id);
    forgetDamage(id);
  }

  private void forgetDamage(BlockId id) {
    damaged.remove(id);
    unopened.remove(id);
  }

  private BlockFormat header(Block block) throws IOException {
    BlockFormat header = header(block.id(), block.bytes());
    check(header.checksum() == block.checksum(), "a block differs from the manifest's");
    return header;
  }

  private BlockFormat header(BlockId id, int blockBytes) throws IOException {
    byte[] bytes = disk.read(file(id), 0, Math.min(blockBytes, BlockFormat.headerBytes(groups)));
    int headerBytes = BlockFormat.headerBytesOf(bytes, groups);
    if (headerBytes > bytes.length) {
      bytes = disk.read(file(id), 0, headerBytes);
    }
    return checkId(BlockFormat.header(bytes, groups), id);
  }

  private static BlockFormat checkId(BlockFormat block, BlockId id) {
    check(block.id().equals(id), "a file holds another block");
    return block;
  }

  private Path file(BlockId id) {
    return folder.resolve(id.toString());
  }

  private <T> T reading(BlockId id, IOSupplier<T> read) {
    try {
      return read.get();
    } catch (NoSuchFileException e) {
      throw new Refusal(Reason.UNAVAILABLE, "block " + id + " is not on this log node");
    } catch (FileSystemException failure) {
      if (damaged.add(id)) {
        unopened.add(id);
        LOG.warn("A block cannot be opened, and will be tried again: {}", failure.toString());
      }
      throw new Refusal(Reason.UNAVAILABLE, "a block cannot be opened: " + failure);
    } catch (IOException | Refusal failure) {
      if (failure instanceof Refusal refusal && refusal.reason() == Reason.MISMATCH) {
        // The checksum is sound, so this is another build's format and not damage.
        throw new Refusal(Reason.MISMATCH, file(id) + ": " + refusal.detail());
      }
      boolean wasUnopened = unopened.remove(id);
      if (damaged.add(id) || wasUnopened) {
        LOG.warn("{} is damaged: {}", file(id), failure.getMessage());
      }
      throw new Refusal(Reason.DAMAGED, file(id) + ": " + failure.getMessage());
    }
  }
}
