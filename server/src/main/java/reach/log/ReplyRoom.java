package reach.log;

import java.util.function.Supplier;
import reach.base.Deadline;
import reach.runtime.Scheduler;
import reach.runtime.Signal;

/// Bounds the bytes of the replies that are being made at once. One that is larger than all the
/// room is made alone.
final class ReplyRoom {
  private final Scheduler scheduler;
  private final long limitBytes;
  private final Signal freed = new Signal();
  private long takenBytes;

  ReplyRoom(Scheduler scheduler, long limitBytes) {
    this.scheduler = scheduler;
    this.limitBytes = limitBytes;
  }

  /// Waits for room, and holds it while the reply is made.
  byte[] make(long bytes, Deadline deadline, Supplier<byte[]> reply) {
    for (var next = freed.next(); !take(bytes); next = freed.next()) {
      scheduler.get(next, deadline, "room for a reply");
    }
    try {
      return reply.get();
    } finally {
      giveBack(bytes);
      freed.fire();
    }
  }

  private synchronized boolean take(long bytes) {
    boolean fits = takenBytes == 0 || takenBytes + bytes <= limitBytes;
    takenBytes += fits ? bytes : 0;
    return fits;
  }

  private synchronized void giveBack(long bytes) {
    takenBytes -= bytes;
  }
}
