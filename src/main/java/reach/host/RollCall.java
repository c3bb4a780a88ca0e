package reach.host;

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

/// Calls many nodes, in small bursts so that the catalog's own work fits between.
public final class RollCall {
  private static final int BURST = 25;
  private static final Duration BETWEEN_BURSTS = Duration.ofMillis(15);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int TIMEOUT_MILLIS_PER_NODE = 2;

  private RollCall() {}

  /// The answers that came in time, by node. Both ways, the messages are [Versioned].
  public static <T> Map<String, T> take(
      Host host,
      List<Member> nodes,
      String method,
      Function<Member, Object> requests,
      Class<T> answerType) {
    Deadline deadline =
        host.scheduler().after(TIMEOUT.plusMillis((long) TIMEOUT_MILLIS_PER_NODE * nodes.size()));
    var calls = new LinkedHashMap<String, CompletableFuture<byte[]>>();
    for (Member node : nodes) {
      byte[] request = Versioned.write(requests.apply(node));
      calls.put(node.name(), host.transport().call(node.rpc(), method, request, deadline));
      if (calls.size() % BURST == 0) {
        host.scheduler().pause(BETWEEN_BURSTS);
      }
    }
    var answers = new HashMap<String, T>();
    calls.forEach(
        (node, call) -> {
          try {
            byte[] reply = host.scheduler().get(call, deadline, node);
            answers.put(node, Versioned.read(reply, answerType));
          } catch (Refusal silent) {
            call.cancel(false);
          }
        });
    return answers;
  }
}
