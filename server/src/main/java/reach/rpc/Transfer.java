package reach.rpc;

import java.time.Duration;
import reach.base.Clock;
import reach.base.Deadline;

/// How far one call's long request or reply has come. It travels to the transport as the clock of
/// the call's deadline, and keeps that deadline's time.
public final class Transfer implements Clock {
  /// TCP stalls for up to about this long when a full link drops its packets.
  private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /// The past fades from the pace with this time constant, since a link can slow in mid-message.
  private static final double FADING_NANOS = 4e8;

  private final Clock ofDeadline;

  /// Of the message that is crossing, or 0.
  private volatile int leftBytes;

  private int messageBytes;
  private long movedAt;
  private long movingNanos;
  private double recentBytes;
  private double recentNanos;

  /// The time since its own last piece, in which the link carried those of other messages.
  private long turnNanos;

  private Transfer(Clock ofDeadline) {
    this.ofDeadline = ofDeadline;
  }

  /// The same moment, for one call whose progress the caller wants to follow.
  public static Deadline watched(Deadline deadline) {
    return new Deadline(new Transfer(deadline.clock()), deadline.atNanos());
  }

  /// The transfer of the call that has this deadline.
  public static Transfer of(Deadline deadline) {
    return deadline.clock() instanceof Transfer watched ? watched : new Transfer(deadline.clock());
  }

  @Override
  public long nanos() {
    return ofDeadline.nanos();
  }

  /// For the transport, when a message begins to cross, whenever its link has carried a further
  /// piece, and when none of it is left.
  public synchronized void moved(long now, int stillLeftBytes) {
    if (leftBytes > 0) {
      movingNanos += now - movedAt;
      turnNanos += now - movedAt;
      if (stillLeftBytes < leftBytes) {
        double kept = StrictMath.exp(-turnNanos / FADING_NANOS);
        recentBytes = kept * recentBytes + (leftBytes - stillLeftBytes);
        recentNanos = kept * recentNanos + turnNanos;
        turnNanos = 0;
      }
      if (ofDeadline instanceof StallClock stalls) {
        stalls.discount(movedAt, now);
      }
    } else {
      messageBytes = stillLeftBytes;
    }
    movedAt = now;
    leftBytes = stillLeftBytes;
  }

  public boolean isMoving(long now) {
    if (leftBytes == 0) {
      return false;
    }
    synchronized (this) {
      return now - movedAt < LONGEST_GAP_NANOS;
    }
  }

  /// How long its messages have spent crossing.
  public synchronized long movingNanos() {
    return movingNanos;
  }

  /// Its recent pace.
  public synchronized double nanosPerByte() {
    return (recentNanos + turnNanos) / Math.max(1, recentBytes);
  }

  /// How long the rest of the message would take at that pace.
  public synchronized double nanosLeft() {
    return leftBytes * nanosPerByte();
  }

  /// Whether a copy of the whole message would end sooner at this pace. It says no until a piece
  /// has shown the message's own.
  public synchronized boolean isOvertakenAt(double nanosPerByte) {
    return recentBytes > 0 && messageBytes * nanosPerByte < nanosLeft();
  }
}
