package reach.sim;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.rpc.Refusals;
import reach.rpc.Transfer;
import reach.rpc.Transport;
import reach.runtime.Workers;

/// Delays, reorders, repeats and drops messages, and cuts links one way or both. A node's host name
/// is its name.
final class SimNetwork {
  private static final int BURST_BYTES = 4_000;

  private final World world;
  private final Map<String, Endpoint> endpoints = new HashMap<>();
  private final Map<String, String> domains = new HashMap<>();
  private final Set<List<String>> cuts = new HashSet<>();
  private final Map<String, Integer> calls = new HashMap<>();
  private final Map<String, Integer> overlapping = new HashMap<>();

  /// The chance that a message is lost, and also that it stalls for seconds or arrives twice.
  double hostility;

  /// How long every node takes over each call of a method, as when all are saturated.
  final Map<String, Duration> slowness = new HashMap<>();

  /// By node, the bytes a second at which replies reach it.
  final Map<String, Integer> thinLinks = new HashMap<>();

  /// By node, the bytes a second at which it sends. A change also slows what is under way.
  final Map<String, Integer> thinUplinks = new HashMap<>();

  /// The bytes a second that each failure domain can send to each other, or 0 for any number.
  int bytesBetweenDomains;

  /// The bytes that have taken turns on thin links.
  long squeezedBytes;

  /// Nodes behind a firewall that refuses every connection to or from them.
  final Set<String> walledIn = new HashSet<>();

  /// Nodes that can call others, and that no other can call.
  final Set<String> unresolved = new HashSet<>();

  /// The calls that are lost, each as its caller and its method.
  final Set<List<String>> lostCalls = new HashSet<>();

  /// How much later calls arrive, by their caller, their receiver and their method.
  final Map<List<String>, Duration> lateCalls = new HashMap<>();

  private final Map<List<String>, Long> busyUntilNanos = new HashMap<>();

  /// Sees each request's method and bytes, and may replace the reply's.
  BiFunction<String, byte[], byte[]> forgery = (_, _) -> null;

  SimNetwork(World world) {
    this.world = world;
  }

  Transport attach(String node, String domain, SimProcess process) {
    domains.put(node, domain);
    var endpoint = new Endpoint(node, process);
    endpoints.put(node, endpoint);
    endpoint.serve(Transport.PING, (_, _) -> new byte[0]);
    return endpoint;
  }

  void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  boolean isCut(String from, String to) {
    return cuts.contains(List.of(from, to));
  }

  void heal() {
    cuts.clear();
  }

  /// How often a method has been called.
  int calls(String method) {
    return calls.getOrDefault(method, 0);
  }

  /// How many of those calls were made while their node had another of that method open.
  int overlappingCalls(String method) {
    return overlapping.getOrDefault(method, 0);
  }

  private void send(String from, String to, Runnable arrive) {
    if (isCut(from, to) || world.chance(hostility)) {
      return;
    }
    world.schedule(world.upToMillis(world.chance(hostility) ? 4_000 : 2), arrive);
    if (world.chance(hostility)) {
      world.schedule(world.upToMillis(20_000), arrive);
    }
  }

  /// The link that a message shares with others, or null if nothing limits it.
  private ThinLink thinLink(String from, String to) {
    if (thinUplinks.containsKey(from)) {
      return new ThinLink(List.of(from, ""), () -> thinUplinks.get(from));
    }
    String own = domains.get(from);
    String other = domains.getOrDefault(to, own);
    return bytesBetweenDomains == 0 || own.equals(other)
        ? null
        : new ThinLink(List.of(own, other), bytesBetweenDomains);
  }

  private record ThinLink(List<String> ends, IntSupplier bytesPerSecond) {
    ThinLink(List<String> ends, int bytesPerSecond) {
      this(ends, () -> bytesPerSecond);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // never compared
  private record Call(
      String to,
      String method,
      byte[] request,
      Duration timeout,
      Transfer transfer,
      CompletableFuture<byte[]> reply) {}

  private final class Endpoint implements Transport {
    private final String name;
    private final SimProcess process;
    private final Map<String, Handler> handlers = new HashMap<>();
    private final Map<String, CompletableFuture<byte[]>> lastCalls = new HashMap<>();

    Endpoint(String name, SimProcess process) {
      this.name = name;
      this.process = process;
    }

    @Override
    public void serve(String method, Handler handler) {
      handlers.put(method, handler);
    }

    @Override
    public void serve(String method, Dispatcher dispatcher, Handler handler) {
      serve(
          method,
          (request, deadline) -> {
            var reply = new CompletableFuture<byte[]>();
            Runnable handling =
                () ->
                    Workers.complete(
                        reply, () -> handler.handle(request, deadline), deadline, method);
            var dispatched = dispatcher.dispatch(request, deadline, handling);
            return process.get(dispatched.thenCompose(_ -> reply), deadline, method);
          });
    }

    @Override
    public CompletableFuture<byte[]> call(
        Address to, String method, byte[] request, Deadline deadline) {
      process.checkAlive();
      calls.merge(method, 1, Integer::sum);
      var reply = new CompletableFuture<byte[]>();
      var last = lastCalls.put(method, reply);
      overlapping.merge(method, last == null || last.isDone() ? 0 : 1, Integer::sum);
      Duration timeout = deadline.remaining();
      var call = new Call(to.host(), method, request, timeout, Transfer.of(deadline), reply);
      expire(call, deadline);
      if (!lostCalls.contains(List.of(name, method)) && !unresolved.contains(to.host())) {
        Runnable sending =
            () ->
                squeeze(
                    thinLink(name, call.to),
                    this,
                    call,
                    request.length,
                    () -> send(name, call.to, () -> deliver(call)));
        Duration late = lateCalls.get(List.of(name, to.host(), method));
        if (late == null) {
          sending.run();
        } else {
          process.later(late, sending);
        }
      }
      return reply;
    }

    private void expire(Call call, Deadline deadline) {
      process.later(
          deadline.remaining(),
          () -> {
            if (call.reply.isDone()) {
              return;
            }
            if (deadline.passed()) {
              call.reply.completeExceptionally(
                  unavailable(call.method + " to " + call.to + " timed out"));
            } else {
              expire(call, deadline);
            }
          });
    }

    private void deliver(Call call) {
      String to = call.to;
      String method = call.method;
      byte[] request = call.request;
      CompletableFuture<byte[]> reply = call.reply;
      Endpoint server = endpoints.get(to);
      boolean rejected = walledIn.contains(name) != walledIn.contains(to);
      boolean stopped = server == null || !server.process.isAlive() || rejected;
      if (stopped || !server.handlers.containsKey(method)) {
        String why = stopped ? ": " + Refusals.NOT_LISTENING : "";
        answer(
            to,
            () -> reply.completeExceptionally(unavailable(to + " refused the connection" + why)));
        return;
      }
      server.process.spawn(
          () -> {
            try {
              if (slowness.containsKey(method)) {
                server.process.pause(slowness.get(method));
              }
              byte[] forged = forgery.apply(method, request);
              byte[] bytes =
                  forged != null
                      ? forged
                      : server
                          .handlers
                          .get(method)
                          .handle(request, server.process.after(call.timeout));
              ThinLink link =
                  thinLinks.containsKey(name)
                      ? new ThinLink(List.of(name), thinLinks.get(name))
                      : thinLink(to, name);
              squeeze(
                  link, server, call, bytes.length, () -> answer(to, () -> reply.complete(bytes)));
            } catch (Refusal | IOException failure) {
              answer(to, () -> reply.completeExceptionally(Refusals.of(failure)));
            } catch (Exception bug) {
              world.fail(bug);
            }
          });
    }

    /// Messages take turns on a thin link, and one that is given up is sent no further.
    private void squeeze(ThinLink link, Endpoint sender, Call call, int left, Runnable arrive) {
      if (link == null || left == 0) {
        arrive.run();
        return;
      }
      if (call.reply.isDone() || isCut(name, call.to) || isCut(call.to, name)) {
        return;
      }
      int burst = Math.min(left, BURST_BYTES);
      long start = Math.max(world.nanos(), busyUntilNanos.getOrDefault(link.ends, 0L));
      long end = start + 1_000_000_000L * burst / link.bytesPerSecond.getAsInt();
      busyUntilNanos.put(link.ends, end);
      squeezedBytes += burst;
      sender.process.later(
          Duration.ofNanos(end - world.nanos()),
          () -> {
            call.transfer.moved(process.nanos(), left - burst);
            squeeze(link, sender, call, left - burst, arrive);
          });
    }

    private void answer(String from, Runnable complete) {
      send(from, name, () -> process.later(Duration.ZERO, complete));
    }
  }

  private static Refusal unavailable(String detail) {
    return new Refusal(Reason.UNAVAILABLE, detail);
  }
}
