package reach.rpc;

import java.time.Duration;
import java.util.ArrayDeque;

/// How many bytes one end of a link may have under way. A socket takes megabytes, which on a slow
/// link would keep a heartbeat waiting for many seconds, and be sent even after their call has
/// ended. So the link keeps only as many under way as add about a tenth of a second to a round
/// trip.
///
/// It measures that with a probe behind each quarter of the window, which on a fast link makes a
/// few a second. See journal/slow-links.md.
final class Window {
  private static final int LEAST_BYTES = 8 << 10;
  private static final int FIRST_BYTES = 128 << 10;
  private static final int MOST_BYTES = 32 << 20;
  private static final int PIECES = 4;
  private static final long QUEUE_NANOS = Duration.ofMillis(100).toNanos();

  /// A window that is not measured for this long falls to what was sent in as long.
  private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  /// @param position the bytes that were sent before it
  /// @param behindBytes those of them that were still under way
  private record Probe(long number, long position, long behindBytes, long sentAt) {}

  private final ArrayDeque<Probe> probes = new ArrayDeque<>();
  private long probeCount;
  private long limitBytes = FIRST_BYTES;
  private long sentBytes;
  private long probedBytes;
  private long arrivedBytes;
  private long arrivedAt;

  /// A round trip behind none of this link's own bytes.
  private long baseNanos = Long.MAX_VALUE;

  Window(long now) {
    arrivedAt = now;
  }

  /// Call it before sending, since the link may have slowed while it was not measured.
  void age(long now) {
    if (probes.isEmpty() && now - arrivedAt > MEMORY_NANOS) {
      long lately = underWayBytes() * MEMORY_NANOS / (now - arrivedAt);
      limitBytes = Math.min(limitBytes, Math.max(FIRST_BYTES, lately));
      probedBytes = sentBytes;
      arrivedBytes = sentBytes;
      arrivedAt = now;
    }
  }

  boolean isOpen() {
    return underWayBytes() < limitBytes;
  }

  long underWayBytes() {
    return sentBytes - arrivedBytes;
  }

  int pieceBytes() {
    return (int) Math.min(Frame.CHUNK_BYTES, limitBytes / PIECES);
  }

  void sent(int bytes) {
    sentBytes += bytes;
  }

  boolean wasProbed() {
    return probeCount > 0;
  }

  boolean isProbeDue() {
    return sentBytes - probedBytes >= limitBytes / PIECES;
  }

  /// Notes a probe that is being sent, and returns its number.
  long probe(long now) {
    probedBytes = sentBytes;
    probes.add(new Probe(++probeCount, sentBytes, underWayBytes(), now));
    return probeCount;
  }

  /// @param number of the probe. Release 0.8.0 answers each in turn with 0.
  void answered(long number, long now) {
    Probe probe = probes.poll();
    while (probe != null && probe.number < number) {
      probe = probes.poll();
    }
    if (probe == null) {
      return;
    }
    long took = Math.max(1, now - probe.sentAt);
    // A delay that the least window still meets is not of our making, and must not keep it shut.
    boolean unqueued = probe.behindBytes <= LEAST_BYTES + LEAST_BYTES / PIECES;
    if (unqueued || took < baseNanos) {
      baseNanos = took;
    }
    long allowed = baseNanos + baseNanos / 4 + QUEUE_NANOS;
    long fitting = (long) ((double) probe.behindBytes * allowed / took);
    if (took <= allowed) {
      long most = Math.min(MOST_BYTES, limitBytes + probe.position - arrivedBytes);
      limitBytes = Math.clamp(fitting, limitBytes, most);
    } else {
      limitBytes = Math.clamp(fitting, LEAST_BYTES, limitBytes);
    }
    arrivedBytes = probe.position;
    arrivedAt = now;
  }
}
