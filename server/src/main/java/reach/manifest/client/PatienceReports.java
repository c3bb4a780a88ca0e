package reach.manifest.client;

import java.time.Duration;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.manifest.Patience;
import reach.rpc.Transport;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Sends the leader a node's [Patience], when that has halved or the last report is half spent. One
/// that is lost costs queries up to [Timing#LONGEST_TICK].
final class PatienceReports {
  private final Scheduler scheduler;
  private final Transport transport;
  private final Supplier<Member> leader;
  private long toldMillis;
  private Deadline renewal;

  PatienceReports(Scheduler scheduler, Transport transport, Supplier<Member> leader) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.leader = leader;
    renewal = scheduler.after(Duration.ZERO);
  }

  void report(Duration patience) {
    long millis = patience.toMillis();
    if (millis < Timing.LONGEST_TICK.toMillis() && takeTurn(millis)) {
      var _ =
          transport.call(
              leader.get().rpc(),
              Patience.METHOD,
              Versioned.write(new Patience(millis)),
              scheduler.after(Timing.QUICK_TIMEOUT));
    }
  }

  private synchronized boolean takeTurn(long millis) {
    boolean isDue = renewal.passed() || 2 * millis < toldMillis;
    if (isDue) {
      toldMillis = millis;
      renewal = scheduler.after(Patience.HOLDS.dividedBy(2));
    }
    return isDue;
  }
}
