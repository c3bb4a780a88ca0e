package reach.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import reach.store.record.LittleEndian;

/// Reads a file that is a sequence of frames, as the change log and the tables are. A frame is
///
///     4 bytes  length n
///     4 bytes  checksum of the length
///     n bytes  content
///     4 bytes  checksum of the content
///
/// Both checksums are [tied][StoreFile#checksum] to the file and to the frame's offset.
public final class Frames implements Closeable {
  static final int HEADER = 8;
  public static final int OVERHEAD = HEADER + 4;

  private final StoreFile file;
  private final InputStream in;
  private final long end;
  private long offset;

  /// Reads the frames in `[from, end)`.
  public Frames(StoreFile file, long from, long end) throws IOException {
    this(file, file.open(from), from, end);
  }

  /// The same, from a stream that has reached `from`.
  public Frames(StoreFile file, InputStream in, long from, long end) {
    this.file = file;
    this.in = in;
    this.end = end;
    offset = from;
  }

  /// The frame for some content at an offset.
  public static byte[] frame(StoreFile file, long offset, byte[] content) {
    byte[] frame = new byte[content.length + OVERHEAD];
    LittleEndian.putInt(frame, 0, content.length);
    LittleEndian.putInt(frame, 4, file.checksum(frame, 0, 4, offset));
    System.arraycopy(content, 0, frame, HEADER, content.length);
    LittleEndian.putInt(frame, frame.length - 4, file.checksum(content, 0, content.length, offset));
    return frame;
  }

  /// The content of a frame that has stayed in memory.
  public static byte[] contentOf(byte[] frame) {
    return Arrays.copyOfRange(frame, HEADER, frame.length - 4);
  }

  public boolean hasNext() {
    return offset < end;
  }

  /// Where the next frame starts.
  public long offset() {
    return offset;
  }

  /// The next frame's content.
  public byte[] next() throws IOException {
    byte[] content = readChecked(LittleEndian.intAt(readChecked(4), 0));
    offset += content.length + OVERHEAD;
    return content;
  }

  private byte[] readChecked(int length) throws IOException {
    byte[] bytes = in.readNBytes(Math.max(0, length));
    byte[] checksum = in.readNBytes(4);
    if (checksum.length < 4) {
      throw file.damaged("ends early");
    }
    if (LittleEndian.intAt(checksum, 0) != file.checksum(bytes, 0, bytes.length, offset)) {
      throw file.damaged("fails its checksum at byte " + offset);
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
