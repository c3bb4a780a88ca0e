package reach.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import reach.base.Reason;
import reach.base.Refusal;

/// Cuts Ratis's files back to a log that is whole and continues the checkpoint. Ratis itself will
/// not start on a torn entry, and does not notice a missing segment.
///
/// A segment is "RaftLog1", then entries (a varint length, a protobuf message and a big-endian
/// CRC32C of both), then zeros. Cutting is safe only because the gate treats every disk as old.
final class RaftLogCheck {
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final Pattern SEGMENT =
      Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
  private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,15})$");

  /// Marks the disk as damaged, and gives a folder for the files at fault.
  @FunctionalInterface
  interface Quarantine {
    Path open(String cause) throws IOException;
  }

  /// @param end the last index that the file's name promises, or -1 while it is being written
  private record Segment(Path path, long start, long end) {}

  /// @param wholeBytes where the last whole entry ends
  /// @param damaged whether more is wrong than a crash during a write explains
  private record Scan(int wholeBytes, boolean damaged) {}

  private final Path raftDir;
  private final Path current;
  private final Path groupDir;
  private final Position checkpoint;
  private Position last = Position.NONE;
  private boolean forked;

  RaftLogCheck(Path raftDir, RaftGroupId group, Position checkpoint) {
    this.raftDir = raftDir;
    this.groupDir = raftDir.resolve(group.getUuid().toString());
    this.current = groupDir.resolve("current");
    this.checkpoint = checkpoint;
  }

  /// Refuses as `DAMAGED` if nothing can be kept.
  void repair(Quarantine quarantine) throws IOException {
    Files.createDirectories(current);
    if (list(raftDir).size() > 1) {
      throw new Refusal(Reason.DAMAGED, raftDir + " holds another cluster's log");
    }
    List<Segment> segments = segments();
    if (!segments.isEmpty() && segments.getFirst().start() > checkpoint.index() + 1) {
      throw new Refusal(Reason.DAMAGED, "the Raft log does not continue the checkpoint");
    }
    keepWholePrefix(segments, quarantine);
    if (forked || last.index() <= checkpoint.index()) {
      // The checkpoint has overtaken this log. Newest first, so that a crash leaves no gap.
      for (Segment segment : segments().reversed()) {
        Files.delete(segment.path());
      }
    }
    repairMetadata();
    for (Path folder : List.of(current, groupDir, raftDir)) {
      VoterDisk.syncFolder(folder);
    }
  }

  private void keepWholePrefix(List<Segment> segments, Quarantine quarantine) throws IOException {
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i);
      if (i > 0 && segment.start() != last.index() + 1) {
        if (segment.start() > checkpoint.index() + 1 || segment.start() <= last.index()) {
          setAside(segments.subList(i, segments.size()), quarantine.open(gapBefore(segment)));
          return;
        }
        // A purge was interrupted. The checkpoint covers the gap and all before it.
        for (Segment purged : segments.subList(0, i)) {
          Files.deleteIfExists(purged.path());
        }
      }
      byte[] bytes = Files.readAllBytes(segment.path());
      Scan scan = scan(segment, bytes);
      if (scan.damaged()) {
        Path aside = quarantine.open(segment.path().getFileName() + " is damaged");
        setAside(segments.subList(i, segments.size()), aside);
      }
      if (scan.damaged() || segment.end() < 0) {
        rewrite(
            segment,
            Arrays.copyOf(bytes, scan.wholeBytes()),
            i == segments.size() - 1 || scan.damaged());
      }
      if (scan.damaged()) {
        return;
      }
    }
  }

  /// Replaces a segment with its whole entries, which also syncs what a killed process wrote.
  private void rewrite(Segment segment, byte[] whole, boolean newest) throws IOException {
    if (whole.length <= HEADER.length) {
      Files.deleteIfExists(segment.path());
      return;
    }
    Path open = current.resolve("log_inprogress_" + segment.start());
    Path staged = raftDir.resolveSibling("segment");
    VoterDisk.replace(staged, whole);
    Files.move(staged, open, ATOMIC_MOVE);
    if (!newest) {
      Files.move(open, current.resolve("log_%d-%d".formatted(segment.start(), last.index())));
    }
  }

  private Scan scan(Segment segment, byte[] bytes) {
    boolean open = segment.end() < 0;
    int at = Arrays.mismatch(HEADER, bytes);
    if (at >= 0 && at < HEADER.length) {
      return new Scan(0, !open || !zerosFrom(bytes, at));
    }
    at = HEADER.length;
    long next = segment.start();
    long claimedEnd = at;
    while (at < bytes.length && bytes[at] != 0) {
      try {
        CodedInputStream in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
        long size = Integer.toUnsignedLong(in.readRawVarint32());
        int body = at + in.getTotalBytesRead();
        claimedEnd = size > RaftSettings.MAX_ENTRY_BYTES ? body : body + size + 4;
        if (size > RaftSettings.MAX_ENTRY_BYTES || !checksumHolds(bytes, at, claimedEnd)) {
          break;
        }
        LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, body, (int) size);
        if (entry.getIndex() != next || entry.getTerm() < last.term()) {
          return new Scan(at, true);
        }
        last = new Position(entry.getTerm(), next++);
        forked |= last.index() == checkpoint.index() && last.term() != checkpoint.term();
        at = (int) claimedEnd;
      } catch (IOException e) {
        // A length that the file's end cuts short is a torn write.
        return new Scan(at, !open || bytes.length - at > 4);
      }
    }
    boolean whole =
        open ? zerosFrom(bytes, claimedEnd) : next - 1 == segment.end() && zerosFrom(bytes, at);
    return new Scan(at, !whole);
  }

  /// The term and vote have no checksum, and the gate does not rely on them. The voters are fixed,
  /// so Ratis's unchecked copy of them is not needed either.
  private void repairMetadata() throws IOException {
    Files.deleteIfExists(current.resolve("raft-meta.conf"));
    Path file = current.resolve("raft-meta");
    Matcher stored = TERM.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    long term =
        Math.max(last.max(checkpoint).term(), stored.find() ? Long.parseLong(stored.group(1)) : 0);
    VoterDisk.replace(file, "term=%d\nvotedFor=\n".formatted(term).getBytes(UTF_8));
  }

  private List<Segment> segments() throws IOException {
    return list(current).stream()
        .<Segment>mapMulti(
            (path, found) -> {
              Matcher name = SEGMENT.matcher(path.getFileName().toString());
              if (name.matches()) {
                found.accept(
                    name.group(1) != null
                        ? new Segment(path, Long.parseLong(name.group(1)), -1)
                        : new Segment(
                            path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
              }
            })
        .sorted(Comparator.comparingLong(Segment::start))
        .toList();
  }

  private static String gapBefore(Segment segment) {
    return "the Raft log breaks before entry " + segment.start();
  }

  private static void setAside(List<Segment> segments, Path aside) throws IOException {
    for (Segment segment : segments.reversed()) {
      Files.move(segment.path(), aside.resolve(segment.path().getFileName()));
    }
  }

  private static boolean checksumHolds(byte[] bytes, int start, long end) {
    if (end > bytes.length) {
      return false;
    }
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, (int) end - 4 - start);
    return (int) crc.getValue() == ByteBuffer.wrap(bytes).getInt((int) end - 4);
  }

  private static boolean zerosFrom(byte[] bytes, long start) {
    for (long i = start; i < bytes.length; i++) {
      if (bytes[(int) i] != 0) {
        return false;
      }
    }
    return true;
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.toList();
    }
  }
}
