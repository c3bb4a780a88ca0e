package reach.load.text;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import reach.load.input.BadInput;

/// Notes whether the text that has been read stops inside a line, as a file that is cut short does.
public final class LineEnd extends FilterInputStream {
  private boolean inLine;
  private boolean ended;
  private int idLength = -1;
  private boolean lengthsDiffer;

  public LineEnd(InputStream in) {
    super(in);
  }

  /// Whether all has been read, and it stopped inside a line.
  boolean isMissing() {
    return ended && inLine;
  }

  /// Notes the ID that a line ends in.
  void noteId(String id) {
    lengthsDiffer |= idLength >= 0 && id.length() != idLength;
    idLength = id.length();
  }

  /// Whether the text stopped inside a line, and nothing shows that its last ID is whole. Many
  /// programs end no last line, so IDs that all have one length are taken to show it.
  boolean mayCutId() {
    return isMissing() && lengthsDiffer;
  }

  /// Call it once all has been read.
  public void require() {
    if (inLine) {
      throw new BadInput(message("--replace would drop the households that it lacks"));
    }
  }

  /// @param why the harm that a cut would do, or a further sign of one
  public static String message(String why) {
    return "the last line has no line end, so the file may be cut short, and %s; if it is whole, pass --unended-line"
        .formatted(why);
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    ended = next < 0;
    if (next >= 0) {
      var _ = note((byte) next);
    }
    return next;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    ended = count < 0;
    int at = offset + count - 1;
    while (at >= offset && !note(into[at])) {
      at--;
    }
    return count;
  }

  /// Returns false for a byte that tells nothing: a space, or a zero of UTF-16.
  private boolean note(byte last) {
    if (last == 0 || last == ' ') {
      return false;
    }
    inLine = last != '\n' && last != '\r';
    return true;
  }
}
