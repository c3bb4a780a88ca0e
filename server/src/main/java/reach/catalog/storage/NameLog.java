package reach.catalog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.invariant;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Catalog;

/// This voter's prefix of the committed name log: one append-only, little-endian file.
///
///     bytes  field
///         4  magic "RNAM"
///         4  format version
///            then, for each entry:
///         4  length n
///         4  CRC32C of the cluster id, the entry's index (8 bytes) and its content
///         n  content
///
/// Entries are synced only before a checkpoint counts them. Until then the Raft log holds them.
/// Streams are used, not channels, because an interrupted reader would close a shared channel.
public final class NameLog implements Closeable {
  private static final byte[] HEADER = {'R', 'N', 'A', 'M', 1, 0, 0, 0};
  private static final int FRAME_BYTES = 8;
  private static final int SECTOR_BYTES = 512;
  private static final int READ_BYTES = 2 << 20;

  /// The heap holds the offset of one entry in this many.
  private static final int STRIDE = 16;

  private final Path path;
  private final byte[] clusterId;
  private final RandomAccessFile file;
  private final LongArrayList offsets = new LongArrayList();
  private long length;
  private long endOffset = HEADER.length;

  private NameLog(Path path, String clusterId, String mode) throws IOException {
    this.path = path;
    this.clusterId = clusterId.getBytes(UTF_8);
    file = new RandomAccessFile(path.toFile(), mode);
  }

  /// Verifies the `synced` entries that the checkpoint counts, and drops the rest. Replaying the
  /// Raft log brings back those that are still committed; after an accepted loss, some are not.
  /// Refuses as `DAMAGED`, and changes nothing, if fewer than `synced` entries are whole.
  public static NameLog open(Path path, String clusterId, long synced) throws IOException {
    NameLog log = new NameLog(path, clusterId, "rw");
    try {
      log.scan(synced);
      log.dropUnscanned();
      return log;
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /// Changes nothing, and refuses as [#open] would. It also refuses later entries that are damaged
  /// as no crash leaves them, which [#open] only drops.
  public static void verify(Path path, String clusterId, long synced) throws IOException {
    if (Files.exists(path)) {
      try (NameLog log = new NameLog(path, clusterId, "r")) {
        log.scan(synced);
        log.verifyUnsynced();
      }
    } else if (synced > 0) {
      throw new Refusal(Reason.DAMAGED, path + " is missing");
    }
  }

  public synchronized long length() {
    return length;
  }

  /// Stores entry `index`. A copy from another voter may have stored it already. If that copy
  /// differs, this throws, so that the voter starts over from its checkpoint.
  public synchronized void put(long index, byte[] entry) throws IOException {
    invariant(index <= length, "the name log would have a gap before entry " + index);
    if (index == length) {
      file.seek(endOffset);
      file.write(frame().putInt(entry.length).putInt(checksum(index, entry)).array());
      file.write(entry);
      advance(entry);
    } else if (!Arrays.equals(read(index, index + 1).getFirst(), entry)) {
      throw new IOException("entry %d of %s is not the committed one".formatted(index, path));
    }
  }

  /// A few megabytes of entries from `from` on. Refuses as `DAMAGED` if one fails its checksum.
  public List<byte[]> read(long from) throws IOException {
    return read(from, Long.MAX_VALUE);
  }

  /// As [#read(long)], but only entries before index `to`.
  public List<byte[]> read(long from, long to) throws IOException {
    long end;
    long offset;
    synchronized (this) {
      end = Math.min(length, to);
      if (from >= end) {
        return List.of();
      }
      offset = offsets.getLong((int) (from / STRIDE));
    }
    List<byte[]> entries = new ArrayList<>();
    try (InputStream in = stream()) {
      in.skipNBytes(offset);
      for (long skip = from % STRIDE; skip > 0; skip--) {
        in.skipNBytes(readFrame(in).getInt());
      }
      for (long index = from, bytes = 0; index < end && bytes < READ_BYTES; index++) {
        byte[] entry = readEntry(in, index);
        if (entry == null) {
          throw damaged(index);
        }
        entries.add(entry);
        bytes += FRAME_BYTES + entry.length;
      }
    }
    return entries;
  }

  /// Makes every entry stored before this call durable, without holding up [#put].
  public void sync() throws IOException {
    file.getFD().sync();
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  private synchronized void scan(long synced) throws IOException {
    try (InputStream in = stream()) {
      if (Arrays.equals(in.readNBytes(HEADER.length), HEADER)) {
        for (byte[] entry; length < synced && (entry = readEntry(in, length)) != null; ) {
          advance(entry);
        }
      }
    }
    if (length < synced) {
      throw damaged(length);
    }
  }

  /// A crash can cut what was not synced, or leave sectors of zeros in it.
  private synchronized void verifyUnsynced() throws IOException {
    try (InputStream in = stream()) {
      byte[] header = in.readNBytes(HEADER.length);
      if (!Arrays.equals(header, HEADER)) {
        if (header.length == HEADER.length && !Arrays.equals(header, new byte[HEADER.length])) {
          throw damaged(0);
        }
        return;
      }
      in.skipNBytes(endOffset - HEADER.length);
      for (byte[] entry; (entry = readEntry(in, length)) != null; ) {
        advance(entry);
      }
    }
    try (InputStream in = stream()) {
      in.skipNBytes(endOffset);
      byte[] rest = in.readNBytes(FRAME_BYTES + Catalog.MAX_NAME_ENTRY_BYTES);
      if (rest.length >= FRAME_BYTES && !mayBeTorn(rest)) {
        throw damaged(length);
      }
    }
  }

  /// @param rest the file from the first entry that is not whole
  private boolean mayBeTorn(byte[] rest) {
    int size = ByteBuffer.wrap(rest).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (size > rest.length - FRAME_BYTES && size <= Catalog.MAX_NAME_ENTRY_BYTES) {
      return true;
    }
    for (int from = 0, to; from < rest.length; from = to) {
      to = (int) Math.min(rest.length, from + SECTOR_BYTES - (endOffset + from) % SECTOR_BYTES);
      if (Arrays.equals(rest, from, to, new byte[to - from], 0, to - from)) {
        return true;
      }
    }
    return false;
  }

  private synchronized void dropUnscanned() throws IOException {
    if (length == 0) {
      file.write(HEADER);
    }
    file.setLength(endOffset);
  }

  private void advance(byte[] entry) {
    if (length % STRIDE == 0) {
      offsets.add(endOffset);
    }
    length++;
    endOffset += FRAME_BYTES + entry.length;
  }

  /// The next entry, or null if it is not whole.
  private byte @Nullable [] readEntry(InputStream in, long index) throws IOException {
    ByteBuffer frame = readFrame(in);
    int size = frame.getInt();
    if (size < 0 || size > Catalog.MAX_NAME_ENTRY_BYTES) {
      return null;
    }
    byte[] entry = new byte[size];
    boolean whole = in.readNBytes(entry, 0, size) == size;
    return whole && frame.getInt() == checksum(index, entry) ? entry : null;
  }

  private InputStream stream() throws IOException {
    return new BufferedInputStream(new FileInputStream(path.toFile()));
  }

  private int checksum(long index, byte[] entry) {
    CRC32C crc = new CRC32C();
    crc.update(clusterId);
    crc.update(frame().putLong(index).array());
    crc.update(entry);
    return (int) crc.getValue();
  }

  /// The next length and checksum. Where the file ends, the length is negative.
  private static ByteBuffer readFrame(InputStream in) throws IOException {
    byte[] bytes = in.readNBytes(FRAME_BYTES);
    return (bytes.length == FRAME_BYTES ? frame().put(bytes) : frame().putLong(-1)).flip();
  }

  private static ByteBuffer frame() {
    return ByteBuffer.allocate(FRAME_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  private Refusal damaged(long index) {
    return new Refusal(Reason.DAMAGED, "entry %d of %s is damaged".formatted(index, path));
  }
}
