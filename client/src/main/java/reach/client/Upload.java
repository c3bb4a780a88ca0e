package reach.client;

import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;

/// The body of one call, which lets go of its bytes when the call ends.
///
/// The JDK's client keeps finished exchanges reachable through its idle connections. With its own
/// publisher they hold the body and a copy of it, and the collector then spends up to a second on
/// the batches that were sent since it last ran.
final class Upload implements AutoCloseable {
  private static final byte[] NOTHING = {};

  private volatile byte[] bytes;

  Upload(byte[] bytes) {
    this.bytes = bytes;
  }

  int length() {
    return bytes.length;
  }

  BodyPublisher publisher() {
    return bytes.length == 0
        ? BodyPublishers.noBody()
        : BodyPublishers.fromPublisher(BodyPublishers.ofInputStream(Reader::new), bytes.length);
  }

  /// An attempt that is still sending then ends short of its stated length, and so fails.
  @Override
  public void close() {
    bytes = NOTHING;
  }

  private final class Reader extends InputStream {
    private int at;

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      byte[] from = bytes;
      if (at >= from.length) {
        return -1;
      }
      int count = Math.min(length, from.length - at);
      System.arraycopy(from, at, into, offset, count);
      at += count;
      return count;
    }
  }
}
