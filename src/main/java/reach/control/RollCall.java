package reach.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.host.Host;
import reach.host.Versioned;

/// Sends every node its heartbeat, in small bursts so that the catalog's own work fits between.
final class RollCall {
  private static final int BURST = 25;
  private static final Duration BETWEEN_BURSTS = Duration.ofMillis(15);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int TIMEOUT_MILLIS_PER_NODE = 2;

  private RollCall() {}

  /// The answers that came in time, by node.
  static Map<String, Heartbeat.Report> take(
      Host host, List<Member> nodes, Function<Member, Heartbeat> heartbeats) {
    Deadline deadline =
        host.scheduler().after(TIMEOUT.plusMillis((long) TIMEOUT_MILLIS_PER_NODE * nodes.size()));
    var calls = new LinkedHashMap<String, CompletableFuture<byte[]>>();
    for (Member node : nodes) {
      byte[] request = Versioned.write(heartbeats.apply(node));
      calls.put(
          node.name(), host.transport().call(node.rpc(), Heartbeat.METHOD, request, deadline));
      if (calls.size() % BURST == 0) {
        host.scheduler().pause(BETWEEN_BURSTS);
      }
    }
    var answers = new HashMap<String, Heartbeat.Report>();
    calls.forEach(
        (node, call) -> {
          try {
            byte[] reply = host.scheduler().get(call, deadline, node);
            answers.put(node, Versioned.read(reply, Heartbeat.Report.class));
          } catch (Refusal silent) {
            call.cancel(false);
          }
        });
    return answers;
  }
}
