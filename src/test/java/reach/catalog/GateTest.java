package reach.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.catalog.Report.Standing.BLANK;
import static reach.catalog.Report.Standing.CURRENT;
import static reach.catalog.Report.Standing.DAMAGED;
import static reach.catalog.Report.Standing.WHOLE;

import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import reach.catalog.Gate.Enter;
import reach.catalog.Gate.Fence;
import reach.catalog.Gate.Reopen;
import reach.catalog.Gate.Wait;
import reach.catalog.GateModel.Result;
import reach.catalog.GateModel.Rule;
import reach.catalog.GateModel.Witness;
import reach.catalog.Witnesses.Testimony;

final class GateTest {
  private static final Position LAST = new Position(4, 90);
  private static final Report EMPTY = new Report(BLANK, 0, Position.NONE);
  private static final Report BACK = new Report(WHOLE, 4, LAST);
  private static final Report RUNNING = new Report(CURRENT, 4, LAST);

  @ParameterizedTest
  @MethodSource("sizes")
  void noRunLosesACommitOrElectsTwoLeaders(int voters, int terms, int restarts) {
    Result result =
        new GateModel(voters, terms, restarts, (gate, reports) -> gate.decide(reports, false))
            .explore();
    System.out.printf("%d voters, %d terms, %d restarts: %s%n", voters, terms, restarts, result);
    assertThat(result.violation()).as(result.run()).isNull();
    assertThat(result.recoveries()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"3", "5"})
  void theCheckFailsWithoutTheGate(int voters) {
    assertThat(violation(voters, (_, _) -> new Enter(new Floor(0, 0, Position.NONE)))).isNotNull();
  }

  @Test
  void theCheckFailsWithoutAnyOnePartOfTheFloor() {
    assertThat(violation(3, weakened(f -> new Floor(0, f.spentTerm(), f.last()))))
        .isEqualTo("a commit was lost");
    assertThat(violation(3, weakened(f -> new Floor(f.term(), 0, f.last()))))
        .isEqualTo("two leaders in one term");
    assertThat(violation(3, weakened(f -> new Floor(f.term(), f.spentTerm(), Position.NONE))))
        .isEqualTo("a commit was lost");
  }

  @Test
  void theCheckFailsWithoutTheFence() {
    Rule unfenced =
        (gate, reports) ->
            switch (gate.decide(reports, false)) {
              case Fence(long term) -> {
                Position last =
                    reports.stream().map(Report::last).reduce(Position.NONE, Position::max);
                yield new Enter(new Floor(term - 1, term, last));
              }
              case Gate.Verdict verdict -> verdict;
            };
    assertThat(violation(5, unfenced)).isEqualTo("a commit was lost");
  }

  @Test
  void aNewClusterNeedsEveryVoter() {
    assertThat(decide(3, EMPTY, EMPTY, EMPTY)).isInstanceOf(Enter.class);
    assertThat(decide(5, EMPTY, EMPTY, EMPTY, EMPTY)).isInstanceOf(Wait.class);
  }

  @Test
  void damageIsNeverMistakenForANewCluster() {
    assertThat(decide(1, new Report(DAMAGED, 0, Position.NONE))).isInstanceOf(Wait.class);
  }

  @Test
  void aLostMajorityWaitsForTheOperator() {
    assertThat(decide(3, EMPTY, EMPTY, BACK)).isInstanceOf(Wait.class);
    assertThat(decide(5, EMPTY, EMPTY, BACK, BACK)).isInstanceOf(Wait.class);
    assertThat(new Gate(3, true).decide(List.of(EMPTY, EMPTY, BACK), false))
        .isEqualTo(new Reopen(4));
  }

  @Test
  void aSilentVoterIsAwaitedAndThenFencedOut() {
    assertThat(new Gate(5, false).decide(List.of(BACK, BACK, BACK, BACK), true))
        .isInstanceOf(Wait.class);
    assertThat(decide(3, BACK, BACK)).isInstanceOf(Wait.class);
    assertThat(decide(5, BACK, RUNNING, RUNNING, RUNNING)).isEqualTo(new Fence(5));
  }

  @Test
  void witnessesAreHeardUnlessMostVotersHaveKeptRunning() {
    assertThat(decide(3, BACK, RUNNING, RUNNING)).isEqualTo(new Enter(new Floor(4, 4, LAST)));
    assertThat(decide(1, BACK)).isEqualTo(new Reopen(4));
    assertThat(decide(3, BACK, BACK, RUNNING)).isEqualTo(new Reopen(4));
    assertThat(decide(5, BACK, BACK, RUNNING, RUNNING)).isEqualTo(new Reopen(4));
  }

  /// The shortest run that needs this has five voters and two old disks, which is slow to explore.
  @Test
  void aFenceDoesNotDoOnceASecondVoterHasRestarted() {
    var gate = new Gate(5, false);
    assertThat(gate.afterFence(new Fence(4), List.of(BACK, RUNNING, RUNNING, RUNNING)))
        .isInstanceOf(Enter.class);
    assertThat(gate.afterFence(new Fence(4), List.of(BACK, BACK, RUNNING, RUNNING)))
        .isInstanceOf(Wait.class);
  }

  @Test
  void aHearingHoldsUpTheVotersThatAreBehindUntilTheLossIsAccepted() {
    var level = new Testimony(LAST, "n5", 9, List.of());
    var ahead = new Testimony(new Position(4, 91), "n5", 9, List.of());
    var partial = new Testimony(LAST, "n5", 9, List.of("n6"));
    var enter = new Enter(new Floor(9, 9, LAST));
    assertThat(afterHearing(false, level)).isEqualTo(enter);
    assertThat(afterHearing(false, ahead)).isEqualTo(new Gate.Behind(LAST));
    assertThat(afterHearing(false, partial)).isInstanceOf(Wait.class);
    assertThat(afterHearing(true, ahead)).isEqualTo(enter);
    assertThat(afterHearing(true, partial)).isEqualTo(enter);
  }

  @Test
  void theNewEraComesAfterAllThatAWitnessKnows() {
    assertThat(afterHearing(false, new Testimony(LAST, "n5", 12, List.of())))
        .isEqualTo(new Reopen(12));
    assertThat(afterHearing(true, new Testimony(new Position(11, 95), "n5", 9, List.of())))
        .isEqualTo(new Reopen(11));
  }

  @ParameterizedTest
  @MethodSource("oldDisks")
  void noRunOnOldDisksLosesAnAcknowledgedCommit(int voters, int terms, int old) {
    Result result = GateModel.withOldDisks(voters, terms, old, Witness.WHOLE).explore();

    System.out.printf("%d voters, %d terms, %d old disks: %s%n", voters, terms, old, result);
    assertThat(result.violation()).as(result.run()).isNull();
    assertThat(result.recoveries()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"MAKES_NO_PROMISE", "IS_NOT_HEARD"})
  void theCheckOfOldDisksFailsWithoutAnyOnePartOfTheWitness(Witness witness) {
    assertThat(GateModel.withOldDisks(3, 4, 3, witness).explore().violation())
        .isEqualTo("an acknowledged commit was lost");
  }

  /// Voters, terms and restarts. `-Dgate.sizes=3,3,3/5,3,1` explores more.
  static Stream<Object[]> sizes() {
    return triples(System.getProperty("gate.sizes", "3,3,2/5,2,1"));
  }

  /// Voters, terms and old disks. `-Dgate.old=5,4,2` explores more.
  static Stream<Object[]> oldDisks() {
    return triples(System.getProperty("gate.old", "3,4,3"));
  }

  private static Stream<Object[]> triples(String list) {
    return Stream.of(list.split("/", -1)).map(size -> size.split(",", -1));
  }

  private static Gate.Verdict afterHearing(boolean acceptLoss, Testimony testimony) {
    List<Report> fenced = Collections.nCopies(3, new Report(WHOLE, 9, LAST));
    return new Gate(3, acceptLoss).afterHearing(new Fence(9), testimony, fenced);
  }

  private static Gate.Verdict decide(int voters, Report... reports) {
    return new Gate(voters, false).decide(List.of(reports), false);
  }

  private static String violation(int voters, Rule rule) {
    return new GateModel(voters, 3, 1, rule).explore().violation();
  }

  private static Rule weakened(UnaryOperator<Floor> change) {
    return (gate, reports) ->
        switch (gate.decide(reports, false)) {
          case Enter(Floor floor) -> new Enter(change.apply(floor));
          case Gate.Verdict verdict -> verdict;
        };
  }
}
