package reach.catalog.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.catalog.voter.HandoverPolicy.Report;

/// Five voters' policies, a second at a time. A handover goes to the next voter.
class HandoverPolicyTest {
  private static final Latency QUICK = new Latency(3, 1, 1);
  private static final Latency SLOW = new Latency(450, 1, 1);
  private static final long SEED = 5;

  private long nanos;
  private int leader;
  private int answering = 5;
  private final List<HandoverPolicy> voters =
      IntStream.range(0, 5).mapToObj(i -> new HandoverPolicy("n" + i, 5, () -> nanos)).toList();

  @ParameterizedTest
  @CsvSource({"450,1,1,its disk", "3,300,300,the voters", "3,1,1000,the gateways"})
  void aSlowLeaderHandsOverOnceAndItsSuccessorSaysWhy(
      int disk, int peers, int gateways, String cause) {
    assertThat(run(10, _ -> QUICK)).isEmpty();
    assertThat(run(60, voter -> voter == 0 ? new Latency(disk, peers, gateways) : QUICK))
        .containsExactly(HandoverPolicy.SAMPLES);
    assertThat(voters.get(leader).warnings())
        .anySatisfy(line -> assertThat(line).startsWith("n0 handed over").contains(cause));
  }

  @Test
  void aPassingStallIsNoReason() {
    for (int i = 0; i < 20; i++) {
      assertThat(run(HandoverPolicy.SAMPLES - 1, voter -> voter == 0 ? SLOW : QUICK)).isEmpty();
      assertThat(run(1, _ -> QUICK)).isEmpty();
    }
  }

  @Test
  void nobodyHandsOverWhenAllAreSlowAndErratic() {
    var random = new SplittableRandom(SEED);
    assertThat(
            run(
                3_600,
                _ ->
                    new Latency(
                        random.nextInt(50, 1000),
                        random.nextInt(20, 400),
                        random.nextInt(20, 400))))
        .as("seed %d", SEED)
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void slownessThatComesWithTheLeadMovesItOnlyEveryFiveMinutes() {
    assertThat(run(3_600, voter -> voter == leader ? SLOW : QUICK)).hasSize(12);
  }

  @Test
  void aSuccessorThatWasQuickInOfficeMayHandOverToo() {
    assertThat(run(45, voter -> voter == 0 ? SLOW : QUICK)).hasSize(1);
    assertThat(run(10, voter -> voter <= 1 ? SLOW : QUICK)).hasSize(1);
  }

  @Test
  void aLeaderStaysIfTheOthersCouldNotElectWithoutIt() {
    answering = 3;
    assertThat(run(60, voter -> voter == 0 ? SLOW : QUICK)).isEmpty();
  }

  /// While a gateway that votes is paused, every other voter's mean trip to the gateways is long.
  @Test
  void aVoterThatWakesFromAPauseIsNoStandardForTheLeader() {
    var withAPausedGateway = new Latency(3, 1, 200);
    assertThat(run(10, _ -> QUICK)).isEmpty();
    answering = 4;
    assertThat(run(15, _ -> withAPausedGateway)).isEmpty();
    answering = 5;
    assertThat(run(2, voter -> voter == 4 ? QUICK : withAPausedGateway)).isEmpty();
    assertThat(run(10, _ -> QUICK)).isEmpty();
  }

  @Test
  void aHandoverHoldsTheNextLeaderDownThoughItsVoterIsPaused() {
    leader = 4;
    assertThat(run(10, voter -> voter == leader ? SLOW : QUICK)).hasSize(1);
    answering = 4;
    assertThat(run(280, voter -> voter == leader ? SLOW : QUICK)).isEmpty();
  }

  /// Returns the seconds, from 1, at which a leader handed over.
  private List<Integer> run(int seconds, IntFunction<Latency> latency) {
    List<Integer> handovers = new ArrayList<>();
    for (int second = 1; second <= seconds; second++) {
      nanos += Duration.ofSeconds(1).toNanos();
      List<Report> reports = voters.stream().limit(answering).map(HandoverPolicy::report).toList();
      boolean handedOver = false;
      for (int i = 0; i < answering; i++) {
        List<Report> heard = new ArrayList<>(reports);
        heard.remove(i);
        handedOver |= voters.get(i).update(latency.apply(i), heard.size(), heard, i == leader);
      }
      if (handedOver) {
        handovers.add(second);
        leader = (leader + 1) % voters.size();
      }
    }
    return handovers;
  }
}
