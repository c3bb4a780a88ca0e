package reach.node;

import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
/// leave it, so it has a few others in turn call it: the next founders, while they answer.
final class TwinWatch implements Loop.Step {
  private static final String IDENTIFY = "node.identify";
  private static final String CALL_BACK = "node.call-back";
  private static final int ASKED = 3;

  private record Runner(long id) {}

  private final Host host;
  private final Runner own;
  private final Set<String> known = new HashSet<>();

  /// The first is asked next. One that answers stays among the first few, and another goes last.
  private final List<Member> line = new ArrayList<>();

  /// @param host with the transport that reaches every node, whatever its incarnation
  TwinWatch(Host host) {
    this.host = host;
    own = new Runner(host.scheduler().randomLong());
    Member self = host.config().self();
    List<Member> founders = host.config().founders();
    int after = founders.indexOf(self) + 1;
    known.add(self.name());
    learn(founders.subList(after, founders.size()));
    learn(founders);
    learn(host.config().added());
    host.transport().serve(IDENTIFY, (_, _) -> Versioned.write(own));
    host.serve(CALL_BACK, Member.class, node -> ask(node, IDENTIFY, Timing.BRIEF_TIMEOUT));
  }

  @Override
  public Duration run() {
    // Every node that this one's folder names may have been retired since.
    learn(host.voters().all());
    if (line.isEmpty()) {
      return Timing.IDLE_PERIOD;
    }
    Member peer = line.removeFirst();
    line.add(peer);
    try {
      if (!ask(peer, CALL_BACK, Timing.ATTEMPT_TIMEOUT).equals(own)) {
        throw Checks.fatal(
            new IOError(
                new IOException(
                    "%s already runs at %s, where %s has reached it. Run each node's folder on one machine only"
                        .formatted(host.name(), host.config().self().http(), peer.name()))));
      }
      line.removeLast();
      line.add(Math.min(ASKED - 1, line.size()), peer);
      return Timing.IDLE_PERIOD;
    } catch (Refusal _) {
      return Timing.CHECK_PERIOD;
    }
  }

  private void learn(List<Member> nodes) {
    for (Member node : nodes) {
      if (known.add(node.name())) {
        line.add(node);
      }
    }
  }

  private Runner ask(Member node, String method, Duration timeout) {
    Deadline deadline = host.scheduler().after(timeout);
    byte[] request = Versioned.write(host.config().self());
    var reply = host.transport().call(node.rpc(), method, request, deadline);
    return Versioned.read(host.scheduler().get(reply, deadline, node.name()), Runner.class);
  }
}
