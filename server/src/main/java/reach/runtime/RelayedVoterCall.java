package reach.runtime;

import static java.util.function.Predicate.not;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;

/// One rare kind of call that every node makes to the voters, such as at its start. In a large
/// cluster it goes through [Deputies], which spares the voters a handshake with every node.
///
/// A deputy passes each request on unchanged, after it arrived. Equal requests share one call, and
/// a refusal goes to all that wait. A voter does the same for a node that cannot reach the leader.
public final class RelayedVoterCall {
  private static final Duration HEDGE_DELAY = Duration.ofMillis(200);
  private static final Duration RELAY_SPACING = Duration.ofMillis(300);

  private final Host host;
  private final String method;
  private final String relayed;
  private final DeputyCalls deputies;

  /// Also passes on the calls of any node that asks.
  public RelayedVoterCall(Host host, String method) {
    this.host = host;
    this.method = method;
    relayed = method + ".relayed";
    deputies = new DeputyCalls(host.config(), host.hedger());
    var relay = new Coalescer<>(host.scheduler(), method, RELAY_SPACING, this::passOn);
    host.transport().serve(relayed, (request, until) -> relay.get(request, request.length, until));
  }

  /// The first reply from any voter.
  public byte[] ask(byte[] request) {
    Deadline deadline = host.scheduler().after(Timing.ATTEMPT_TIMEOUT);
    var call = new Hedger.Call(relayed, request, Timing.MAX_HEDGE_DELAY, deadline);
    return deputies.ask(call, Function.identity(), () -> askOrGoRound(request, deadline));
  }

  /// Only the leader answers, and it may be a voter that the others reach and this node does not.
  private byte[] askOrGoRound(byte[] request, Deadline deadline) {
    try {
      return askVoters(request, deadline);
    } catch (Refusal refusal) {
      List<Member> voters = host.voters().all();
      List<Member> reached = voters.stream().filter(not(host.hedger()::isUnreachable)).toList();
      if (reached.isEmpty() || reached.size() == voters.size()) {
        throw refusal;
      }
      Deadline brief = host.scheduler().after(Timing.QUICK_TIMEOUT);
      return host.hedger()
          .callOne(reached, new Hedger.Call(relayed, request, Timing.RELAY_HEDGE_DELAY, brief));
    }
  }

  private List<byte[]> passOn(List<byte[]> requests) {
    Deadline deadline = host.scheduler().after(Timing.ATTEMPT_TIMEOUT);
    var replies = new HashMap<ByteBuffer, byte[]>();
    return requests.stream()
        .map(each -> replies.computeIfAbsent(ByteBuffer.wrap(each), _ -> askVoters(each, deadline)))
        .toList();
  }

  private byte[] askVoters(byte[] request, Deadline deadline) {
    return host.hedger()
        .callOne(host.voters().all(), new Hedger.Call(method, request, HEDGE_DELAY, deadline));
  }
}
