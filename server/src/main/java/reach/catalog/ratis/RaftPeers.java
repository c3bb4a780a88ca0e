package reach.catalog.ratis;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.util.ProtoUtils;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.NodeConfig;

/// Voters as Ratis names them.
final class RaftPeers {
  private RaftPeers() {}

  static List<RaftPeer> of(List<Member> voters) {
    return voters.stream().map(voter -> peer(voter.name(), voter.raft())).toList();
  }

  /// Those of a checkpoint, in which none stands for the founders.
  static List<RaftPeer> stored(List<Address> voters, NodeConfig config) {
    return voters.isEmpty()
        ? of(config.firstVoters())
        : voters.stream().map(voter -> peer(voter.node(), voter)).toList();
  }

  static List<Address> addresses(RaftConfigurationProto configuration) {
    return ProtoUtils.toRaftPeers(configuration.getPeersList()).stream()
        .map(RaftPeers::address)
        .toList();
  }

  static Set<String> names(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet());
  }

  private static RaftPeer peer(String name, Address address) {
    return RaftPeer.newBuilder().setId(name).setAddress(address.toString()).build();
  }

  private static Address address(RaftPeer peer) {
    String address = peer.getAddress();
    int colon = address.lastIndexOf(':');
    return new Address(
        address.substring(0, colon),
        Integer.parseInt(address.substring(colon + 1)),
        peer.getId().toString());
  }
}
