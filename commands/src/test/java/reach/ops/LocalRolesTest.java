package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.DomainLoss;
import reach.ops.blueprint.LocalRoles;
import reach.sketch.Sharding;

class LocalRolesTest {
  @Test
  void fromSixNodesUpEveryRoleCanLoseOne() {
    for (int nodes = 6; nodes <= 200; nodes++) {
      List<Member> members = LocalRoles.founders(nodes, 7400);

      assertThat(Blueprint.count(members, Role.CATALOG)).isEqualTo(5);
      assertThat(Blueprint.count(members, Role.LOG)).isGreaterThanOrEqualTo(4);
      assertThat(Blueprint.count(members, Role.SHARD)).isGreaterThanOrEqualTo(4);
      assertThat(Blueprint.count(members, Role.GATEWAY)).isBetween(2L, 4L);
      assertThat(Role.values()).allMatch(role -> DomainLoss.worst(members, role).isSurvived());
      assertThat(members).hasSize(nodes).noneMatch(member -> member.roles().isEmpty());
    }
  }

  @Test
  void smallClustersStoreDataOnEveryNodeThatTheyCan() {
    for (int nodes = 1; nodes <= 5; nodes++) {
      Blueprint blueprint = found(nodes);

      assertThat(Blueprint.count(blueprint.members(), Role.LOG)).isEqualTo(Math.min(nodes, 4));
      assertThat(Blueprint.count(blueprint.members(), Role.SHARD)).isEqualTo(Math.min(nodes, 4));
    }
  }

  @Test
  void twentyFourNodesHaveOneRoleEach() {
    Blueprint blueprint = found(24);

    assertThat(blueprint.members()).allMatch(member -> member.roles().size() == 1);
    assertThat(Blueprint.count(blueprint.members(), Role.SHARD)).isEqualTo(12);
    assertThat(blueprint.sharding()).isEqualTo(new Sharding(600, 4));
  }

  @Test
  void newcomersTakeTheNextNamesAndPortsAndFillShortRoles() {
    assertThat(LocalRoles.newcomers(LocalRoles.founders(3, 7400), Set.of(), 5))
        .containsExactly(
            new Member("n3", List.of(Role.LOG, Role.SHARD), "n3", "127.0.0.1", 7409),
            new Member("n4", List.of(Role.SHARD), "n4", "127.0.0.1", 7412));
  }

  @Test
  void newcomersReplaceDrainedLogNodesAndKeepUpWithGrowth() {
    List<Member> six = LocalRoles.founders(6, 7400);
    assertThat(LocalRoles.newcomers(six, Set.of("n0"), 8))
        .extracting(node -> node.has(Role.LOG))
        .containsExactly(true, false);
    assertThat(Blueprint.count(LocalRoles.newcomers(six, Set.of(), 60), Role.LOG)).isEqualTo(2);
  }

  @Test
  void impossibleSizesAreRefused() {
    assertThatThrownBy(() -> LocalRoles.founders(0, 7400)).hasMessageContaining("--nodes");
    assertThatThrownBy(() -> LocalRoles.founders(6, 65_530)).hasMessageContaining("--port");
    assertThatThrownBy(() -> LocalRoles.newcomers(LocalRoles.founders(6, 7400), Set.of(), 5))
        .hasMessageContaining("cannot shrink");
  }

  private static Blueprint found(int nodes) {
    return new ClusterOptions()
        .found(LocalRoles.founders(nodes, 7400), /* local= */ true, /* https= */ false);
  }
}
