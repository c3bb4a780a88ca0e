package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.GroupSets;
import reach.manifest.ManifestReader;
import reach.question.Segments;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.sketch.Sharding;

/// A set of groups is dropped while a round waits for replicas that cannot be reached.
class DroppedGroupsTest {
  private static final Member GATEWAY = new Member("g", List.of(Role.GATEWAY), "d", "gateway", 0);

  @ParameterizedTest
  @ValueSource(ints = {2, Routes.MAX_DIRECT_WITHOUT_SPARES + 1})
  void theRoundEndsWithARefusalThatMayBeRetried(int groups) {
    var routes =
        new Routes(
            new Sharding(groups, groups),
            new DroppedOnceAsked(groups),
            Hedgers.over(new LocalNetwork().join(GATEWAY.rpc())),
            GATEWAY.name());
    Deadline deadline = Deadline.after(Duration.ofSeconds(60));

    assertThatThrownBy(() -> routes.gather(9, deadline).addGrowth(1, new Segments.All(), _ -> {}))
        .hasMessageContaining("regrouped")
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.UNAVAILABLE));
  }

  private static final class DroppedOnceAsked implements ManifestReader {
    private final List<Member> nodes;
    private volatile boolean dropped;

    DroppedOnceAsked(int groups) {
      nodes =
          IntStream.range(0, groups)
              .mapToObj(i -> new Member("s" + i, List.of(Role.SHARD), "d", "shard", 3 * i))
              .toList();
    }

    @Override
    public GroupSets groupSets(GroupSets founding) {
      var next = new GroupSet(1, new Sharding(nodes.size(), 1), 3, 5);
      return new GroupSets(
          dropped ? List.of(next) : List.of(founding.serving(), next), null, 1, null);
    }

    @Override
    public List<Member> replicas(int group) {
      dropped = true;
      return List.of(nodes.get(group % nodes.size()));
    }

    @Override
    public Head head(Deadline deadline) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<Member> shardNodes() {
      return nodes;
    }

    @Override
    public List<Member> gateways() {
      return List.of(GATEWAY);
    }
  }
}
