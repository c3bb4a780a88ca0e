package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.SuggestedRoles;

class SuggestedRolesTest {
  @ParameterizedTest
  @CsvSource({"98, 10, 24, 59, 17", "496, 34, 62, 395, 98", "996, 66, 64, 861, 200"})
  void aLargeClusterGetsFromTwoDozenTo64Gateways(
      int hosts, int logs, int gateways, int shards, int groups) {
    List<Member> members = suggest(hosts(hosts, 1), false);

    assertThat(Blueprint.count(members, Role.LOG)).isEqualTo(logs);
    assertThat(Blueprint.count(members, Role.GATEWAY)).isEqualTo(gateways);
    assertThat(Blueprint.count(members, Role.SHARD)).isEqualTo(shards);
    assertThat(new ClusterOptions().found(members, false, true).sharding().groups())
        .isEqualTo(groups);
  }

  @ParameterizedTest
  @CsvSource({"false, 12, 73", "false, 40, 45", "true, 12, 83"})
  void shardNodesTakeTheHostsThatAGivenNumberOfGatewaysLeaves(
      boolean dense, int gateways, int shards) {
    List<Member> members = SuggestedRoles.fill(hosts(100, 1), List.of(), dense, gateways);

    assertThat(Blueprint.count(members, Role.GATEWAY)).isEqualTo(gateways);
    assertThat(Blueprint.count(members, Role.SHARD)).isEqualTo(shards);
  }

  @Test
  void denseLayoutPutsTheLogOnEveryShardNode() {
    List<Member> members = suggest(hosts(100, 1), true);

    assertThat(Blueprint.count(members, Role.GATEWAY)).isEqualTo(15);
    assertThat(members.stream().filter(m -> m.has(Role.SHARD) && m.has(Role.LOG))).hasSize(80);
    assertThat(new ClusterOptions().found(members, false, true).sharding().groups()).isEqualTo(24);
  }

  @Test
  void denseLayoutOfAnySizeLosesNoStorageAndKeepsTwoGateways() {
    for (int hosts = 1; hosts <= 300; hosts++) {
      List<Member> usual = suggest(hosts(hosts, 1), false);
      List<Member> dense = suggest(hosts(hosts, 1), true);

      for (Role role : List.of(Role.CATALOG, Role.LOG, Role.SHARD)) {
        assertThat(Blueprint.count(dense, role))
            .isGreaterThanOrEqualTo(Blueprint.count(usual, role));
      }
      assertThat(Blueprint.count(dense, Role.GATEWAY)).isGreaterThanOrEqualTo(Math.min(hosts, 2));
    }
  }

  @Test
  void fromFifteenHostsUpEachHasOneRole() {
    for (int hosts = 15; hosts <= 200; hosts++) {
      assertThat(suggest(hosts(hosts, 1), false)).allMatch(member -> member.roles().size() == 1);
    }
  }

  @Test
  void everyRoleIsSpreadOverRacksThatAreListedOneAfterAnother() {
    List<Member> members = suggest(hosts(40, 10), false);

    for (Role role : Role.values()) {
      assertThat(members.stream().filter(m -> m.has(role)).map(Member::domain).distinct())
          .hasSize(4);
    }
  }

  @Test
  void dataIsSpreadOverThreeRacksOfAnySizes() {
    for (boolean dense : List.of(false, true)) {
      for (int large = 2; large <= 40; large++) {
        for (int small = 2; small <= large; small++) {
          List<Member> members = suggest(racks(small, large, small), dense);

          assertThat(perRack(members, Role.SHARD)).hasSize(3);
          assertThat(perRack(members, Role.LOG)).hasSize(3);
          if (small >= 5) {
            assertThat(perRack(members, Role.CATALOG)).containsExactlyInAnyOrder(2L, 2L, 1L);
            assertThat(perRack(members, Role.GATEWAY)).hasSizeGreaterThan(1);
          }
        }
      }
    }
  }

  @Test
  void theLossOfOneRackStopsNeitherTheCatalogNorIngestWhereThatCanBeHad() {
    for (List<Member> hosts : List.of(racks(3, 3, 3, 3), racks(4, 4, 4, 4), racks(9, 3, 3, 3))) {
      assertThat(perRack(suggest(hosts, false), Role.LOG)).containsOnly(1L);
    }
    for (List<Member> hosts : List.of(racks(3, 3, 2), racks(1, 3, 3), racks(1, 1, 1, 3))) {
      assertThat(perRack(suggest(hosts, false), Role.CATALOG)).allMatch(voters -> voters <= 2);
    }
  }

  @Test
  void everyRoleSurvivesTheLossOfAnyRackThatLeavesThreeHosts() {
    for (int shape = 0; shape < 9 * 9 * 9 * 3; shape++) {
      int[] sizes = {1 + shape % 9, 1 + shape / 9 % 9, 1 + shape / 81 % 9, shape / 729};
      int hosts = IntStream.of(sizes).sum();
      if (hosts - IntStream.of(sizes).max().orElseThrow() < 3) {
        continue;
      }
      for (boolean dense : List.of(false, true)) {
        List<Member> members = suggest(racks(sizes), dense);
        long voters = Blueprint.count(members, Role.CATALOG);
        assertThat(voters).isEqualTo(hosts < 5 ? 3 : 5);
        for (int rack = 0; rack < sizes.length; rack++) {
          String lost = "rack" + rack;
          List<Member> left = members.stream().filter(m -> !m.domain().equals(lost)).toList();
          String what = "%s without %s".formatted(Arrays.toString(sizes), lost);
          assertThat(Blueprint.count(left, Role.CATALOG)).as(what).isGreaterThan(voters / 2);
          assertThat(Blueprint.count(left, Role.LOG)).as(what).isGreaterThanOrEqualTo(3);
          assertThat(Blueprint.count(left, Role.SHARD)).as(what).isGreaterThanOrEqualTo(3);
          assertThat(Blueprint.count(left, Role.GATEWAY)).as(what).isPositive();
        }
      }
    }
  }

  @Test
  void aThousandHostsInUnevenRacksAreSpread() {
    int[] sizes = IntStream.range(0, 40).map(rack -> rack == 0 ? 415 : 15).toArray();
    List<Member> members = suggest(racks(sizes), false);

    assertThat(perRack(members, Role.SHARD)).hasSize(40);
    assertThat(perRack(members, Role.CATALOG)).hasSizeGreaterThan(2);
  }

  @Test
  void shardsTakeWhatIsLeftOfSmallRacks() {
    List<Member> members = suggest(racks(12, 6, 6), false);

    assertThat(perRack(members, Role.SHARD)).allMatch(nodes -> nodes >= 2);
  }

  private static Collection<Long> perRack(List<Member> members, Role role) {
    return members.stream()
        .filter(member -> member.has(role))
        .collect(Collectors.groupingBy(Member::domain, Collectors.counting()))
        .values();
  }

  private static List<Member> racks(int... sizes) {
    List<Member> hosts = new ArrayList<>();
    for (int rack = 0; rack < sizes.length; rack++) {
      for (int i = 0; i < sizes[rack]; i++) {
        String name = "h" + hosts.size();
        hosts.add(new Member(name, List.of(), "rack" + rack, name, 7400));
      }
    }
    return hosts;
  }

  @Test
  void givenRolesStayAndCountTowardsTheShares() {
    List<Member> listed = new ArrayList<>(hosts(19, 1));
    Member given = new Member("big", List.of(Role.CATALOG, Role.LOG), "big", "big", 7400);
    listed.add(given);

    List<Member> members = suggest(listed, false);

    assertThat(members).contains(given).noneMatch(member -> member.roles().isEmpty());
    assertThat(Blueprint.count(members, Role.CATALOG)).isEqualTo(1);
    assertThat(Blueprint.count(members, Role.LOG)).isEqualTo(4);
  }

  private static List<Member> hosts(int count, int perRack) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Member("h" + i, List.of(), "rack" + i / perRack, "h" + i, 7400))
        .toList();
  }

  private static List<Member> suggest(List<Member> hosts, boolean dense) {
    return SuggestedRoles.fill(hosts, List.of(), dense, /* gateways= */ null);
  }
}
