package reach.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.GroupSets;
import reach.manifest.ManifestReader;
import reach.question.Step;
import reach.question.Tally;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.runtime.Watermark;
import reach.sketch.Sharding;

/// Three nodes hold all twelve groups. In snapshot 1, each group gives segment 0 a power of two.
class RelayTest implements ManifestReader {
  private static final int GROUPS = 12;
  private static final Member GATEWAY = new Member("g", List.of(Role.GATEWAY), "d", "g", 1);
  private static final List<Member> HOLDERS =
      IntStream.range(0, 3)
          .mapToObj(i -> new Member("s" + i, List.of(Role.SHARD), "d" + i, "s" + i, 1))
          .toList();

  enum Fault {
    ABSENT,
    REFUSING,
    BEHIND
  }

  private final LocalNetwork network = new LocalNetwork();
  private final List<StepServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(StepServer::close);
  }

  @ParameterizedTest
  @EnumSource
  void aSectionIsServedThoughEachHolderFailsInAnotherGroup(Fault fault) {
    for (Member holder : HOLDERS) {
      servers.add(StepServer.start(routesOf(holder), new Replicas(HOLDERS.indexOf(holder), fault)));
    }
    StreamRoutes routes = routesOf(GATEWAY);
    assertThat(routes.sections()).hasSize(1);
    Groups all = routes.sections().getFirst();

    byte[] reply = routes.poll(all, 0, 0, new Watermark(1)).join();

    assertThat(StepReply.read(reply, all, 0))
        .extracting(step -> step.sums().total())
        .containsExactly((1L << GROUPS) - 1);
  }

  /// A reader that got one step for each round trip would never catch up on a busy machine.
  @Test
  void aReaderThatIsBehindGetsAllTheStepsThatFitOneReply() {
    HOLDERS.forEach(holder -> servers.add(StepServer.start(routesOf(holder), new Backlogs())));
    StreamRoutes routes = routesOf(GATEWAY);
    Groups all = routes.sections().getFirst();

    byte[] reply = routes.poll(all, 0, 0, new Watermark(1)).join();

    assertThat(StepReply.read(reply, all, 0)).hasSize(Backlogs.STEPS);
  }

  /// Replicas with many steps, of which each group reads another number at a time.
  private static final class Backlogs implements LocalReplicas {
    static final int STEPS = 200;

    @Override
    public boolean has(int group) {
      return true;
    }

    @Override
    public List<Step> steps(int group, long after, int maxBytes) {
      return IntStream.rangeClosed(1, 4 + group)
          .filter(i -> after + i <= STEPS)
          .mapToObj(i -> new Step(after + i, Tally.EMPTY))
          .toList();
    }

    @Override
    public CompletableFuture<?> nextChange(int group) {
      return new CompletableFuture<Void>();
    }

    @Override
    public void want(long snapshot) {}
  }

  private record Replicas(int failing, Fault fault) implements LocalReplicas {
    @Override
    public boolean has(int group) {
      return group != failing || fault != Fault.ABSENT;
    }

    @Override
    public List<Step> steps(int group, long after, int maxBytes) {
      if (group == failing && fault != Fault.BEHIND) {
        throw new Refusal(Reason.UNAVAILABLE, "no whole replica");
      }
      var sums = new Tally.Builder();
      sums.add(0, 1 << group);
      return group == failing || after > 0 ? List.of() : List.of(new Step(1, sums.build()));
    }

    @Override
    public CompletableFuture<?> nextChange(int group) {
      return new CompletableFuture<Void>();
    }

    @Override
    public void want(long snapshot) {}
  }

  private StreamRoutes routesOf(Member node) {
    return new StreamRoutes(
        GroupSets.founding(new Sharding(GROUPS, GROUPS)),
        this,
        Hedgers.over(network.join(node.rpc())),
        node.name());
  }

  @Override
  public Head head(Deadline deadline) {
    return new Head(1, 0, List.of());
  }

  @Override
  public List<Member> replicas(int group) {
    return HOLDERS;
  }

  @Override
  public List<Member> shardNodes() {
    return HOLDERS;
  }

  @Override
  public List<Member> gateways() {
    return List.of(GATEWAY);
  }
}
