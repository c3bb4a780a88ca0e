package reach.manifest;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.sketch.Sharding;

/// Clusters of nodes that keep both blocks and replicas.
public final class Configs {
  private Configs() {}

  public static Member member(int index, int domains) {
    return new Member(
        "n" + index, List.of(Role.LOG, Role.SHARD), "rack" + index % domains, "localhost", index);
  }

  public static NodeConfig of(int nodes, int domains, int groups) {
    var founders = IntStream.range(0, nodes).mapToObj(index -> member(index, domains)).toList();
    return of(founders, groups);
  }

  /// A cluster whose nodes are all voters too.
  public static NodeConfig ofVoters(int nodes) {
    List<Role> roles = List.of(Role.CATALOG, Role.LOG, Role.SHARD);
    return of(
        IntStream.range(0, nodes)
            .mapToObj(i -> new Member("n" + i, roles, "rack" + i, "localhost", 10 * i))
            .toList(),
        1);
  }

  /// A cluster whose first nodes are voters too, each node in a domain of its own.
  public static NodeConfig ofVotersAmong(int voters, int nodes) {
    return of(
        IntStream.range(0, nodes).mapToObj(i -> member(i, nodes).withVote(i < voters)).toList(), 1);
  }

  private static NodeConfig of(List<Member> founders, int groups) {
    Path unused = Path.of("unused");
    var sharding = new Sharding(600, groups);
    return new NodeConfig(
        "test", founders.getFirst(), founders, sharding, "", false, unused, unused, 3_600, 60);
  }
}
