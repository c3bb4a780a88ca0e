package reach.store.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import reach.store.Donors;
import reach.wire.Checksum;

/// Walks a file of [Frames] that may be damaged, to give a sound frame or to take one. A frame's
/// own checksum decides whether another copy's content is the one that it had.
public final class FramePatcher implements AutoCloseable {
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final int HEAD_BYTES = 16;
  private static final int MOST_HEADLESS_BYTES = 4 << 20;

  private final StoreFile file;
  private final Arena arena;
  private final MemorySegment bytes;

  private FramePatcher(StoreFile file, Arena arena, MemorySegment bytes) {
    this.file = file;
    this.arena = arena;
    this.bytes = bytes;
  }

  /// @param length how much of the file counts, if it has that much
  @SuppressWarnings("MustBeClosedChecker") // Closing the patcher closes it.
  public static FramePatcher open(StoreFile file, long length) throws IOException {
    Arena arena = Arena.ofConfined();
    try (var channel = FileChannel.open(file.path())) {
      long size = Math.min(length, channel.size());
      return new FramePatcher(
          file, arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena));
    } catch (IOException e) {
      arena.close();
      throw e;
    }
  }

  /// As [Donors#find].
  public Optional<byte[]> find(Donors.Wanted wanted) {
    return find(wanted, own -> own.found() == own.recorded() && wanted.isMetBy(own.found()));
  }

  /// One copy's part of [Donors#findDamaged]. The damage may be in the recorded checksum instead.
  public Optional<byte[]> findDamaged(Donors.Wanted wanted) {
    return find(
        wanted, own -> wanted.recorded() == own.recorded() || wanted.recorded() == own.found());
  }

  private Optional<byte[]> find(Donors.Wanted wanted, Predicate<Donors.Wanted> fits) {
    for (long at = 0, end; at + Frames.OVERHEAD <= bytes.byteSize(); at = end) {
      end = endOf(at);
      if (end - at - Frames.OVERHEAD == wanted.length() && fits.test(describe(at, end))) {
        return Optional.of(contentOf(at, end).toArray(JAVA_BYTE));
      }
    }
    return Optional.empty();
  }

  /// Visits the sound frames whose contents begin in a way that is wanted, in order.
  ///
  /// @param wanted gets at most the first [#HEAD_BYTES]
  public void forEachSound(Predicate<byte[]> wanted, ObjLongConsumer<byte[]> contentAt) {
    forEach(false, wanted, contentAt);
  }

  /// The same, and perhaps also those whose header alone is sound.
  public void forEach(
      boolean damagedToo, Predicate<byte[]> wanted, ObjLongConsumer<byte[]> contentAt) {
    for (long at = 0, end; at + Frames.OVERHEAD <= bytes.byteSize(); at = end) {
      end = endOf(at);
      MemorySegment content = contentOf(at, end);
      if (startsFrame(at)
          && wanted.test(
              content.asSlice(0, Math.min(HEAD_BYTES, content.byteSize())).toArray(JAVA_BYTE))) {
        Donors.Wanted own = describe(at, end);
        if (damagedToo || own.found() == own.recorded()) {
          contentAt.accept(content.toArray(JAVA_BYTE), at);
        }
      }
    }
  }

  /// A frame as it is, with the CRC32C that it gives for its content.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Found(long offset, byte[] content, int checksum) {
    public long end() {
      return offset + Frames.OVERHEAD + content.length;
    }

    public boolean isSound() {
      return Checksum.of(content) == checksum;
    }
  }

  /// Those whose headers are sound, and the short stretches between them.
  public Stream<Found> all() {
    return LongStream.iterate(0, at -> at + Frames.OVERHEAD <= bytes.byteSize(), this::endOf)
        .filter(at -> startsFrame(at) || endOf(at) - at <= MOST_HEADLESS_BYTES)
        .mapToObj(at -> found(at, endOf(at)));
  }

  /// The frame from an offset to the end, whatever its header says.
  public Found lastFrom(long offset) {
    return found(offset, bytes.byteSize());
  }

  private Found found(long start, long end) {
    return new Found(
        start, contentOf(start, end).toArray(JAVA_BYTE), describe(start, end).recorded());
  }

  /// Writes each damaged frame again, if its content can be had.
  public void patch(Disk disk, Donors donors) throws IOException {
    for (long at = 0, end; at + Frames.OVERHEAD <= bytes.byteSize(); at = end) {
      end = endOf(at);
      if (end - at > Integer.MAX_VALUE) {
        continue;
      }
      Donors.Wanted own = describe(at, end);
      boolean whole = own.found() == own.recorded();
      if (whole && startsFrame(at)) {
        continue;
      }
      MemorySegment held = contentOf(at, end);
      Optional<byte[]> content =
          whole
              ? Optional.of(held.toArray(JAVA_BYTE))
              : donors.find(own).or(() -> spliced(held, own, donors));
      if (content.isPresent()) {
        byte[] frame = Frames.frame(file, at, content.get());
        try (Disk.Output out = disk.open(file.path(), at)) {
          out.write(frame, frame.length);
          out.sync();
        }
      }
    }
  }

  private static Optional<byte[]> spliced(MemorySegment held, Donors.Wanted own, Donors donors) {
    return donors.findDamaged(own).stream()
        .filter(theirs -> theirs.length == own.length())
        .flatMap(theirs -> Splices.of(held.toArray(JAVA_BYTE), theirs))
        .filter(guess -> Checksum.of(guess) == own.recorded())
        .findFirst();
  }

  /// A frame whose header is damaged reaches to the next sound header.
  private long endOf(long start) {
    if (startsFrame(start)) {
      return start + Frames.OVERHEAD + bytes.get(INT, start);
    }
    for (long at = start + Frames.OVERHEAD; at + Frames.OVERHEAD <= bytes.byteSize(); at++) {
      if (startsFrame(at)) {
        return at;
      }
    }
    return bytes.byteSize();
  }

  private boolean startsFrame(long at) {
    int length = bytes.get(INT, at);
    return length >= 0
        && at + Frames.OVERHEAD + length <= bytes.byteSize()
        && (bytes.get(INT, at + Integer.BYTES) ^ file.tie(at))
            == crcOf(bytes.asSlice(at, Integer.BYTES));
  }

  private Donors.Wanted describe(long start, long end) {
    MemorySegment content = contentOf(start, end);
    int recorded = bytes.get(INT, end - Integer.BYTES) ^ file.tie(start);
    return new Donors.Wanted((int) content.byteSize(), recorded, crcOf(content));
  }

  private MemorySegment contentOf(long start, long end) {
    return bytes.asSlice(start + Frames.HEADER, end - start - Frames.OVERHEAD);
  }

  /// From a copy, since the JVM would not survive a failed read of the disk inside the checksum.
  private static int crcOf(MemorySegment part) {
    var crc = new CRC32C();
    for (long at = 0, step = 1 << 16; at < part.byteSize(); at += step) {
      crc.update(part.asSlice(at, Math.min(step, part.byteSize() - at)).toArray(JAVA_BYTE));
    }
    return (int) crc.getValue();
  }

  @Override
  public void close() {
    arena.close();
  }
}
