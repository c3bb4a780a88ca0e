package reach.catalog.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.catalog.voter.HandoverPolicy.Report;
import reach.cluster.Member;
import reach.cluster.Role;

/// Five voters' policies, a second at a time. A handover goes to the next voter.
class HandoverPolicyTest {
  private static final Latency QUICK = new Latency(3, 1, 1);
  private static final Latency SLOW = new Latency(450, 1, 1);
  private static final long SEED = 5;

  /// The voters, and three log nodes.
  private static final List<String> NAMES = IntStream.range(0, 8).mapToObj(i -> "n" + i).toList();

  private long nanos;
  private int leader;
  private int answering = 5;
  private List<HandoverPolicy> voters = policies(5);

  /// Whether one node cannot call another.
  private BiPredicate<Integer, Integer> blocked = (_, _) -> false;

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
  void aSuccessorThatWasQuickInOfficeMayHandOver() {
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

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderThatCannotBeCalledHandsOver(int count) {
    voters = policies(count);
    answering = count;
    assertThat(run(10, _ -> QUICK)).isEmpty();
    blocked = (_, to) -> to == 0;
    assertThat(run(600, _ -> QUICK)).containsExactly(HandoverPolicy.SAMPLES);
  }

  @Test
  void aLeaderThatIsCutOffFromTheLogNodesHandsOverAndSaysWhy() {
    assertThat(run(10, _ -> QUICK)).isEmpty();
    blocked = (from, to) -> from == 0 && to >= 5;
    assertThat(run(60, _ -> QUICK)).containsExactly(HandoverPolicy.SAMPLES);
    assertThat(voters.get(leader).warnings())
        .anySatisfy(line -> assertThat(line).startsWith("n0 handed over").contains("0 log nodes"));
  }

  @Test
  void aRecentHandoverHoldsACutOffLeaderDownOnlyBriefly() {
    assertThat(run(10, voter -> voter == 0 ? SLOW : QUICK)).hasSize(1);
    blocked = (_, to) -> to == 1;
    assertThat(run(15, _ -> QUICK)).hasSize(1);
  }

  @Test
  void deadNodesAndALinkThatBreaksBrieflyMoveNoLead() {
    blocked = (_, to) -> to >= 5;
    assertThat(run(60, _ -> QUICK)).isEmpty();
    for (int i = 0; i < 10; i++) {
      blocked = (from, to) -> from == 0 && to == 5;
      assertThat(run(10, _ -> QUICK)).isEmpty();
      blocked = (_, _) -> false;
      assertThat(run(1, _ -> QUICK)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"0,5", "5,0", "0,4"})
  void aLeaderThatKeepsMissingOneNodeHandsOverOnce(int caller, int callee) {
    assertThat(run(10, _ -> QUICK)).isEmpty();
    blocked = (from, to) -> from == caller && to == callee;
    assertThat(run(15, _ -> QUICK)).hasSize(1);
    assertThat(voters.get(leader).warnings())
        .anySatisfy(line -> assertThat(line).startsWith("n0 handed over").contains("7 nodes"));
    assertThat(run(600, _ -> QUICK)).isEmpty();
  }

  /// Otherwise every voter would count as slow, and the lead would go back and forth.
  @Test
  void aSlowVoterIsNoStandardForALeaderThatMissesOneNode() {
    blocked = (from, to) -> from != 4 && to == 5;
    assertThat(run(600, voter -> voter == 4 ? SLOW : QUICK)).isEmpty();
  }

  @Test
  void votersThatCannotCallEachOtherHandOverOnlyEveryTenSeconds() {
    assertThat(run(10, _ -> QUICK)).isEmpty();
    blocked = (from, to) -> from < 5 && to < 5;
    assertThat(run(10, _ -> QUICK)).as("none has heard of the last").hasSize(5);
    assertThat(run(300, _ -> QUICK)).hasSizeBetween(27, 30);
    blocked = (_, _) -> false;
    assertThat(run(60, _ -> QUICK)).isEmpty();
  }

  @Test
  void aRecentHandoverHoldsALeaderWithOneNeighbourDownOnlyBriefly() {
    assertThat(run(10, voter -> voter == 0 ? SLOW : QUICK)).hasSize(1);
    blocked = (from, to) -> (from == 1 && to != 5) || (to == 1 && from != 5);
    assertThat(run(15, _ -> QUICK)).hasSize(1);
  }

  @Test
  void aLeaderThatReachesNobodyHandsOverAgainIfItIsElectedAgain() {
    blocked = (from, to) -> from == 0 || to == 0;
    assertThat(run(10, _ -> QUICK)).hasSize(1);
    leader = 0;
    assertThat(run(12, _ -> QUICK)).hasSize(1);
  }

  @Test
  void aCutOffVoterIsNoStandardForASlowLeader() {
    blocked = (from, to) -> from == 4 && to >= 5;
    assertThat(run(10, _ -> QUICK)).isEmpty();
    assertThat(run(60, voter -> voter == 4 ? QUICK : SLOW)).isEmpty();
  }

  /// Two voters and the log nodes cannot call the other three voters, which alone can be elected.
  @Test
  void aVoterThatCannotBeElectedIsNoStandardForTheLeadersLinks() {
    assertThat(run(10, _ -> QUICK)).isEmpty();
    blocked = (from, to) -> from >= 3 && to < 3;
    assertThat(run(600, _ -> QUICK)).isEmpty();
    assertThat(voters.get(leader).warnings()).isEmpty();
  }

  @Test
  void aLeaderThatCanNeitherCallNorBeCalledHandsOver() {
    assertThat(run(10, _ -> QUICK)).isEmpty();
    blocked = (from, to) -> from == 0 || to == 0;
    assertThat(run(60, _ -> QUICK)).hasSize(1);
  }

  private List<HandoverPolicy> policies(int count) {
    return NAMES.stream()
        .limit(count)
        .map(name -> new HandoverPolicy(name, () -> count, () -> nanos))
        .toList();
  }

  private Links linksOf(int voter) {
    return Links.to(
        IntStream.range(0, NAMES.size())
            .filter(i -> i < answering || i >= 5)
            .filter(i -> i == voter || !(blocked.test(voter, i) || blocked.test(i, voter)))
            .mapToObj(
                i -> new Member("n" + i, List.of(i < 5 ? Role.CATALOG : Role.LOG), "d", "h", 1))
            .toList());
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
        int self = i;
        heard.remove(i);
        heard.removeIf(report -> blocked.test(self, NAMES.indexOf(report.voter())));
        var sample = new HandoverPolicy.Sample(latency.apply(i), linksOf(i));
        List<String> reached = heard.stream().map(Report::voter).toList();
        handedOver |= voters.get(i).update(sample, reached, heard, i == leader);
      }
      if (handedOver) {
        handovers.add(second);
        leader = (leader + 1) % voters.size();
      }
    }
    return handovers;
  }
}
