package reach.manifest;

import java.time.Duration;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.runtime.Scheduler;

/// Whether a node would have heard of every revocation, but for those of the last few seconds.
///
/// A read of the catalog shows that. So does a heartbeat, or finding that most voters have stopped,
/// but only if the trust has not lapsed: a heartbeat may have waited out a pause, and the voters
/// may have run meanwhile.
///
/// A revocation is not confirmed before the trust of a node that could not be told has lapsed, so
/// the term is short. It is twice as long while the voters are stopped, as they must start first.
final class TokenTrust {
  /// Within the 3 s that a silent node may add to a wait, in a cluster of any size.
  static final Duration TERM = Duration.ofMillis(2_500);

  private static final Duration FRESH = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private Deadline until;
  private Deadline freshUntil;

  TokenTrust(Scheduler scheduler) {
    this.scheduler = scheduler;
    until = scheduler.after(Duration.ZERO);
    freshUntil = until;
  }

  synchronized boolean holds() {
    return !until.passed();
  }

  /// Whether a heartbeat or a read has come so lately that the node need do nothing to keep it.
  synchronized boolean isFresh() {
    return !freshUntil.passed();
  }

  /// Runs a read of the catalog, and trusts the tokens from its start.
  <T> T renewBy(Supplier<T> read) {
    Deadline next = scheduler.after(TERM);
    Deadline nextFresh = scheduler.after(FRESH);
    T result = read.get();
    synchronized (this) {
      until = later(until, next);
      freshUntil = later(freshUntil, nextFresh);
    }
    return result;
  }

  synchronized void heardLeader() {
    prolong(TERM);
    freshUntil = scheduler.after(FRESH);
  }

  synchronized void sawVotersStopped() {
    prolong(TERM.multipliedBy(2));
  }

  private void prolong(Duration by) {
    if (holds()) {
      until = scheduler.after(by);
    }
  }

  private static Deadline later(Deadline one, Deadline other) {
    return one.remaining().compareTo(other.remaining()) > 0 ? one : other;
  }
}
