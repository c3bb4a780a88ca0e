package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;

class BacklogsTest {
  @AutoClose private final GrowingCluster cluster = new GrowingCluster(2, 0);
  private final Member other = cluster.gateways().getLast();
  private final AtomicLong nanos = new AtomicLong();
  private final Deadline deadline = Deadline.after(nanos::get, Duration.ofMinutes(10));

  @ParameterizedTest
  @CsvSource({"20, 3, there", "20, 25, here", "4, 0, here"})
  void aPlanLeavesOnlyALongQueueAndOnlyForAShorterOne(int here, int there, String answer) {
    assertThat(plan(here, there, (_, _, _) -> "there")).isEqualTo(answer);
  }

  @Test
  void aPlanThatTheOtherRefusesIsAnsweredHere() {
    Forwarder.Local<String, String> refusing =
        (_, _, _) -> {
          throw new Refusal(Reason.OVERLOADED, "no memory");
        };
    assertThat(plan(20, 0, refusing)).isEqualTo("here");
  }

  @Test
  void aPlanComesBackFromAGatewayThatPausesWithIt() {
    Forwarder.Local<String, String> pausing =
        (_, _, wanted) -> {
          cluster.network.pause(other.rpc());
          await().until(wanted::passed);
          return "there";
        };
    assertThat(plan(20, 0, pausing)).isEqualTo("here");
  }

  @Test
  void aPlanWhoseClientHangsUpEndsAtTheOtherGatewayToo() {
    var ended = new CompletableFuture<Void>();
    plan(
        20,
        0,
        (_, _, wanted) -> {
          nanos.set(deadline.atNanos());
          await().until(wanted::passed);
          ended.complete(null);
          return "there";
        });
    await().until(ended::isDone);
  }

  private String plan(int secondsHere, int secondsThere, Forwarder.Local<String, String> there) {
    Routes theirs = cluster.routesOf(other);
    var _ = new Backlogs(theirs, () -> Duration.ofSeconds(secondsThere));
    new Forwarder<>(theirs, "plan", String.class, there, () -> true)
        .serve(String.class, () -> true);
    Routes ours = cluster.routesOf(cluster.gateways().getFirst());
    var backlogs = new Backlogs(ours, () -> Duration.ofSeconds(secondsHere));
    return new Forwarder<String, String>(
            ours, "plan", String.class, (_, _, _) -> "here", () -> true)
        .answer("question", When.NOW, "", deadline, () -> backlogs.findShorter(deadline));
  }
}
