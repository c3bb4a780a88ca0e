package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import reach.catalog.LogPosition;
import reach.wire.Checksum;

/// One file of Ratis's log: "RaftLog1", then entries, then zeros. An entry is a varint length, a
/// protobuf message, and a big-endian CRC32C of both. Ratis's own reader does not say where the
/// whole entries end, or what follows them.
///
/// @param end the last index that the file's name promises, or -1 while it is being written
record RaftSegment(Path path, long start, long end) {
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final int SECTOR_BYTES = 512;
  private static final Pattern NAME =
      Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");

  /// @param entries the whole entries at the start of the file
  /// @param wholeBytes where the last of them ends
  /// @param damaged whether more is wrong than a write that was cut short explains
  /// @param holed whether the damage begins at a sector of zeros in the open segment. A power cut
  ///   leaves that if the disk took the pages of one write out of order.
  record Scan(List<LogPosition> entries, int wholeBytes, boolean damaged, boolean holed) {
    Scan(List<LogPosition> entries, int wholeBytes, boolean damaged) {
      this(entries, wholeBytes, damaged, false);
    }
  }

  static Optional<RaftSegment> named(Path path) {
    Matcher name = NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.group(1) != null
            ? new RaftSegment(path, Long.parseLong(name.group(1)), -1)
            : new RaftSegment(path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
  }

  boolean isOpen() {
    return end < 0;
  }

  /// The name of this segment once it is closed after `last`, or while it is open if that is -1.
  Path pathEndingAt(long last) {
    return path.resolveSibling(last < 0 ? "log_inprogress_" + start : "log_" + start + "-" + last);
  }

  Scan scan(byte[] bytes) {
    return scan(bytes, _ -> {});
  }

  /// @param visitor gets each whole entry
  Scan scan(byte[] bytes, Consumer<LogEntryProto> visitor) {
    List<LogPosition> entries = new ArrayList<>();
    int at = Arrays.mismatch(HEADER, bytes);
    if (at >= 0 && at < HEADER.length) {
      return new Scan(entries, 0, !isOpen() || !zerosFrom(bytes, at), hasHole(bytes, at, at));
    }
    at = HEADER.length;
    long claimedEnd = at;
    while (at < bytes.length && bytes[at] != 0) {
      try {
        CodedInputStream in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
        int size = in.readRawVarint32();
        int body = at + in.getTotalBytesRead();
        if (size < 0 || size > RatisSettings.MAX_ENTRY_BYTES) {
          return new Scan(entries, at, true);
        }
        claimedEnd = body + size + 4L;
        if (claimedEnd > bytes.length || !checksumHolds(bytes, at, body + size)) {
          break;
        }
        LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, body, size);
        if (entry.getIndex() != start + entries.size()) {
          return new Scan(entries, at, true);
        }
        entries.add(new LogPosition(entry.getTerm(), entry.getIndex()));
        visitor.accept(entry);
        at = (int) claimedEnd;
      } catch (IOException e) {
        // A length that the end of the file cuts short is a torn write.
        return new Scan(entries, at, !isOpen() || bytes.length - at > 4);
      }
    }
    boolean whole =
        isOpen()
            ? zerosFrom(bytes, claimedEnd)
            : start + entries.size() - 1 == end && zerosFrom(bytes, at);
    return new Scan(entries, at, !whole, hasHole(bytes, at, claimedEnd));
  }

  /// Whether a sector is zeros from where an entry begins or continues in it.
  private boolean hasHole(byte[] bytes, int entry, long entryEnd) {
    int from = entry;
    do {
      int to = Math.min(bytes.length, (from / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (zerosFrom(Arrays.copyOfRange(bytes, from, to), 0)) {
        return isOpen();
      }
      from = to;
    } while (from < Math.min(entryEnd, bytes.length));
    return false;
  }

  private static boolean checksumHolds(byte[] bytes, int from, int to) {
    return Checksum.of(bytes, from, to - from) == ByteBuffer.wrap(bytes).getInt(to);
  }

  private static boolean zerosFrom(byte[] bytes, long from) {
    for (long i = from; i < bytes.length; i++) {
      if (bytes[(int) i] != 0) {
        return false;
      }
    }
    return true;
  }
}
