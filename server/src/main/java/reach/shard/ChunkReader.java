package reach.shard;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Reads the rests of some leased files in order, with several chunks in flight.
///
/// The window of bytes in flight grows while chunks come quickly, and halves after a slow one. So
/// it fills a fast or long link, and on a slow one it neither builds a queue nor lets the lease
/// end.
final class ChunkReader implements AutoCloseable {
  private static final int LEAST_BYTES = 16 << 10;
  private static final int MOST_CALLS = 6;
  private static final long MOST_WINDOW = (long) MOST_CALLS * ReplicaSource.CHUNK_BYTES;
  private static final Duration QUICK = Duration.ofMillis(500);

  /// The bytes of an offered file that are wanted.
  ///
  /// @param file its place in the offer
  record Range(int file, long from, long end) {}

  private record Call(
      ReplicaSource.Read read,
      CompletableFuture<byte[]> reply,
      CompletableFuture<Boolean> slow,
      Deadline end) {
    int length() {
      return read.length();
    }
  }

  private final Host host;
  private final Member source;
  private final long lease;
  private final Deque<Range> unasked = new ArrayDeque<>();
  private final Deque<Call> calls = new ArrayDeque<>();
  private long window = LEAST_BYTES;

  ChunkReader(Host host, Member source, long lease, List<Range> ranges) {
    this.host = host;
    this.source = source;
    this.lease = lease;
    ranges.stream().filter(range -> range.from < range.end).forEach(unasked::add);
  }

  /// The next bytes, which are all of one range.
  byte[] next() {
    fillWindow();
    Call call = calls.removeFirst();
    boolean slow;
    try {
      slow = host.scheduler().get(call.slow, call.end, source.name());
    } catch (Refusal _) {
      // A connection that is reset fails every call on it.
      call = ask(call.read);
      slow = host.scheduler().get(call.slow, call.end, source.name());
    }
    byte[] chunk = call.reply.resultNow();
    if (chunk.length != call.length()) {
      throw new Refusal(Reason.DAMAGED, "a file of a replica is shorter than its source said");
    }
    window = Math.clamp(slow ? window / 2 : window + call.length(), LEAST_BYTES, MOST_WINDOW);
    fillWindow();
    return chunk;
  }

  private void fillWindow() {
    while (!unasked.isEmpty()
        && calls.size() < MOST_CALLS
        && calls.stream().mapToLong(Call::length).sum() < window) {
      Range range = unasked.removeFirst();
      int length =
          (int) Math.min(range.end - range.from, Math.max(LEAST_BYTES, window / MOST_CALLS));
      if (range.from + length < range.end) {
        unasked.addFirst(new Range(range.file, range.from + length, range.end));
      }
      calls.add(ask(new ReplicaSource.Read(lease, range.file, range.from, length)));
    }
  }

  private Call ask(ReplicaSource.Read read) {
    Deadline quick = host.scheduler().after(QUICK);
    Deadline end = host.scheduler().afterStall(Timing.ATTEMPT_TIMEOUT);
    var reply = host.transport().call(source.rpc(), ReplicaSource.READ, Versioned.write(read), end);
    return new Call(read, reply, reply.thenApply(_ -> quick.passed()), end);
  }

  @Override
  public void close() {
    calls.forEach(call -> call.reply.cancel(false));
  }
}
