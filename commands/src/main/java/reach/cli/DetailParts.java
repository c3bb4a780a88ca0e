package reach.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.Consumer;
import reach.io.DetailCsv;

/// Cuts rows of details into the bodies of requests, which wait in a temporary file.
final class DetailParts implements Closeable {
  private final Spool spool = new Spool();

  /// With one character for each byte.
  private final StringBuilder part = new StringBuilder();

  private int rows;

  void add(DetailCsv.Row row) {
    if (rows == 0) {
      part.append("segment")
          .append(row.name() == null ? "" : ",name")
          .append(row.cpm() == null ? "" : ",cpm")
          .append('\n');
    }
    appendQuoted(row.segment());
    if (row.name() != null) {
      part.append(',');
      appendQuoted(row.name());
    }
    if (row.cpm() != null) {
      part.append(',').append(row.cpm());
    }
    part.append('\n');
    if (++rows == DetailCsv.REQUEST_ROWS) {
      endPart();
    }
  }

  private void appendQuoted(byte[] text) {
    part.append('"').append(new String(text, ISO_8859_1).replace("\"", "\"\"")).append('"');
  }

  private void endPart() {
    spool.add(part.toString().getBytes(ISO_8859_1));
    part.setLength(0);
    rows = 0;
  }

  /// Gives the bodies in the order of their rows, so that a segment's last row wins.
  void forEach(Consumer<byte[]> sender) throws IOException {
    if (rows > 0) {
      endPart();
    }
    spool.forEach(sender);
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
