package reach.catalog;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol.CommitReply;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.rpc.StallClock;
import reach.runtime.Hedger;
import reach.runtime.Hedger.Reply;
import reach.runtime.Hedger.Verdict;
import reach.runtime.Timing;

/// One request to the voters, begun at the one most likely to serve it.
final class LeaderCall {
  /// Asking twice is dear when a call carries much, and most dear when voters are slow because of
  /// it. So each byte buys a voter more time, up to a limit.
  private static final long DELAY_NANOS_PER_BYTE = 8_000;

  private static final Duration MAX_DELAY = Duration.ofMillis(900);
  private static final Duration RELAY_AFTER = Duration.ofSeconds(1);

  private final List<Member> voters;
  private final Hedger hedger;
  private final Hedger.Call call;
  private final CompletableFuture<Reply> relayed = new CompletableFuture<>();
  private volatile CompletableFuture<byte[]> relay = CompletableFuture.completedFuture(new byte[0]);
  private Duration relayGap = RELAY_AFTER;
  private Deadline nextRelay;

  LeaderCall(List<Member> voters, Hedger hedger, Hedger.Call call) {
    this.voters = voters;
    this.hedger = hedger;
    this.call = call;
    nextRelay = relayTime();
  }

  /// The time that a voter gets, beyond the usual, for a call that carries this much.
  static Duration delayFor(int bytes) {
    return Duration.ofNanos(Math.min(DELAY_NANOS_PER_BYTE * bytes, MAX_DELAY.toNanos()));
  }

  /// The first reply from any voter.
  Reply fromAnyVoter(int first) {
    return run(first, _ -> Verdict.ACCEPTED);
  }

  /// The first reply whose [CommitReply] is committed.
  Reply committed(int first) {
    return run(first, this::judge);
  }

  private Reply run(int first, Function<Reply, Verdict> judge) {
    List<Address> order = new ArrayList<>(voters.stream().map(Member::rpc).toList());
    Collections.rotate(order, -first);
    CompletableFuture<Reply> result = hedger.callLeader(order, call, judge);
    var _ = relayed.thenAccept(result::complete);
    try {
      return hedger.await(result, call);
    } catch (Refusal refusal) {
      throw refusal.reason() == Reason.UNAVAILABLE
          ? new Refusal(
              Reason.UNAVAILABLE, "timed out waiting for the catalog: " + refusal.detail())
          : refusal;
    } finally {
      relay.cancel(false);
    }
  }

  private Verdict judge(Reply reply) {
    CommitReply outcome = CommitReply.decode(reply.bytes());
    if (outcome.committed()) {
      return Verdict.ACCEPTED;
    }
    Address leader =
        voters.stream()
            .filter(voter -> voter.name().equals(outcome.leader()))
            .map(Member::rpc)
            .findAny()
            .orElse(null);
    // The leader may have become a voter since this call began.
    if (!outcome.leader().isEmpty() && !reply.from().equals(leader)) {
      relayThrough(reply.from());
    }
    return new Verdict(false, leader);
  }

  /// Has a follower pass the request on, since it may reach a leader that this node cannot. That is
  /// done ever less often, because a leader that is only slow gets the request once more each time.
  private void relayThrough(Address follower) {
    if (!nextRelay.passed() || !relay.isDone()) {
      return;
    }
    relayGap = Collections.min(List.of(relayGap.multipliedBy(2), Timing.ATTEMPT_TIMEOUT));
    nextRelay = relayTime();
    Deadline deadline = StallClock.within(call.deadline(), Timing.ATTEMPT_TIMEOUT);
    relay = hedger.transport().call(follower, CatalogProtocol.RELAY, call.request(), deadline);
    var _ =
        relay.thenAccept(
            bytes -> {
              if (CommitReply.decode(bytes).committed()) {
                relayed.complete(new Reply(follower, bytes));
              }
            });
  }

  private Deadline relayTime() {
    return hedger.scheduler().after(relayGap.plus(call.delay().multipliedBy(3)));
  }
}
