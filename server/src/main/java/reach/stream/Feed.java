package reach.stream;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.question.Step;
import reach.rpc.Refusals;
import reach.runtime.Loop;
import reach.runtime.Scheduler;
import reach.runtime.Watermark;
import reach.sketch.Arc;

/// A server's run of consecutive steps, for one section and arc, which all readers near its end
/// share. It extends the run only while a reader waits at the end, and closes when none has come
/// for a while.
final class Feed implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final Duration IDLE = Duration.ofSeconds(8);

  /// What a cached step's objects take, besides its contents.
  private static final int STEP_OVERHEAD_BYTES = 512;

  private final Scheduler scheduler;
  private final Arc arc;
  private final Shares shares;
  private final Loop loop;
  private final StepSource source;
  private final Deque<Cached> steps = new ArrayDeque<>();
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
    arc = first.arc();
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

  Arc arc() {
    return arc;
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
    return !closed
        && request.arc().start() == arc.start()
        && request.arc().length() <= arc.length()
        && request.after() >= end - steps.size()
        && request.after() <= end;
  }

  /// The encoded steps that a request asks for. There are none if the timeout passes first, or if
  /// this feed can no longer serve it.
  List<byte[]> read(StepRequest request, Duration timeout) {
    // Readers of shorter arcs do not keep it open, or a feed could never narrow.
    if (request.arc().equals(arc)) {
      idleAt = scheduler.after(IDLE);
    }
    source.want(request.wanted());
    if (noteCursor(request.after())) {
      loop.wake();
      published.awaitAbove(request.after(), scheduler, timeout);
    }
    List<Cached> found = after(request.after());
    Refusal refusal = failure;
    if (found.isEmpty() && refusal != null) {
      throw refusal;
    }
    return found.stream().map(step -> step.encoded(request.arc().length())).toList();
  }

  /// Says whether the cursor is at the end.
  private synchronized boolean noteCursor(long cursor) {
    highestCursor = Math.max(highestCursor, cursor);
    return cursor >= end;
  }

  private synchronized List<Cached> after(long cursor) {
    if (cursor < end - steps.size()) {
      return List.of();
    }
    List<Cached> newestFirst = steps.reversed().stream().limit(end - cursor).toList();
    List<Cached> reply = new ArrayList<>();
    long replyBytes = 0;
    for (Cached step : newestFirst.reversed()) {
      if (replyBytes < shares.replyBytes()) {
        reply.add(step);
        replyBytes += step.step.bytes();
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
        append(source.take().stream().map(Step::summed).toList());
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
  private synchronized void append(List<Step> added) {
    if (added.isEmpty()) {
      return;
    }
    for (Step step : added) {
      steps.add(new Cached(step));
      bytes += STEP_OVERHEAD_BYTES + step.bytes();
    }
    end += added.size();
    while (bytes > shares.cachedBytes() && steps.size() > added.size()) {
      bytes -= STEP_OVERHEAD_BYTES + steps.remove().step.bytes();
    }
  }

  /// Releases its readers. Its own thread then closes the source.
  @Override
  public void close() {
    closed = true;
    published.raise(Long.MAX_VALUE);
    loop.wake();
  }

  /// A step, encoded once for each length of arc that is asked for.
  private static final class Cached {
    private final Step step;
    private final Map<Long, byte[]> byLength = new HashMap<>();

    Cached(Step step) {
      this.step = step;
    }

    synchronized byte[] encoded(long length) {
      return byLength.computeIfAbsent(
          Math.min(length, step.arc().length()), cut -> StepReply.encode(step.cutTo(cut)));
    }
  }
}
