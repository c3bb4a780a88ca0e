package reach.gateway;

import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;

/// An admitted request and its connection. All bytes to and from the client pass through here, so
/// that the lane knows who is slow.
final class Exchange implements AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final Duration DISCARD_TIME = Duration.ofSeconds(10);
  private static final Duration DISCARD_SILENCE = Duration.ofMillis(500);
  private static final String BODY_OPENED = Exchange.class.getName() + ".bodyOpened";

  private final Context context;
  private final EndPoint endPoint;
  private final Lane.Ticket ticket;
  private final Patience patience;
  private final @Nullable InputStream readEarly;

  /// Decodes a request's body.
  @FunctionalInterface
  interface BodyReader<T> {
    T read(InputStream body) throws IOException;
  }

  Exchange(Context context, Lane lane, Patience patience) {
    this.patience = patience;
    this.context = context;
    endPoint =
        ServletContextRequest.getServletContextRequest(context.req())
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint();
    ticket = lane.enter(context.req().getContentLengthLong(), endPoint::close, patience::check);
    readEarly = patience.admit();
  }

  Context context() {
    return context;
  }

  Patience patience() {
    return patience;
  }

  Lane.Ticket ticket() {
    return ticket;
  }

  <T> T read(long maxBytes, BodyReader<T> reader) throws IOException {
    return read(maxBytes, UnaryOperator.identity(), reader);
  }

  /// Reads the body, inflated if need be. One that is cut short or too long is refused.
  ///
  /// @param onWire wraps the bytes as they come from the network
  <T> T read(long maxBytes, UnaryOperator<InputStream> onWire, BodyReader<T> reader)
      throws IOException {
    if (context.req().getContentLengthLong() > maxBytes) {
      throw Bounded.tooLarge(maxBytes);
    }
    String encoding = Objects.requireNonNullElse(context.header("Content-Encoding"), "identity");
    InputStream source = readEarly == null ? new FromClient() : readEarly;
    InputStream wire = onWire.apply(new Bounded(source, maxBytes));
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "identity" -> reader.read(wire);
      case "gzip" -> inflate(wire, maxBytes, reader);
      default ->
          throw Problem.unsupported(
              "Content-Encoding must be gzip or absent, got " + Limits.quoted(encoding));
    };
  }

  /// Whether the client is still sending a body that nobody will read.
  static boolean hasUnreadBody(Context context) throws IOException {
    boolean sent =
        context.req().getContentLengthLong() > 0
            || context.header(Header.TRANSFER_ENCODING) != null;
    boolean heldBack =
        context.header(Header.EXPECT) != null && context.attribute(BODY_OPENED) == null;
    return sent && !heldBack && !context.req().getInputStream().isFinished();
  }

  /// Reads off the rest of a refused body, for a while. Many clients look at the answer only after
  /// sending everything, and would otherwise see a broken connection in its place.
  void discardBody() throws IOException {
    long idleTimeout = endPoint.getIdleTimeout();
    endPoint.setIdleTimeout(DISCARD_SILENCE.toMillis());
    try (InputStream body = new FromClient()) {
      byte[] sink = new byte[CHUNK_BYTES];
      Deadline deadline = Deadline.after(DISCARD_TIME);
      while (body.read(sink) >= 0 && !deadline.passed()) {}
    } finally {
      endPoint.setIdleTimeout(idleTimeout);
    }
  }

  void send(Reply reply) throws IOException {
    reply.writeHead(context);
    OutputStream out = context.res().getOutputStream();
    byte[] body = reply.body();
    for (int at = 0; at < body.length; at += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, body.length - at);
      ticket.startTransfer();
      out.write(body, at, length);
      ticket.endTransfer(length);
    }
  }

  @Override
  public void close() {
    ticket.close();
  }

  private static <T> T inflate(InputStream wire, long maxBytes, BodyReader<T> reader)
      throws IOException {
    try (var inflated = new GZIPInputStream(wire, CHUNK_BYTES)) {
      T value = reader.read(new Bounded(inflated, maxBytes));
      // The gzip trailer may come before the upload's end, and a cut-off upload must not count.
      wire.transferTo(OutputStream.nullOutputStream());
      return value;
    } catch (ZipException | EOFException e) {
      throw new Refusal(Reason.MALFORMED, "the body is not complete, valid gzip");
    }
  }

  /// Fails with a refusal and not an [IOException], which a decoder might take for the end.
  private final class FromClient extends BulkInput {
    @Override
    public int read(byte[] into, int offset, int length) {
      context.attribute(BODY_OPENED, true);
      int count = 0;
      ticket.startTransfer();
      try {
        count = context.req().getInputStream().read(into, offset, length);
        return count;
      } catch (IOException e) {
        throw new Refusal(Reason.MALFORMED, "the upload stalled or was cut off before its end");
      } finally {
        ticket.endTransfer(Math.max(0, count));
      }
    }
  }

  private static final class Bounded extends BulkInput {
    private final InputStream in;
    private final long maxBytes;
    private long total;

    Bounded(InputStream in, long maxBytes) {
      this.in = in;
      this.maxBytes = maxBytes;
    }

    static Refusal tooLarge(long maxBytes) {
      return new Refusal(
          Reason.TOO_LARGE, "the body is over the limit of " + Words.grouped(maxBytes) + " bytes");
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      total += Math.max(0, count);
      if (total > maxBytes) {
        throw tooLarge(maxBytes);
      }
      return count;
    }
  }
}
