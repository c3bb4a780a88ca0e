package reach.runtime;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.runtime.HedgedCall.Attempt;

/// Whom one [HedgedCall] asks, and when. Its methods never overlap, and must not block.
interface HedgePolicy {
  /// What a call has done so far.
  ///
  /// @param open the attempts that have not ended, oldest first
  /// @param answered the nodes whose replies were accepted
  /// @param now on the scheduler's clock
  /// @param ageNanos the time since the call began
  /// @param idleNanos the time since it last asked a node
  record Progress(
      List<Attempt> open, List<Peer> answered, long now, long ageNanos, long idleNanos) {}

  /// The nodes that may be asked, in order of preference.
  List<Peer> candidates();

  /// Whether the replies of these nodes would end the call.
  default boolean suffice(List<Peer> peers) {
    return !peers.isEmpty();
  }

  /// Whether a further node's reply could bring the call nearer to its end.
  default boolean helps(Peer peer, Progress progress) {
    return true;
  }

  /// How much longer the open attempts are counted on; zero or less once they are overdue.
  long nanosUntilOverdue(Progress progress);

  /// The node to ask now, or null to wait.
  ///
  /// @param free the candidates that would help, are not being asked, and have not refused in this
  ///   round
  default @Nullable Peer choose(List<Peer> free, Progress progress) {
    return free.getFirst();
  }

  /// The rest before nodes that refused are asked again. The first is also the time between looks
  /// at an overdue call. It grows with the call's age, or hundreds of nodes that wait for slow ones
  /// would keep them slow.
  ///
  /// @param rounds how many such rests the call has had
  default long pauseNanos(int rounds, long ageNanos) {
    return Math.clamp(
        ageNanos / 8, Duration.ofMillis(100).toNanos(), Duration.ofMillis(500).toNanos());
  }

  /// Whether the call goes on to its deadline even if every node refuses. If so, a refusal that no
  /// retry can help ends it at once.
  default boolean persists() {
    return true;
  }

  /// What to send to the next node.
  default byte[] request(byte[] ofCall) {
    return ofCall;
  }

  default Deadline attemptDeadline(Deadline ofCall) {
    return ofCall;
  }

  default Hedger.Verdict judge(Hedger.Reply reply) {
    return Hedger.Verdict.ACCEPTED;
  }

  default void answered(long tookNanos) {}

  /// Takes note of a node that was asked well ahead of the last reply, and still lost.
  default void outrun(Peer peer, long waitedNanos) {
    peer.penalise();
  }

  /// Takes note of a node that had not answered when the call's time ran out.
  default void timedOut(Peer peer) {}

  /// Takes note of a refusal, and says whether the node may be asked again in a later round.
  default boolean refused(Peer peer, Refusal refusal) {
    return true;
  }
}
