package reach.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.rpc.Refusals;
import reach.runtime.Host;
import reach.runtime.Retry;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Calls between nodes that take too long for one request. The caller names a [Job], and polls
/// until it has ended. Each has a thread of its own.
public final class Jobs implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);

  /// How long a poll waits for its job to end.
  static final Duration HOLD = Timing.CHECK_PERIOD;

  static final String STALLED =
      "nothing has moved for %d minutes, so the place or a disk may hang"
          .formatted(Job.STALL.toMinutes());

  interface Work<I> {
    Object run(I input, Job job) throws IOException;
  }

  /// @param input as JSON. With it, a poll starts the job if this node does not know it.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Poll(String id, byte @Nullable [] input) {}

  private record Started(Job job, CompletableFuture<JobStatus> end) {}

  private final Host host;
  private final Map<String, Started> started = new ConcurrentHashMap<>();

  public Jobs(Host host) {
    this.host = host;
  }

  <I> void serve(String method, Class<I> type, Work<I> work) {
    host.serve(method, Poll.class, poll -> poll(method, poll, type, work, false));
  }

  /// For work in short steps, which is given up once it [stalls][Job#hasStalled].
  <I> void serveWatched(String method, Class<I> type, Work<I> work) {
    host.serve(method, Poll.class, poll -> poll(method, poll, type, work, true));
  }

  private <I> JobStatus poll(
      String method, Poll poll, Class<I> type, Work<I> work, boolean watched) {
    byte[] input = poll.input();
    String key = method + " " + poll.id();
    Started known =
        started.compute(
            key,
            (_, earlier) -> {
              if (earlier != null && !earlier.job().hasLapsed()) {
                return earlier;
              }
              return input == null ? null : start(key, method, Json.read(input, type), work);
            });
    if (known == null) {
      return new JobStatus(host.name() + " has restarted or given up", null, Reason.UNAVAILABLE);
    }
    known.job().renew();
    if (watched && known.job().hasStalled() && !known.end().isDone()) {
      known.job().stop();
      return new JobStatus(STALLED, null, Reason.UNAVAILABLE);
    }
    if (host.scheduler().await(known.end(), HOLD)) {
      return known.end().resultNow();
    }
    known.job().noteAnswer();
    return new JobStatus(known.job().progress(), null, null);
  }

  private <I> Started start(String key, String method, I input, Work<I> work) {
    var job = new Job(host.scheduler());
    var entry = new Started(job, new CompletableFuture<>());
    Thread.ofPlatform()
        .name(method)
        .daemon()
        .start(
            () -> {
              entry.end().complete(run(method, input, work, job));
              // Its caller may not have heard of the end yet.
              var _ = host.scheduler().schedule(Job.LEASE, () -> started.remove(key, entry));
            });
    return entry;
  }

  private <I> JobStatus run(String method, I input, Work<I> work, Job job) {
    try {
      return new JobStatus("", Json.write(work.run(input, job)), null);
    } catch (IOException | RuntimeException | InternalError failure) {
      // The JVM reports a failed read of a mapped file as an internal error.
      Refusal refusal = Refusals.of(failure);
      LOG.warn("{} has stopped: {}", method, refusal.detail(), refusal.getCause());
      return new JobStatus(refusal.detail(), null, refusal.reason());
    }
  }

  /// Runs a job on a node, and returns its result or rethrows its refusal with the node's name.
  ///
  /// @param check runs between polls. If it throws, the job is left to lose its lease.
  <O> O call(Member node, String method, Object input, Class<O> type, Runnable check) {
    String id = UUID.randomUUID().toString();
    try {
      JobStatus status = ask(node, method, new Poll(id, Json.write(input)));
      while (status.result() == null) {
        if (status.refused() != null) {
          throw new Refusal(status.refused(), status.detail());
        }
        check.run();
        status =
            Retry.until(
                host.scheduler(),
                host.scheduler().after(Timing.LONG_TIMEOUT),
                Retry.LATER,
                Reason::retryable,
                () -> ask(node, method, new Poll(id, null)));
      }
      return Json.read(status.result(), type);
    } catch (Refusal refusal) {
      throw new Refusal(refusal.reason(), "%s (on %s)".formatted(refusal.detail(), node.name()));
    }
  }

  private JobStatus ask(Member node, String method, Poll poll) {
    Deadline deadline = host.scheduler().after(Timing.ATTEMPT_TIMEOUT);
    var reply = host.transport().call(node.rpc(), method, Versioned.write(poll), deadline);
    return Versioned.read(host.scheduler().get(reply, deadline, node.name()), JobStatus.class);
  }

  @Override
  public void close() {
    started.values().forEach(each -> each.job().stop());
  }
}
