package reach.node;

import java.util.Optional;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.control.NodeAgent;
import reach.control.OtherRoles;
import reach.deputy.PageRelay;
import reach.log.LogNode;
import reach.manifest.client.BootNumber;
import reach.manifest.client.ManifestClient;
import reach.runtime.Broadcast;
import reach.runtime.Host;
import reach.shard.HeldHouseholds;
import reach.shard.ShardNode;
import reach.shard.ShardReport;
import reach.shard.StoreOpener;

/// The log and shard roles of a node that has them, and the agent that every node runs. The
/// simulation starts its nodes through this class too.
public record StorageRoles(NodeAgent agent, Optional<LogNode> log, Optional<ShardNode> shards)
    implements AutoCloseable {

  /// Starts without waiting for any other node.
  public static StorageRoles start(
      Host host, ManifestClient manifest, StoreOpener opener, OtherRoles otherRoles) {
    Member self = host.config().self();
    Long householdLimit =
        host.config().self().has(Role.SHARD) ? HeldHouseholds.limitOf(host) : null;
    var boot = new BootNumber(host, manifest, householdLimit);
    Optional<LogNode> log =
        self.has(Role.LOG) ? Optional.of(LogNode.start(host, manifest)) : Optional.empty();
    Optional<ShardNode> shards =
        self.has(Role.SHARD)
            ? Optional.of(ShardNode.start(host, manifest, boot, opener))
            : Optional.empty();
    Broadcast.relay(host);
    PageRelay.serve(host, manifest);
    var agent = NodeAgent.start(host, manifest, boot, log, shards, otherRoles);
    return new StorageRoles(agent, log, shards);
  }

  /// See [NodeAgent#ready].
  public boolean ready() {
    return agent.ready();
  }

  /// How far the node has come in converting replicas from 0.3.0, while it does.
  public Optional<String> converting() {
    return shards.map(ShardNode::report).map(ShardReport::converting);
  }

  @Override
  public void close() {
    agent.close();
    shards.ifPresent(ShardNode::close);
    log.ifPresent(LogNode::close);
  }
}
