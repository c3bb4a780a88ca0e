package reach.gateway.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.ByteArrayInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.eclipse.jetty.io.AbstractEndPoint;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;
import reach.admission.AdmissionQueue;
import reach.admission.AdmissionQueue.Forecast;
import reach.admission.HeapShares;
import reach.admission.Offload;
import reach.api.When;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.io.Gzip;
import reach.runtime.Timing;
import tools.jackson.core.JacksonException;

/// A request, from its arrival to its answer. All bytes to and from the client pass through here,
/// so that a slow client can be made to give up its reservation.
public final class Exchange implements AdmissionQueue.Request, AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int SHORT_BODY_BYTES = 64 << 10;
  private static final int JSON_FIXED_BYTES = 48 << 10;
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(300);

  /// With fewer requests than this, a late start comes of a pause and not of a flood.
  private static final int MANY_REQUESTS = 128;

  /// An older connection was idle in its client's pool, and not waiting to be read.
  private static final Duration LONGEST_UNREAD = Duration.ofSeconds(10);

  /// Well under the usual limits, since in a flood a client has also waited unseen to connect.
  private static final Duration LIMIT_IN_OVERLOAD = Duration.ofSeconds(15);

  private final Context context;
  private final String sender;
  private final Upload upload;
  private final AdmissionQueue queue;
  private final LongPredicate floodedSince;
  private final BooleanSupplier cutOff;
  private final long arrivalNanos;
  private final ClientLag lag = new ClientLag();
  private AdmissionQueue.Reservation reservation;
  private Duration timeout = Duration.ofMillis(Limits.TIMEOUT_MS);
  private byte @Nullable [] readEarly;
  private volatile long lastReadNanos;
  private boolean reading;
  private volatile boolean answered;
  private Consumer<Supplier<Deadline>> tokenCheck = _ -> {};
  private Runnable knownTokenCheck = () -> {};
  private UnaryOperator<Refusal> rewording = refusal -> refusal;
  private volatile @Nullable Caller caller;
  private String tokenName = "";

  /// Why the token no longer counted when a wait asked after the sender.
  private volatile @Nullable Refusal tokenRefusal;

  /// A client can take any time over its body, so its token is checked again before the next step.
  private boolean readSinceTokenCheck;

  /// Waits for a place in the queue. It reserves no memory yet, since the token is still unchecked.
  ///
  /// @param sender from [Access#senderOf]
  /// @param floodedSince whether the gateway has turned queries away since a time
  /// @param cutOff whether the gateway has lost the catalog, which ends every wait
  Exchange(
      Context context,
      String sender,
      AdmissionQueue queue,
      LongPredicate floodedSince,
      BooleanSupplier cutOff) {
    this.sender = sender;
    this.cutOff = cutOff;
    this.floodedSince = floodedSince;
    this.context = context;
    this.queue = queue;
    upload = Upload.of(context);
    long headersNanos = upload.getHeadersNanoTime();
    boolean crowded = queue.admitted() > MANY_REQUESTS;
    // A gateway that is short of processor time falls behind long before a queue fills.
    if (crowded && System.nanoTime() - headersNanos > MAX_WAIT.toNanos()) {
      throw queue.overload();
    }
    arrivalNanos = crowded ? Math.min(headersNanos, acceptNanos()) : headersNanos;
    lastReadNanos = arrivalNanos;
    reservation = queue.reserve(this, 0);
  }

  /// A body whose length cannot be known beforehand counts as long.
  static boolean hasShortBody(Context context) {
    long length = context.req().getContentLengthLong();
    boolean known = length >= 0 && context.header("Content-Encoding") == null;
    return known && length <= SHORT_BODY_BYTES;
  }

  /// Checks the request's token now, and again once its body has been read.
  void authorize(Access access, String route, Access.Right right) {
    String header = context.header(Header.AUTHORIZATION);
    caller =
        access.check(
            header,
            route,
            right,
            this::statedDeadline,
            name -> upload.setAttribute(AccessLog.TOKEN, name));
    tokenName = String.valueOf(upload.getAttribute(AccessLog.TOKEN));
    // A later check may outlast the answer, after which Jetty has recycled the request.
    tokenCheck = deadline -> access.checkAgain(caller(), header, route, right, deadline);
    knownTokenCheck = () -> access.refuseIfKnownToHaveEnded(caller());
    rewording = refusal -> access.retryableIfStillAdmitted(refusal, header, route, right);
  }

  public Caller caller() {
    return Objects.requireNonNull(caller, "the token has not been checked");
  }

  public void checkToken(Deadline deadline) {
    tokenCheck.accept(() -> deadline);
  }

  private Deadline withTokenChecked(Deadline deadline) {
    if (readSinceTokenCheck) {
      checkToken(deadline);
      readSinceTokenCheck = false;
    }
    return deadline;
  }

  /// Has the access log tell what was asked.
  public void log(Object question) {
    upload.setAttribute(RequestRecord.QUESTION, RequestRecord.textOf(question));
  }

  public Context context() {
    return context;
  }

  public AdmissionQueue.Reservation reservation() {
    return reservation;
  }

  /// Trades its place and memory for the same in another queue. That queue's overloads do not
  /// shorten its deadline.
  public void moveTo(AdmissionQueue other) {
    AdmissionQueue.Reservation moved = other.reserve(this, reservation.bytes());
    reservation.close();
    reservation = moved;
  }

  @Override
  public long arrivalNanos() {
    return arrivalNanos;
  }

  @Override
  public String token() {
    return sender;
  }

  /// The name of the token, once it has been checked. A query may ask after it was given up.
  public String tokenName() {
    return tokenName;
  }

  @Override
  public Duration checkWait(Duration waited, Supplier<Optional<Forecast>> forecast) {
    Deadline deadline = statedDeadline();
    deadline.check("room in the gateway");
    if (waited.compareTo(MAX_WAIT) > 0) {
      throw queue.overload();
    }
    return deadline.atMost(POLL).remaining();
  }

  @Override
  public void othersWait() {
    if (lag.isExcessive()) {
      evict();
    }
  }

  /// Refuses a request that only waits, if others need its room.
  public void yieldRoom() {
    if (queue.waiting() > 0) {
      throw queue.overload();
    }
  }

  /// The deadline of a request that has yet to be parsed. A query states it in its body, so a short
  /// one that has fully arrived is read early. Call this only if the request must wait.
  Deadline statedDeadline() {
    int length = context.req().getContentLength();
    boolean mayRead = !reading && readEarly == null && context.header(Header.EXPECT) == null;
    try {
      if (mayRead && length > 0 && hasShortBody(context)) {
        InputStream in = context.req().getInputStream();
        if (in.available() >= length) {
          readEarly = in.readNBytes(length);
          int stated = Json.MAPPER.readTree(readEarly).path("timeout_ms").asInt(0);
          timeout = stated > 0 ? Duration.ofMillis(stated) : timeout;
        }
      }
    } catch (IOException | JacksonException _) {
      // Whatever is wrong with the body is reported when it is read in earnest.
    }
    return new Deadline(Clock.SYSTEM, arrivalNanos + timeout.toNanos());
  }

  /// For a wait before the body is read, which an overload does not shorten.
  public Deadline holdDeadline() {
    long endNanos = arrivalNanos + Timing.STEP_TIMEOUT.toNanos();
    return new RequestClock(() -> false, cutOff, endNanos, endNanos).deadline();
  }

  /// For a step of a request that has no `timeout_ms`. In an overload all its steps and waits share
  /// one limit, from which only the upload is exempt. But a body that has been read always gets one
  /// attempt, or a backlog would have every batch parsed, refused and sent again.
  public Deadline deadline() {
    return withTokenChecked(stepDeadline());
  }

  private Deadline stepDeadline() {
    long limitNanos =
        arrivalNanos
            + Math.max(
                lag.totalNanos() + LIMIT_IN_OVERLOAD.toNanos(),
                lastReadNanos - arrivalNanos + Timing.ATTEMPT_TIMEOUT.toNanos());
    long endNanos = System.nanoTime() + Timing.STEP_TIMEOUT.toNanos();
    return new RequestClock(this::metOverload, cutOff, endNanos, limitNanos).deadline();
  }

  /// Runs a query until its timeout has passed, its client has gone or its token has ended. The
  /// body must have been read.
  public <A> A solve(When when, Function<Deadline, A> query) {
    long timeoutNanos = Duration.ofMillis(when.timeoutMs()).toNanos();
    var clock =
        new RequestClock(
            this::metOverload,
            cutOff,
            arrivalNanos + timeoutNanos,
            arrivalNanos + timeoutNanos / 3);
    try {
      withTokenChecked(clock.deadline()).check("room in the gateway");
      return QueryWatchdog.run(clock, this::clientHasGone, this::checkToken, query);
    } catch (Refusal refusal) {
      throw refusal.reason() == Reason.UNAVAILABLE && clock.isShortened()
          ? new Refusal(Reason.OVERLOADED, "this gateway is overloaded: " + refusal.detail())
          : refusal;
    }
  }

  /// Reserves the memory that parsing is expected to take, and then parses. A long body takes a
  /// while, so it is parsed on a platform thread.
  public <T> T parse(long expectedBytes, IOSupplier<T> parser) {
    reservation.growTo(expectedBytes);
    return hasShortBody(context) ? Uncheck.get(parser) : Offload.call(parser.asSupplier());
  }

  /// Reads a short JSON object.
  public JsonBody readJson(JsonBody.Fields shape) throws IOException {
    return read(
        Limits.CONTROL_BYTES, json -> JsonBody.read(json, shape, caller().scope(), _ -> {}));
  }

  /// Reserves memory for lists of IDs. A queue would admit any amount alone, whatever the heap.
  public void holdLists(long bytes) {
    if (bytes > HeapShares.MOST_LIST_BYTES) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "the request's lists need over %d MiB, which is the limit with this gateway's heap"
              .formatted(HeapShares.MOST_LIST_BYTES >> 20));
    }
    reservation.growTo(bytes);
  }

  /// Reserves this much beside what it holds.
  public void holdMore(long bytes) {
    reservation.growTo(reservation.bytes() + bytes);
  }

  /// Parses JSON that may hold long lists of IDs.
  public <T> T parseLists(IOFunction<InputStream, T> reader) {
    long length = Math.clamp(context.req().getContentLengthLong(), 0, Limits.QUERY_BYTES);
    return parse(JSON_FIXED_BYTES + 2 * length, () -> read(Limits.QUERY_BYTES, reader));
  }

  public <T> T read(long maxBytes, IOFunction<InputStream, T> reader) throws IOException {
    return read(maxBytes, UnaryOperator.identity(), reader);
  }

  /// Reads the body, inflated if need be. One that is cut short or too long is refused.
  ///
  /// @param onWire wraps the bytes as they come from the network
  public <T> T read(
      long maxBytes, UnaryOperator<InputStream> onWire, IOFunction<InputStream, T> reader)
      throws IOException {
    if (context.req().getContentLengthLong() > maxBytes) {
      throw Bounded.tooLarge(maxBytes);
    }
    String encoding = Objects.requireNonNullElse(context.header("Content-Encoding"), "identity");
    reading = true;
    readSinceTokenCheck = true;
    InputStream source = readEarly == null ? new FromClient() : new ByteArrayInputStream(readEarly);
    InputStream wire = onWire.apply(new Bounded(source, maxBytes));
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "identity" -> reader.apply(wire);
      case "gzip" -> inflate(wire, maxBytes, reader);
      default ->
          throw Problem.unsupported(
              "Content-Encoding must be gzip or absent, got " + Limits.quoted(encoding));
    };
  }

  void send(Reply reply) throws IOException {
    endWaiting();
    reply.writeHead(context);
    reply.writer().accept(new ToClient(context.res().getOutputStream()));
  }

  @Override
  public void close() {
    endWaiting();
    reservation.close();
  }

  /// Whether nobody waits for the answer to a change. Its sender may have made later ones, which it
  /// must not undo. A sender whose token has ended counts as gone, and finding that out may take a
  /// read of the catalog. Any thread may ask, once the body has been read.
  public boolean senderHasGone() {
    return hasGoneBy(() -> checkToken(stepDeadline()));
  }

  /// The same by the tokens as they are known, so it never blocks. It is for the log, which asks
  /// each request of a block in turn, and reads the catalog once for all.
  public boolean senderIsKnownToHaveGone() {
    return hasGoneBy(knownTokenCheck);
  }

  private boolean hasGoneBy(Runnable checkOfToken) {
    if (answered) {
      return true;
    }
    try {
      checkOfToken.run();
    } catch (Refusal refusal) {
      tokenRefusal = refusal;
      return true;
    }
    return nobodyWaits();
  }

  /// What to tell the client in place of a refusal that may have come of [#senderHasGone].
  Refusal causeOf(Refusal refusal) {
    return rewording.apply(
        refusal.reason().retryable() ? Objects.requireNonNullElse(tokenRefusal, refusal) : refusal);
  }

  private synchronized boolean nobodyWaits() {
    return answered || clientHasGone();
  }

  /// From here on, the connection's next bytes belong to another request.
  private synchronized void endWaiting() {
    answered = true;
  }

  /// When the connection was accepted, if this is its first request, and otherwise now. In a crowd
  /// seconds pass before that request is read. At other times the client has connected ahead of
  /// need, which must cost it nothing.
  private long acceptNanos() {
    Connection connection = upload.getConnectionMetaData().getConnection();
    long ageMillis = System.currentTimeMillis() - connection.getCreatedTimeStamp();
    boolean waited = connection.getMessagesIn() == 1 && ageMillis < LONGEST_UNREAD.toMillis();
    return System.nanoTime() - (waited ? Duration.ofMillis(ageMillis).toNanos() : 0);
  }

  private boolean metOverload() {
    return queue.overloadedSince(arrivalNanos) || floodedSince.test(arrivalNanos);
  }

  /// Jetty does not read a connection while its request is being answered, so it would not notice.
  /// A byte that comes instead belongs to a pipelined request, which the client must send again
  /// when the connection closes.
  private boolean clientHasGone() {
    try {
      int count = endPoint().fill(BufferUtil.allocate(1));
      if (count > 0) {
        context.header(Header.CONNECTION, "close");
      }
      return count < 0;
    } catch (IOException _) {
      return true;
    }
  }

  private EndPoint endPoint() {
    return upload.getConnectionMetaData().getConnection().getEndPoint();
  }

  /// A slow sender gets a refusal. One that does not take its answer can only be disconnected.
  private void evict() {
    upload.abandon();
    if (endPoint() instanceof AbstractEndPoint endPoint && endPoint.getWriteFlusher().isPending()) {
      endPoint.close();
    }
  }

  private static <T> T inflate(InputStream wire, long maxBytes, IOFunction<InputStream, T> reader) {
    try (InputStream inflated = Gzip.inflating(wire)) {
      return reader.apply(new Bounded(inflated, maxBytes));
    } catch (IOException e) {
      String cause = Objects.requireNonNullElse(e.getMessage(), "it is cut short");
      throw new Refusal(Reason.MALFORMED, "the body is not complete, valid gzip: " + cause);
    }
  }

  /// Fails with a refusal and not an [IOException], which a decoder might take for the end.
  private final class FromClient extends BulkInput {
    @Override
    public int read(byte[] into, int offset, int length) {
      int count = 0;
      lag.startTransfer();
      try {
        count = context.req().getInputStream().read(into, offset, length);
        return count;
      } catch (IOException e) {
        boolean crowded =
            endPoint().getIdleTimeout() <= JettySettings.CROWDED_IDLE_TIMEOUT.toMillis();
        if (upload.isAbandoned() || crowded) {
          throw new Refusal(
              Reason.OVERLOADED, "the upload was too slow while others waited for room");
        }
        // The network may be at fault, and a final refusal would speak for the other copies too.
        String fault = e.getCause() instanceof TimeoutException ? "stalled" : "was cut off";
        throw new Refusal(
            Reason.UNAVAILABLE, "the upload " + fault + " before its end; send it again");
      } finally {
        lag.endTransfer(Math.max(0, count));
        lastReadNanos = System.nanoTime();
      }
    }
  }

  private final class ToClient extends FilterOutputStream {
    ToClient(OutputStream out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int offset, int count) throws IOException {
      for (int at = 0; at < count; at += CHUNK_BYTES) {
        int length = Math.min(CHUNK_BYTES, count - at);
        lag.startTransfer();
        out.write(bytes, offset + at, length);
        lag.endTransfer(length);
      }
    }

    /// Jetty ends the response.
    @Override
    public void close() {}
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
