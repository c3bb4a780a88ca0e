package reach.stream;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.rpc.Refusals;
import reach.runtime.Loop;
import reach.runtime.Scheduler;
import reach.runtime.Watermark;

/// A server's run of consecutive steps, for one section, which all readers near its end share. It
/// extends the run only while a reader waits at the end, and closes when none has come for a while.
final class Feed implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final Duration IDLE = Duration.ofSeconds(8);

  /// What a cached step's array takes, besides its contents.
  private static final int STEP_OVERHEAD_BYTES = 32;

  private final Scheduler scheduler;
  private final Shares shares;
  private final Loop loop;
  private final StepSource source;

  /// Encoded, and oldest first.
  private final Deque<byte[]> steps = new ArrayDeque<>();

  private long bytes;

  /// Follows `end`, and passes every cursor once the feed has closed.
  private final Watermark published;

  private volatile long end;
  private volatile long highestCursor;
  private volatile Deadline idleAt;
  private volatile boolean closed;
  private volatile @Nullable Refusal failure;

  /// @param open makes the source, given its callback
  Feed(Scheduler scheduler, StepRequest first, Shares shares, Function<Runnable, StepSource> open) {
    this.scheduler = scheduler;
    this.shares = shares;
    end = first.after();
    highestCursor = end;
    published = new Watermark(end);
    idleAt = scheduler.after(IDLE);
    loop = new Loop(scheduler, "feed-" + first.section().first());
    source = open.apply(this::wakeIfAwaited);
    loop.start(this::extend);
  }

  long end() {
    return end;
  }

  Duration untilIdle() {
    return idleAt.remaining();
  }

  boolean isClosed() {
    return closed;
  }

  /// Whether a reader has asked for the step after its last.
  boolean isAwaited() {
    return highestCursor >= end;
  }

  synchronized boolean canServe(StepRequest request) {
    return !closed && request.after() >= end - steps.size() && request.after() <= end;
  }

  /// The encoded steps that a request asks for. There are none if the timeout passes first, or if
  /// this feed can no longer serve it.
  List<byte[]> read(StepRequest request, Duration timeout) {
    idleAt = scheduler.after(IDLE);
    source.want(request.wanted());
    if (noteCursor(request.after())) {
      loop.wake();
      published.awaitAbove(request.after(), scheduler, timeout);
    }
    List<byte[]> found = after(request.after());
    Refusal refusal = failure;
    if (found.isEmpty() && refusal != null) {
      throw refusal;
    }
    return found;
  }

  /// Says whether the cursor is at the end.
  private synchronized boolean noteCursor(long cursor) {
    highestCursor = Math.max(highestCursor, cursor);
    return cursor >= end;
  }

  private synchronized List<byte[]> after(long cursor) {
    if (cursor < end - steps.size()) {
      return List.of();
    }
    List<byte[]> newestFirst = steps.reversed().stream().limit(end - cursor).toList();
    List<byte[]> reply = new ArrayList<>();
    long replyBytes = 0;
    for (byte[] step : newestFirst.reversed()) {
      if (replyBytes < shares.replyBytes()) {
        reply.add(step);
        replyBytes += step.length;
      }
    }
    return reply;
  }

  private void wakeIfAwaited() {
    if (isAwaited()) {
      loop.wake();
    }
  }

  private Duration extend() {
    try {
      if (closed || idleAt.passed()) {
        close();
      } else if (isAwaited()) {
        append(source.take().stream().map(StepReply::encode).toList());
        published.raise(end);
      }
    } catch (IOException | RuntimeException e) {
      if (!(e instanceof Refusal)) {
        LOG.warn("cannot read the steps after snapshot {}", end, e);
      }
      failure = Refusals.of(e);
      close();
    }
    if (closed) {
      source.close();
      loop.stop();
    }
    return untilIdle();
  }

  /// The steps just added always stay, since a reader waits for them.
  private synchronized void append(List<byte[]> added) {
    if (added.isEmpty()) {
      return;
    }
    for (byte[] step : added) {
      steps.add(step);
      bytes += STEP_OVERHEAD_BYTES + step.length;
    }
    end += added.size();
    while (bytes > shares.cachedBytes() && steps.size() > added.size()) {
      bytes -= STEP_OVERHEAD_BYTES + steps.remove().length;
    }
  }

  /// Releases its readers. Its own thread then closes the source.
  @Override
  public void close() {
    closed = true;
    published.raise(Long.MAX_VALUE);
    loop.wake();
  }
}
