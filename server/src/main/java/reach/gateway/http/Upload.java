package reach.gateway.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.Objects;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;

/// A request whose body may be given up at any point, without the client losing its answer.
///
/// Many clients look for an answer only after sending everything, and a connection that is closed
/// under them takes the answer with it. So the answer goes out first, and what is left of the body
/// is then read off. That holds no thread, so it can be done for every connection at once.
final class Upload extends Request.Wrapper {

  private volatile boolean abandoned;

  /// Whether the client is sending, rather than waiting for `100 Continue`.
  private volatile boolean sending;

  /// Whether Jetty will call [#arrived]. It allows one demand at a time.
  private boolean demanded;

  private @Nullable Runnable onContent;

  Upload(Request request) {
    super(request);
    sending = !request.getHeaders().contains(HttpHeader.EXPECT);
  }

  static Upload of(Context context) {
    return Objects.requireNonNull(
        Request.as(ServletContextRequest.getServletContextRequest(context.req()), Upload.class));
  }

  /// Fails the route's reads, even one that is waiting. Any thread may call it, and it never
  /// blocks.
  void abandon() {
    abandoned = true;
    wake();
  }

  boolean isAbandoned() {
    return abandoned;
  }

  @Override
  public Content.@Nullable Chunk read() {
    return abandoned ? Content.Chunk.from(new IOException("abandoned"), true) : next();
  }

  @Override
  public void demand(Runnable callback) {
    await(callback);
    if (abandoned) {
      wake();
    }
  }

  /// Jetty would close the connection unless all of the body had already arrived.
  @Override
  public boolean consumeAvailable() {
    return true;
  }

  /// For when the answer has been sent.
  void discardRest(Callback done) {
    Deadline deadline = Deadline.after(JettySettings.IDLE_TIMEOUT);
    Runnable discard = () -> discard(deadline, done);
    synchronized (this) {
      if (demanded) {
        onContent = inPool(discard);
        return;
      }
    }
    discard.run();
  }

  /// If it gives up, Jetty finds the body unfinished and closes the connection.
  private void discard(Deadline deadline, Callback done) {
    while (!deadline.passed()) {
      Content.Chunk chunk = next();
      if (chunk == null && sending) {
        await(inPool(() -> discard(deadline, done)));
        return;
      }
      if (chunk == null) {
        break;
      }
      chunk.release();
      if (chunk.isLast() || Content.Chunk.isFailure(chunk)) {
        break;
      }
    }
    done.succeeded();
  }

  private Content.@Nullable Chunk next() {
    Content.Chunk chunk = super.read();
    if (chunk != null) {
      sending = true;
    }
    return chunk;
  }

  private Runnable inPool(Runnable work) {
    return () -> getComponents().getExecutor().execute(work);
  }

  /// @param callback must not block
  private void await(Runnable callback) {
    sending = true;
    synchronized (this) {
      onContent = callback;
      if (demanded) {
        return;
      }
      demanded = true;
    }
    super.demand(Invocable.from(Invocable.InvocationType.NON_BLOCKING, this::arrived));
  }

  private void arrived() {
    Runnable callback;
    synchronized (this) {
      demanded = false;
      callback = takeCallback();
    }
    callback.run();
  }

  private void wake() {
    takeCallback().run();
  }

  private synchronized Runnable takeCallback() {
    Runnable callback = Objects.requireNonNullElse(onContent, () -> {});
    onContent = null;
    return callback;
  }
}
