package reach.catalog;

import java.time.Duration;
import java.util.List;
import reach.base.Deadline;

/// The catalog as any node sees it. Every method blocks, follows the leader and retries until its
/// deadline, and then refuses as `UNAVAILABLE`.
public interface Catalog {
  /// Commits a command and returns what [StateMachine#apply] made of it. This is also the only
  /// linearizable read; see [StateMachine#isRead]. A retried command can be applied more than once,
  /// and a refused one can still be applied at any later time, so commands must be idempotent.
  byte[] submit(byte[] command, Deadline deadline);

  /// Commits one opaque entry of at most [#MAX_NAME_ENTRY_BYTES] to the name log, which is kept
  /// forever. A retry may append it twice, and a deputy leaves out names that the log already has.
  ///
  /// @return a length of the name log, in entries, that includes this one's names
  long appendNames(byte[] entry, Deadline deadline);

  /// Committed entries of the name log from index `from` on, a few megabytes at most. It may lag,
  /// so an empty list proves nothing. If there are none, it may wait up to [#NAMES_HOLD] for one.
  List<byte[]> readNames(long from, Deadline deadline);

  /// A length of the name log that includes every entry committed before this call.
  long nameLogLength(Deadline deadline);

  /// How long the leader holds a request for names that it does not have. A reader that has every
  /// name asks no more often than this.
  Duration NAMES_HOLD = Duration.ofMillis(200);

  int MAX_NAME_ENTRY_BYTES = 1 << 20;
}
