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
  private final Scheduler scheduler;
  private final Supplier<Duration> term;
  private Deadline until;

  TokenTrust(Scheduler scheduler, Supplier<Duration> term) {
    this.scheduler = scheduler;
    this.term = term;
    until = scheduler.after(Duration.ZERO);
  }

  synchronized boolean holds() {
    return !until.passed();
  }

  /// Runs a read of the catalog, and trusts the tokens from its start.
  <T> T renewBy(Supplier<T> read) {
    Deadline next = scheduler.after(term.get());
    T result = read.get();
    synchronized (this) {
      until = next.remaining().compareTo(until.remaining()) > 0 ? next : until;
    }
    return result;
  }

  synchronized void heardLeader() {
    prolong(term.get());
  }

  synchronized void sawVotersStopped() {
    prolong(term.get().multipliedBy(2));
  }

  private void prolong(Duration by) {
    if (holds()) {
      until = scheduler.after(by);
    }
  }
}
