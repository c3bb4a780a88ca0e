package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.cluster.Member;
import reach.cluster.Role;

class ConcurrencyTest {
  private static final Member SELF = member("self", "a", Role.GATEWAY);

  @Test
  void aGatewayWithItsOwnMachineRunsAPlanForEachCore() {
    List<Member> others = List.of(member("g", "b", Role.GATEWAY), member("s", "c", Role.SHARD));
    assertThat(Concurrency.plansAtOnce(SELF, others, 8)).isEqualTo(8);
    assertThat(Concurrency.plansAtOnce(SELF, others, 1)).isEqualTo(4);
    assertThat(Concurrency.plansAtOnce(SELF, others, 64)).isEqualTo(16);
  }

  @Test
  void gatewaysOnOneMachineDivideWhatTheShardNodesLeave() {
    List<Member> members =
        List.of(
            SELF,
            member("g1", "a", Role.GATEWAY),
            member("g2", "a", Role.GATEWAY),
            member("s", "a", Role.SHARD));
    assertThat(Concurrency.plansAtOnce(SELF, members, 32)).isEqualTo(5);
    assertThat(Concurrency.plansAtOnce(SELF, members, 2)).isEqualTo(4);
  }

  private static Member member(String name, String host, Role role) {
    return new Member(name, List.of(role), name, host, 7_400);
  }
}
