package reach.catalog.recovery.history;

import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Takes an operator's `init` from a gateway to the catalog's leader. Nothing stores the order, so
/// one that is not carried out now never founds a catalog that is blank later.
///
/// @param host with the transport that reaches every node, whatever its incarnation
public record FoundingCall(Host host) {
  /// A [Request] in, a [Reply] out. Answered by the leader, or by a voter that knows of a history.
  static final String METHOD = "history.found";

  /// @param key the same in every attempt at one order
  record Request(String key) {}

  /// A refusal travels in a reply, which ends the search for the leader.
  ///
  /// @param refused absent if this order has founded the catalog
  record Reply(@Nullable Reason refused, String detail) {
    static final Reply FOUNDED = new Reply(null, "");
  }

  /// Returns once this order has founded the catalog. Refuses as `CONFLICT` if the cluster has a
  /// history already, and as `UNAVAILABLE` if too few nodes answer in time to rule that out.
  public void found(String key, Deadline deadline) {
    while (true) {
      Reply reply = ask(key);
      Reason refused = reply.refused();
      if (refused == null) {
        return;
      }
      if (!refused.retryable() || deadline.passed()) {
        throw new Refusal(refused, reply.detail());
      }
      host.scheduler().pause(Timing.URGENT_PERIOD);
    }
  }

  private Reply ask(String key) {
    var call =
        new Hedger.Call(
            METHOD,
            Versioned.write(new Request(key)),
            Timing.RELAY_HEDGE_DELAY,
            host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
    try {
      return Versioned.read(host.hedger().callOne(host.voters().all(), call), Reply.class);
    } catch (Refusal refusal) {
      return new Reply(
          Reason.UNAVAILABLE,
          "the catalog has no leader yet, or this gateway cannot reach it (%s). A new cluster needs all its voters to run: %s"
              .formatted(
                  refusal.detail(),
                  String.join(" ", host.voters().all().stream().map(Member::name).toList())));
    }
  }
}
