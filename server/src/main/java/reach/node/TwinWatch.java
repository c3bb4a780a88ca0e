package reach.node;

import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import reach.base.Checks;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Stops a process whose address leads to another of its name, as when a node's folder runs on two
/// machines. It would vote and count its copies in that one's name. A node's calls to itself never
/// leave it, so it has the next few founders in turn call it.
final class TwinWatch implements Loop.Step {
  private static final String IDENTIFY = "node.identify";
  private static final String CALL_BACK = "node.call-back";
  private static final int ASKED = 3;

  private record Runner(long id) {}

  private final Host host;
  private final Runner own;
  private final List<Member> asked;
  private int turn;

  /// @param host with the transport that reaches every node, whatever its incarnation
  TwinWatch(Host host) {
    this.host = host;
    own = new Runner(host.scheduler().randomLong());
    Member self = host.config().self();
    List<Member> founders = host.config().founders();
    int after = founders.indexOf(self) + 1;
    asked =
        Stream.concat(founders.stream().skip(after), founders.stream().limit(after))
            .filter(node -> !node.equals(self))
            .limit(ASKED)
            .toList();
    host.transport().serve(IDENTIFY, (_, _) -> Versioned.write(own));
    host.serve(CALL_BACK, Member.class, node -> ask(node, IDENTIFY, Timing.BRIEF_TIMEOUT));
  }

  @Override
  public Duration run() {
    if (asked.isEmpty()) {
      return Timing.IDLE_PERIOD;
    }
    Member peer = asked.get(Math.floorMod(turn++, asked.size()));
    try {
      if (!ask(peer, CALL_BACK, Timing.ATTEMPT_TIMEOUT).equals(own)) {
        throw Checks.fatal(
            new IOError(
                new IOException(
                    "%s already runs at %s, where %s has reached it. Run each node's folder on one machine only"
                        .formatted(host.name(), host.config().self().http(), peer.name()))));
      }
      return Timing.IDLE_PERIOD;
    } catch (Refusal _) {
      return Timing.CHECK_PERIOD;
    }
  }

  private Runner ask(Member node, String method, Duration timeout) {
    Deadline deadline = host.scheduler().after(timeout);
    byte[] request = Versioned.write(host.config().self());
    var reply = host.transport().call(node.rpc(), method, request, deadline);
    return Versioned.read(host.scheduler().get(reply, deadline, node.name()), Runner.class);
  }
}
