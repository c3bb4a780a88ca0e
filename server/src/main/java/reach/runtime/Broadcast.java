package reach.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Calls many nodes, through their [Deputies] if they have any.
///
/// Nodes that one deputy does not reach are left to the next. The caller then asks the rest itself:
/// all if they are few, and otherwise those that both deputies keep failing to reach. Without
/// deputies, heartbeats take [Detours] around broken links.
public final class Broadcast {
  /// The one method that is called again and again, so that a round can do without a late answer.
  public static final String HEARTBEAT = "control.heartbeat";

  private static final String RELAY = "broadcast.relay";
  private static final int VERSION = 1;
  private static final int FEW = 32;
  private static final int DEPUTIES_TRIED = 2;

  /// Calls go out in small bursts, so that the caller's other work fits between.
  private static final int BURST = 25;

  private static final Duration BETWEEN_BURSTS = Duration.ofMillis(15);
  private static final int TIMEOUT_MILLIS_PER_NODE = 2;
  private static final Duration RELAY_GRACE = Duration.ofMillis(700);

  @SuppressWarnings("ArrayRecordComponent") // never compared
  private record Call(String node, Address address, byte[] request) {}

  private interface Route {
    CompletableFuture<byte[]> send(Call call, String method, Deadline deadline);
  }

  private final Host host;

  private final Detours detours;

  /// How long deputies may fail to reach a node before the caller asks it itself.
  private final Duration trust;

  /// The nodes that their deputies last failed to reach, and until when those are trusted all the
  /// same. It goes by node, since a deputy that answers may still be cut off from its nodes.
  private final Map<String, Deadline> unreached = new ConcurrentHashMap<>();

  /// See [#gather].
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  /// Use one instance for repeated broadcasts. It takes several to learn that a deputy is gone.
  public Broadcast(Host host) {
    this.host = host;

    detours = new Detours(host);
    // Nodes behind dead deputies must be reached well before they are given up.
    trust =
        Duration.ofMillis(
            Math.min(Deputies.TRUST.toMillis(), 1_000L * host.config().deadSeconds() / 3));
  }

  /// The answers that came in time, by node. Both ways, the messages are [Versioned].
  public <T> Map<String, T> call(
      List<Member> nodes, String method, Function<Member, Object> requests, Class<T> answerType) {
    var missing = new LinkedHashMap<String, Call>();
    nodes.forEach(
        node ->
            missing.put(
                node.name(),
                new Call(node.name(), node.rpc(), Versioned.write(requests.apply(node)))));
    var replies = new HashMap<String, byte[]>();
    for (int turn = 0; turn < DEPUTIES_TRIED && missing.size() > FEW; turn++) {
      replies.putAll(askThrough(share(nodes, missing, turn), method));
      missing.keySet().removeAll(replies.keySet());
    }
    unreached.keySet().removeAll(replies.keySet());
    if (missing.size() > FEW) {
      nodes.stream()
          .filter(node -> missing.containsKey(node.name()) && isLeftToDeputies(node))
          .map(Member::name)
          .forEach(missing::remove);
    }
    replies.putAll(
        gather(
            host,
            method,
            List.copyOf(missing.values()),
            timeout(missing.size()),
            silent,
            takesDetours(method) ? this::withDetour : directly(host)));
    var answers = new HashMap<String, T>();
    replies.forEach(
        (node, reply) -> {
          try {
            answers.put(node, Versioned.read(reply, answerType));
          } catch (Refusal _) {
            // An answer that this build cannot read counts as silence.
          }
        });
    return answers;
  }

  /// Lets this node pass on broadcasts for others, over the host's transport.
  public static void relay(Host host) {
    Set<String> silent = ConcurrentHashMap.newKeySet();
    host.transport().serve(RELAY, (request, _) -> relay(host, request, silent));
  }

  private boolean isLeftToDeputies(Member node) {
    return !host.deputies().of(node).isEmpty()
        && !unreached.computeIfAbsent(node.name(), _ -> host.scheduler().after(trust)).passed();
  }

  /// The calls that fall to each deputy in this turn.
  private Map<Member, List<Call>> share(List<Member> nodes, Map<String, Call> calls, int turn) {
    var shares = new LinkedHashMap<Member, List<Call>>();
    for (Member node : nodes) {
      Call call = calls.get(node.name());
      List<Member> own = host.deputies().of(node);
      if (call != null && turn < own.size()) {
        shares.computeIfAbsent(own.get(turn), _ -> new ArrayList<>()).add(call);
      }
    }
    return shares;
  }

  private Map<String, byte[]> askThrough(Map<Member, List<Call>> shares, String method) {
    var calls = new ArrayList<Call>();
    shares.forEach((to, share) -> calls.add(new Call(to.name(), to.rpc(), encode(method, share))));
    int largest = shares.values().stream().mapToInt(List::size).max().orElse(0);
    Map<String, byte[]> heard =
        gather(host, RELAY, calls, timeout(largest).plus(RELAY_GRACE), silent, directly(host));
    var replies = new HashMap<String, byte[]>();
    heard.values().forEach(reply -> replies.putAll(decode(reply)));
    return replies;
  }

  private static Route directly(Host host) {
    return (call, method, deadline) ->
        host.transport().call(call.address(), method, call.request(), deadline);
  }

  private boolean takesDetours(String method) {
    return method.equals(HEARTBEAT) && host.deputies().all().isEmpty();
  }

  private CompletableFuture<byte[]> withDetour(Call call, String method, Deadline deadline) {
    return detours.race(
        call.node(),
        directly(host).send(call, method, deadline),
        voter ->
            host.transport()
                .call(voter.rpc(), RELAY, encode(method, List.of(call)), deadline)
                .thenApply(
                    reply ->
                        Optional.ofNullable(decode(reply).get(call.node()))
                            .orElseThrow(
                                () ->
                                    new Refusal(Reason.UNAVAILABLE, call.node() + " is silent"))));
  }

  private static Map<String, byte[]> decode(byte[] relayed) {
    var replies = new HashMap<String, byte[]>();
    for (WireReader in = reader(relayed); in.hasMore(); ) {
      replies.put(in.readText(), in.readBytes());
    }
    return replies;
  }

  private static byte[] encode(String method, List<Call> calls) {
    WireWriter out = writer();
    out.writeText(method);
    for (Call call : calls) {
      out.writeText(call.node());
      out.writeText(call.address().host());
      out.writeInt(call.address().port());
      out.writeBytes(call.request());
    }
    return out.toBytes();
  }

  private static byte[] relay(Host host, byte[] request, Set<String> silent) {
    WireReader in = reader(request);
    String method = in.readText();
    var calls = new ArrayList<Call>();
    while (in.hasMore()) {
      String node = in.readText();
      calls.add(new Call(node, new Address(in.readText(), in.readInt(), node), in.readBytes()));
    }
    WireWriter out = writer();
    gather(host, method, calls, timeout(calls.size()), silent, directly(host))
        .forEach(
            (node, reply) -> {
              out.writeText(node);
              out.writeBytes(reply);
            });
    return out.toBytes();
  }

  /// @param silent the nodes that have answered no heartbeat since they missed one. They are still
  ///   called, but awaited only briefly, or one paused node would make all the others' news old.
  private static Map<String, byte[]> gather(
      Host host,
      String method,
      List<Call> calls,
      Duration timeout,
      Set<String> silent,
      Route route) {
    Deadline deadline = host.scheduler().after(timeout);
    var open = new LinkedHashMap<String, CompletableFuture<byte[]>>();
    for (Call call : calls) {
      open.put(call.node(), route.send(call, method, deadline));
      if (open.size() % BURST == 0) {
        host.scheduler().pause(BETWEEN_BURSTS);
      }
    }
    var replies = new LinkedHashMap<String, byte[]>();
    boolean repeated = method.equals(HEARTBEAT);
    Deadline brief = deadline.atMost(Timing.LEADER_HEDGE_DELAY);
    open.forEach(
        (node, call) -> {
          if (repeated && silent.contains(node)) {
            var _ = call.thenRun(() -> silent.remove(node));
            if (!host.scheduler().await(call, brief.remaining())) {
              return;
            }
          }
          try {
            replies.put(node, host.scheduler().get(call, deadline, node));
          } catch (Refusal _) {
            call.cancel(false);
            if (repeated && deadline.passed()) {
              silent.add(node);
            }
          }
        });
    return replies;
  }

  private static Duration timeout(int nodes) {
    return Timing.QUICK_TIMEOUT.plusMillis((long) TIMEOUT_MILLIS_PER_NODE * nodes);
  }

  private static WireWriter writer() {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    return out;
  }

  private static WireReader reader(byte[] message) {
    var in = new WireReader(message);
    in.expectVersion("a broadcast", VERSION);
    return in;
  }
}
