package reach.catalog.voter;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.voter.HandoverPolicy.Report;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.rpc.Transport;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Measures a voter's [Latency] and [Links] once a second, and keeps a slow or cut-off voter from
/// leading.
///
/// A slow leader steps down, and slow voters do not stand in the first seconds of that election.
/// Both only delay or repeat elections, so a wrong measurement cannot harm Raft's safety.
public final class LatencyMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LatencyMonitor.class);
  private static final String METHOD = "catalog.latency";
  private static final String HANDOVER_METHOD = "catalog.handover";
  private static final Duration ABSTENTION = Duration.ofSeconds(3);

  /// Also the latency of anything that fails or does not answer.
  private static final Duration PERIOD = Timing.CHECK_PERIOD;

  private static final int GATEWAYS_ASKED = 8;

  private final Host host;
  private final Voter voter;
  private final Function<Role, List<Member>> ring;
  private final LinkProbe links;
  private final HandoverPolicy policy;
  private final FileChannel probe;
  private final Executor diskThread;
  private final Loop loop;
  private CompletableFuture<?> syncing = CompletableFuture.completedFuture(null);

  private LatencyMonitor(Host host, Voter voter, Function<Role, List<Member>> ring)
      throws IOException {
    probe = FileChannel.open(host.config().data().resolve("probe"), CREATE, WRITE, DELETE_ON_CLOSE);
    this.host = host;
    this.voter = voter;
    this.ring = ring;
    links = new LinkProbe(host, ring);
    policy =
        new HandoverPolicy(host.name(), () -> host.voters().all().size(), host.scheduler().clock());
    diskThread = host.scheduler().pool("disk-probe", 1);
    loop = new Loop(host.scheduler(), "latency-monitor");
  }

  /// @param ring a role's nodes, in the same order on every voter
  public static LatencyMonitor start(Host host, Voter voter, Function<Role, List<Member>> ring)
      throws IOException {
    var monitor = new LatencyMonitor(host, voter, ring);
    host.transport().serve(METHOD, (_, _) -> monitor.answer());
    host.transport()
        .serve(
            HANDOVER_METHOD,
            (_, _) -> {
              monitor.abstainIfSlow();
              return new byte[0];
            });
    monitor.loop.start(monitor::step);
    return monitor;
  }

  /// The slow voters and the recent handovers, in sentences for an operator.
  public List<String> warnings() {
    return policy.warnings();
  }

  /// A voter that could not take over is no standard for the others.
  private byte[] answer() {
    if (!voter.ready()) {
      throw new Refusal(Reason.UNAVAILABLE, "the voter has not caught up with a leader");
    }
    return Versioned.write(policy.report());
  }

  private Duration step() throws IOException {
    if (!voter.ready() || host.voters().all().size() == 1) {
      return PERIOD;
    }
    Deadline end = host.scheduler().after(PERIOD);
    List<Member> others =
        host.voters().all().stream().filter(v -> !v.name().equals(host.name())).toList();
    var reports = others.stream().map(other -> call(other, METHOD, end)).toList();
    var toVoters = ping(others, end);
    Supplier<Links> linked = links.begin(end);
    var sample = new HandoverPolicy.Sample(measure(toVoters, end), linked.get());
    List<String> reached =
        IntStream.range(0, others.size())
            .filter(i -> millis(toVoters.get(i), end) < PERIOD.toMillis())
            .mapToObj(i -> others.get(i).name())
            .toList();
    reports.forEach(call -> host.scheduler().await(call, end));
    List<Report> heard =
        reports.stream()
            .filter(call -> call.state() == CompletableFuture.State.SUCCESS)
            .map(call -> Versioned.read(call.resultNow(), Report.class))
            .toList();

    if (policy.update(sample, reached, heard, voter.isLeader())) {
      LOG.warn(
          "{} hands over the lead of the catalog: {}", host.name(), policy.report().slowness());
      abstainIfSlow();
      for (Member other : others) {
        var _ = call(other, HANDOVER_METHOD, host.scheduler().after(ABSTENTION));
      }
      voter.stepDown();
    }
    return end.remaining();
  }

  private void abstainIfSlow() {
    if (policy.report().slowness() != null) {
      voter.abstainFor(ABSTENTION);
    }
  }

  private Latency measure(List<CompletableFuture<Long>> toVoters, Deadline end) {
    var disk = timed(this::sync);
    var toGateways = ping(ring.apply(Role.GATEWAY).stream().limit(GATEWAYS_ASKED).toList(), end);
    long[] voterMillis = toVoters.stream().mapToLong(t -> millis(t, end)).sorted().toArray();
    return new Latency(
        millis(disk, end),
        voterMillis[(toVoters.size() - 1) / 2],
        (long) toGateways.stream().mapToLong(t -> millis(t, end)).average().orElse(0));
  }

  private List<CompletableFuture<Long>> ping(List<Member> nodes, Deadline end) {
    return nodes.stream().map(node -> timed(() -> call(node, Transport.PING, end))).toList();
  }

  private CompletableFuture<byte[]> call(Member node, String method, Deadline end) {
    return host.transport().call(node.rpc(), method, new byte[0], end);
  }

  /// Overwrites one byte beside the catalog's files. A sync that hangs is not joined by another.
  private CompletableFuture<?> sync() {
    if (!syncing.isDone()) {
      return new CompletableFuture<Void>();
    }
    IORunnable overwrite =
        () -> {
          probe.write(ByteBuffer.allocate(1), 0);
          probe.force(false);
        };
    syncing = CompletableFuture.runAsync(overwrite.asRunnable(), diskThread);
    return syncing;
  }

  private CompletableFuture<Long> timed(Supplier<CompletableFuture<?>> step) {
    long start = host.scheduler().clock().nanos();
    return step.get()
        .handle(
            (_, failure) ->
                (failure == null
                        ? Duration.ofNanos(host.scheduler().clock().nanos() - start)
                        : PERIOD)
                    .toMillis());
  }

  private long millis(CompletableFuture<Long> timing, Deadline end) {
    host.scheduler().await(timing, end);
    return Math.min(timing.getNow(PERIOD.toMillis()), PERIOD.toMillis());
  }

  @Override
  public void close() throws IOException {
    loop.close();
    probe.close();
  }
}
