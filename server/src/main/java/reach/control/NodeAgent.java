package reach.control;

import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.LogNode;
import reach.manifest.Restore;
import reach.manifest.client.BootNumber;
import reach.manifest.client.LeaderRelay;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.shard.ShardNode;
import reach.shard.ShardReport;

/// The controller's counterpart on every node. It joins the cluster, keeps the node's boot number
/// and layout current, and answers heartbeats.
public final class NodeAgent implements AutoCloseable {
  /// The release that this node runs.
  public static final String VERSION =
      Objects.requireNonNullElse(
          NodeAgent.class.getPackage().getImplementationVersion(), "unpackaged");

  private final Host host;
  private final ManifestClient manifest;
  private final OtherRoles otherRoles;
  private final BootNumber boot;
  private final Optional<LogNode> log;
  private final Optional<ShardNode> shards;
  private final LeaderRelay relay;
  private final Loop booting;
  private final ReplicaLag lag = new ReplicaLag();
  private volatile long bootInManifest;
  private volatile Optional<Deadline> nextCallDue = Optional.empty();
  private volatile Heartbeat.Totals totals = Heartbeat.Totals.NONE;

  private NodeAgent(
      Host host,
      ManifestClient manifest,
      BootNumber boot,
      Optional<LogNode> log,
      Optional<ShardNode> shards,
      OtherRoles otherRoles) {
    this.host = host;
    this.manifest = manifest;
    this.boot = boot;
    this.log = log;
    this.shards = shards;
    this.otherRoles = otherRoles;
    relay = LeaderRelay.serve(host, manifest);
    booting = Loop.onEveryNode(host, "boot");
  }

  /// Starts without waiting for any other node.
  public static NodeAgent start(
      Host host,
      ManifestClient manifest,
      BootNumber boot,
      Optional<LogNode> log,
      Optional<ShardNode> shards,
      OtherRoles otherRoles) {
    var agent = new NodeAgent(host, manifest, boot, log, shards, otherRoles);
    agent.booting.start(agent::keepCurrent);
    host.serve(Heartbeat.METHOD, Heartbeat.class, agent::answer);
    agent.export(
        "reach.cluster.missing.block.copies",
        "Copies of blocks that log nodes lack",
        Heartbeat.Totals::missingBlockCopies);
    agent.export(
        "reach.cluster.missing.group.copies",
        "Replicas that shard groups lack",
        Heartbeat.Totals::missingGroupCopies);
    agent.export(
        "reach.cluster.unavailable.groups",
        "Shard groups that no replica can answer for",
        Heartbeat.Totals::unavailableGroups);
    agent.export(
        "reach.cluster.silent.nodes",
        "Nodes that do not answer the leader; without a leader, at least a majority of the voters",
        agent::silentNodes);
    agent.export(
        "reach.cluster.lag",
        "Snapshots by which the slowest replica in the cluster is behind",
        Heartbeat.Totals::lag);
    agent.export(
        "reach.cluster.adds.refused",
        "1 while the shard nodes are full, too few log nodes run, a batch could not be served, or a restore is unfinished",
        _ -> agent.addsAreRefused() ? 1 : 0);
    return agent;
  }

  /// Without a leader the totals are old, and the node can hear no working majority of the voters.
  private int silentNodes(Heartbeat.Totals last) {
    int majority = host.voters().all().size() / 2 + 1;
    return manifest.hearsLeader() ? last.silentNodes() : Math.max(last.silentNodes(), majority);
  }

  private boolean addsAreRefused() {
    Restore restore = manifest.layout().view().restore();
    return manifest.full().isPresent()
        || manifest.lacksLogNodes()
        || manifest.unservable().isPresent()
        || (restore != null && !restore.whole());
  }

  private void export(String name, String help, ToDoubleFunction<Heartbeat.Totals> figure) {
    Gauge.builder(name, () -> figure.applyAsDouble(totals))
        .description(help)
        .register(host.meters());
  }

  /// A late repeat of a `Boot` command gives the node a boot number that it never hears of, which
  /// voids its reports. It then asks for another.
  private Duration keepCurrent() {
    relay.fetchIfMissed();
    if (boot.get() == 0 || boot.get() < bootInManifest) {
      boot.renew();
      log.ifPresent(LogNode::auditSoon);
    }
    if (manifest.layoutIsOld()) {
      manifest.head(host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
    }
    return Timing.UPKEEP_PERIOD;
  }

  private Heartbeat.Report answer(Heartbeat heartbeat) {
    manifest.hear(heartbeat.bulletin());
    if (manifest.layoutIsOld()) {
      booting.wake();
    }
    bootInManifest = heartbeat.boot();
    nextCallDue = Optional.of(host.scheduler().after(manifest.longestSilence()));
    totals = heartbeat.totals();
    shards.ifPresent(node -> node.allowDeleting(heartbeat.deletableGroups()));
    shards.ifPresent(node -> node.noteLostBlocks(heartbeat.lostThrough()));
    ShardReport replicas = shards.map(ShardNode::report).orElse(null);
    if (replicas != null) {
      var _ = hasCaughtUp(replicas);
    }
    var report =
        new Heartbeat.Report(
            boot.get(),
            boot.process(),
            otherRoles.ready(),
            log.map(LogNode::report).orElse(null),
            replicas,
            new Purging.Findings(
                shards.map(ShardNode::cleanThrough).orElse(Long.MAX_VALUE),
                log.map(LogNode::oldestBlockMillis).orElse(Long.MAX_VALUE)),
            VERSION);
    return otherRoles.diskIsFull() ? report.withFullDisk() : report;
  }

  /// Whether this node has joined, and has a verified, current copy of all that is placed on it.
  public boolean ready() {
    return boot.get() > 0
        && !isOutOfReach()
        && !hasFailingDisk()
        && log.map(LogNode::report).stream().allMatch(r -> r.auditedEpoch() > 0 && r.missing() == 0)
        && shards.map(ShardNode::report).stream().allMatch(this::hasCaughtUp);
  }

  /// Whether others need to call this node, and the leader's calls do not arrive. That its own
  /// calls are answered shows nothing, as while its name does not resolve yet.
  ///
  /// A gateway serves its clients without being called. So it waits only for the first call, and
  /// only if it has other roles.
  public boolean isOutOfReach() {
    Member self = host.config().self();
    return self.has(Role.GATEWAY)
        ? self.roles().size() > 1 && nextCallDue.isEmpty()
        : nextCallDue.map(Deadline::passed).orElse(true);
  }

  public boolean hasFailingDisk() {
    return otherRoles.diskIsFull()
        || log.map(LogNode::report).filter(LogNode.Report::diskFailing).isPresent()
        || shards.map(ShardNode::report).filter(ShardReport::diskFailing).isPresent();
  }

  private boolean hasCaughtUp(ShardReport report) {
    var layout = manifest.layout();
    long slowest =
        layout
            .servedGroups()
            .filter(group -> layout.placement(group).holders().contains(host.name()))
            .mapToLong(
                group ->
                    report
                        .claim(group)
                        .filter(ShardReport.Claim::verified)
                        .map(ShardReport.Claim::applied)
                        .orElse(-1L))
            .min()
            .orElse(Long.MAX_VALUE);
    // Before its boot, the node may not have heard of the snapshots that it missed.
    return lag.hasCaughtUp(boot.get() > 0 ? slowest : -1, manifest.progress());
  }

  @Override
  public void close() {
    booting.stop();
  }
}
