package reach.catalog.ratis;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftPeerId;
import reach.base.Deadline;
import reach.rpc.Refusals;

/// Replaces connections to other voters that have gone silent. Thread-safe.
///
/// Ratis keeps a connection until TCP gives it up. After lost packets TCP tries again only every
/// two minutes, and it keeps to an address that has gone for a quarter of an hour.
final class Redialer {
  /// Long enough for a handshake between busy machines.
  static final Duration SILENCE = Duration.ofSeconds(6);

  /// A link of 1 Mbit/s, on which a large request must still get through.
  private static final int SLOWEST_BYTES_PER_MILLI = 125;

  /// Ratis takes a connection out of use at once, but then waits seconds for its calls to end.
  private static final Duration SWAP = Duration.ofMillis(50);

  private final Consumer<RaftPeerId> reset;
  private final Map<RaftPeerId, Deadline> votesDue = new ConcurrentHashMap<>();

  /// @param reset closes a voter's connection, so that the next call looks its name up and dials
  Redialer(Consumer<RaftPeerId> reset) {
    this.reset = reset;
  }

  /// How long a voter may be silent that has been sent a request of this size.
  static Duration patience(long bytes) {
    return SILENCE.plusMillis(bytes / SLOWEST_BYTES_PER_MILLI);
  }

  /// Redials if an earlier request for a vote has had no answer for too long.
  void beforeVote(RaftPeerId voter) {
    Deadline due = votesDue.putIfAbsent(voter, Deadline.after(SILENCE));
    if (due != null && due.passed() && votesDue.replace(voter, due, Deadline.after(SILENCE))) {
      var _ = Refusals.endsWithin(redial(voter), SWAP);
    }
  }

  void heardFrom(RaftPeerId voter) {
    votesDue.remove(voter);
  }

  CompletableFuture<?> redial(RaftPeerId voter) {
    return CompletableFuture.runAsync(() -> reset.accept(voter), Thread::startVirtualThread);
  }
}
