package reach.sim;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.rpc.Transport;
import reach.runtime.Cohort;
import reach.runtime.Hedger;

/// Times rounds through hubs to 196 groups, in simulated time and with the real [Hedger]. A replica
/// has one core, a speed of its own, and pauses. A round's work is log-normal.
///
/// The arguments are the planners of each gateway, the longest pause in ms, and whether calls form
/// cohorts. See journal/many-groups.md.
public final class RoundStudy {
  private static final int SECTIONS = 14;
  private static final int GROUPS_PER_SECTION = 14;
  private static final int GATEWAYS = 12;
  private static final Duration HOP = Duration.ofNanos(500_000);
  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final Duration RUN = Duration.ofSeconds(20);

  private final World world = new World(1);
  private final List<Node> nodes = new ArrayList<>();
  private final Histogram waits = new Histogram(3);
  private final int longestPauseMillis;
  private final boolean cohorts;
  private int queries;
  private int rounds;

  /// It answers with no thread, since a million calls through [SimNetwork] would take minutes.
  private final class Node implements Transport {
    final Address address = new Address("node", nodes.size());
    final SimProcess process = new SimProcess(world);
    final Hedger hedger = new Hedger(this, process, new SimpleMeterRegistry());
    Function<byte[], CompletableFuture<?>> service;

    @Override
    public CompletableFuture<byte[]> call(
        Address to, String method, byte[] request, Deadline deadline) {
      Node server = nodes.get(to.port());
      var reply = new CompletableFuture<byte[]>();
      server.process.later(
          HOP,
          () -> {
            var work =
                method.equals(PING) ? CompletableFuture.allOf() : server.service.apply(request);
            var _ = work.thenRun(() -> process.later(HOP, () -> reply.complete(request)));
            var _ = reply.whenComplete((_, _) -> work.complete(null));
          });
      return reply;
    }

    @Override
    public void serve(String method, Dispatcher dispatcher, Handler handler) {
      throw new UnsupportedOperationException("a node has one service");
    }
  }

  private RoundStudy(int longestPauseMillis, boolean cohorts) {
    this.longestPauseMillis = longestPauseMillis;
    this.cohorts = cohorts;
  }

  public static void main(String[] args) {
    new RoundStudy(Integer.parseInt(args[1]), Boolean.parseBoolean(args[2]))
        .run(Integer.parseInt(args[0]));
  }

  private void run(int plannersPerGateway) {
    List<List<Address>> hubs = IntStream.range(0, SECTIONS).mapToObj(_ -> section()).toList();
    for (int place = 0; place < GATEWAYS; place++) {
      List<List<Address>> own = new ArrayList<>();
      for (List<Address> all : hubs) {
        own.add(all.subList(place, place + 3));
      }
      Node gateway = node();
      IntStream.range(0, plannersPerGateway).forEach(_ -> keepAsking(gateway, own));
    }
    while (world.nanos() < RUN.toNanos()) {
      if (!world.step()) {
        throw new AssertionError(world.failure());
      }
    }
    System.out.printf(
        "mean %.0f, median %d, p99 %d ms; %.1f%% more calls%n",
        waits.getMean(),
        waits.getValueAtPercentile(50),
        waits.getValueAtPercentile(99),
        100.0 * queries / rounds / SECTIONS / GROUPS_PER_SECTION - 100);
  }

  private Node node() {
    nodes.add(new Node());
    return nodes.getLast();
  }

  /// Returns its hubs.
  private List<Address> section() {
    List<List<Address>> groups =
        IntStream.range(0, GROUPS_PER_SECTION)
            .mapToObj(_ -> List.of(replica(), replica(), replica()))
            .toList();
    return IntStream.range(0, GATEWAYS + 2).mapToObj(_ -> hub(groups)).toList();
  }

  private Address hub(List<List<Address>> groups) {
    Node hub = node();
    hub.service = request -> askAll(hub, groups, "query", request);
    return hub.address;
  }

  private Address replica() {
    Node node = node();
    double nanosPerUnit = 500_000 * world.random.nextDouble(0.7, 1.4);
    var coreFree = new AtomicReference<>(CompletableFuture.allOf());
    node.service =
        request -> {
          queries++;
          var answered = new CompletableFuture<Void>();
          var ended = new CompletableFuture<Void>();
          var work = Duration.ofNanos((long) (request[0] * nanosPerUnit));
          Runnable begin =
              () ->
                  node.process.later(
                      answered.isDone() ? Duration.ZERO : work, () -> ended.complete(null));
          var _ = coreFree.getAndSet(ended).thenRun(begin);
          var _ = ended.thenRun(() -> answered.complete(null));
          return answered;
        };
    keepPausing(node.process);
    return node.address;
  }

  /// About once a second, and mostly for much less than the longest.
  private void keepPausing(SimProcess process) {
    world.schedule(
        world.upToMillis(2_000),
        () -> {
          double share = Math.pow(world.random.nextDouble(), 3);
          process.freeze(Duration.ofMillis((long) (share * longestPauseMillis)));
          keepPausing(process);
        });
  }

  /// A planner solves for a while after each round.
  private void keepAsking(Node gateway, List<List<Address>> hubs) {
    world.schedule(
        world.upToMillis(100),
        () -> {
          rounds++;
          long start = world.nanos();
          byte[] work = {(byte) Math.clamp(4 * Math.exp(world.random.nextGaussian()), 1, 127)};
          var round = askAll(gateway, hubs, "hub", work);
          if (start > WARM_UP.toNanos()) {
            var _ = round.thenRun(() -> waits.recordValue((world.nanos() - start) / 1_000_000));
          }
          var _ = round.thenRun(() -> keepAsking(gateway, hubs));
        });
  }

  private CompletableFuture<Void> askAll(
      Node from, List<List<Address>> all, String method, byte[] request) {
    Deadline deadline = from.process.after(RUN);
    int weight = method.equals("hub") ? 4 : 1;
    var together = new Cohort(from.process, all.size(), weight);
    List<CompletableFuture<byte[]>> calls = new ArrayList<>();
    for (List<Address> candidates : all) {
      Cohort cohort = cohorts ? together : new Cohort(from.process, 1, weight);
      calls.add(from.hedger.callReplica(() -> candidates, method, request, cohort, 0, deadline));
    }
    var round = CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    var _ = round.thenRun(() -> calls.forEach(call -> call.cancel(false)));
    return round;
  }
}
