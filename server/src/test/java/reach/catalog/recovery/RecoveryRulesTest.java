package reach.catalog.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static reach.catalog.recovery.VoterReport.DiskState.BLANK;
import static reach.catalog.recovery.VoterReport.DiskState.CURRENT;
import static reach.catalog.recovery.VoterReport.DiskState.DAMAGED;
import static reach.catalog.recovery.VoterReport.DiskState.WHOLE;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.DiskMix.Disk;
import reach.catalog.recovery.RecoveryModel.Marks;
import reach.catalog.recovery.RecoveryModel.Result;
import reach.catalog.recovery.RecoveryModel.Rule;
import reach.catalog.recovery.RecoveryRules.Join;
import reach.catalog.recovery.RecoveryRules.NewEra;
import reach.catalog.recovery.RecoveryRules.TermFloor;
import reach.catalog.recovery.RecoveryRules.Wait;
import reach.cluster.VoterSet;
import reach.manifest.Command;
import reach.wire.FormatLevel;

final class RecoveryRulesTest {
  private static final LogPosition LAST = new LogPosition(4, 90);
  private static final VoterReport EMPTY = Reports.of(BLANK, 0, LogPosition.NONE);
  private static final VoterReport BACK = Reports.of(WHOLE, 4, LAST);
  private static final VoterReport RUNNING = Reports.of(CURRENT, 4, LAST);

  @ParameterizedTest
  @MethodSource("sizes")
  void noRunLosesACommitOrElectsTwoLeaders(int voters, int terms, int restarts) {
    Result result =
        new RecoveryModel(voters, terms, restarts, (rules, reports) -> rules.decide(reports, false))
            .explore();
    System.out.printf("%d voters, %d terms, %d restarts: %s%n", voters, terms, restarts, result);
    assertThat(result.violation()).as(result.run()).isNull();
    assertThat(result.recoveries()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"3", "5"})
  void theCheckFailsWithoutTheRules(int voters) {
    assertThat(violation(voters, (_, _) -> new Join(new RecoveryBounds(0, 0, LogPosition.NONE))))
        .isNotNull();
  }

  @Test
  void theCheckFailsWithoutAnyOnePartOfTheBounds() {
    assertThat(violation(3, weakened(f -> new RecoveryBounds(0, f.spentTerm(), f.last()))))
        .isEqualTo("a commit was lost");
    assertThat(violation(3, weakened(f -> new RecoveryBounds(f.term(), 0, f.last()))))
        .isEqualTo("two leaders in one term");
    assertThat(
            violation(
                3, weakened(f -> new RecoveryBounds(f.term(), f.spentTerm(), LogPosition.NONE))))
        .isEqualTo("a commit was lost");
  }

  @Test
  void theCheckFailsWithoutARaisedTerm() {
    Rule unraised =
        (rules, reports) ->
            switch (rules.decide(reports, false)) {
              case TermFloor(long term) -> {
                LogPosition last =
                    reports.stream()
                        .map(VoterReport::last)
                        .reduce(LogPosition.NONE, LogPosition::max);
                yield new Join(new RecoveryBounds(term - 1, term, last));
              }
              case RecoveryRules.Verdict verdict -> verdict;
            };
    assertThat(violation(5, unraised)).isEqualTo("a commit was lost");
  }

  @Test
  void aNewClusterNeedsEveryVoter() {
    assertThat(decide(3, EMPTY, EMPTY, EMPTY)).isInstanceOf(Join.class);
    assertThat(decide(5, EMPTY, EMPTY, EMPTY, EMPTY)).isInstanceOf(Wait.class);
  }

  @Test
  void damageIsNeverMistakenForANewCluster() {
    assertThat(decide(1, Reports.of(DAMAGED, 0, LogPosition.NONE))).isInstanceOf(Wait.class);
  }

  @Test
  void aLostMajorityWaitsForTheOperator() {
    assertThat(decide(3, EMPTY, EMPTY, BACK)).isInstanceOf(Wait.class);
    assertThat(decide(5, EMPTY, EMPTY, BACK, BACK)).isInstanceOf(Wait.class);
    assertThat(new RecoveryRules(3, true).decide(List.of(EMPTY, EMPTY, BACK), false))
        .isEqualTo(new NewEra(4));
  }

  @Test
  void acceptingALossDoesNotGiveUpTheLogOfAVoterThatIsSlowToStart() {
    assertThat(new RecoveryRules(3, true).decide(List.of(EMPTY, EMPTY), false))
        .isInstanceOf(Wait.class);
  }

  @Test
  void aSilentVoterIsAwaitedAndThenLeftInAnOlderTerm() {
    assertThat(new RecoveryRules(5, false).decide(List.of(BACK, BACK, BACK, BACK), true))
        .isInstanceOf(Wait.class);
    assertThat(decide(3, BACK, BACK)).isInstanceOf(Wait.class);
    assertThat(decide(5, BACK, RUNNING, RUNNING, RUNNING)).isEqualTo(new TermFloor(5));
  }

  @Test
  void commitMarksAreReadUnlessMostVotersHaveKeptRunning() {
    assertThat(decide(3, BACK, RUNNING, RUNNING))
        .isEqualTo(new Join(new RecoveryBounds(4, 4, LAST)));
    assertThat(decide(1, BACK)).isEqualTo(new NewEra(4));
    assertThat(decide(3, BACK, BACK, RUNNING)).isEqualTo(new NewEra(4));
    assertThat(decide(5, BACK, BACK, RUNNING, RUNNING)).isEqualTo(new NewEra(4));
  }

  /// The shortest run that needs this has five voters and two old disks, which is slow to explore.
  @Test
  void aRaisedTermDoesNotDoOnceASecondVoterHasRestarted() {
    var rules = new RecoveryRules(5, false);
    assertThat(rules.afterRaising(new TermFloor(4), List.of(BACK, RUNNING, RUNNING, RUNNING)))
        .isInstanceOf(Join.class);
    assertThat(rules.afterRaising(new TermFloor(4), List.of(BACK, BACK, RUNNING, RUNNING)))
        .isInstanceOf(Wait.class);
  }

  @Test
  void commitMarksHoldUpTheVotersThatAreBehindUntilTheLossIsAccepted() {
    var level = Reports.marks(LAST, 9, List.of());
    var ahead = Reports.marks(new LogPosition(4, 91), 9, List.of());
    var partial = Reports.marks(LAST, 9, List.of("n6"));
    var enter = new Join(new RecoveryBounds(9, 9, LAST));
    assertThat(afterMarks(false, level)).isEqualTo(enter);
    assertThat(afterMarks(false, ahead))
        .isEqualTo(new RecoveryRules.Behind(ahead.witnesses().getFirst(), LAST));
    assertThat(afterMarks(false, partial)).isEqualTo(new RecoveryRules.Await(List.of("n6")));
    assertThat(afterMarks(true, ahead)).isEqualTo(enter);
    assertThat(afterMarks(true, partial)).isEqualTo(enter);
  }

  @Test
  void theNewEraComesAfterAllThatAnyMarkNames() {
    assertThat(afterMarks(false, Reports.marks(LAST, 12, List.of()))).isEqualTo(new NewEra(12));
    assertThat(afterMarks(true, Reports.marks(new LogPosition(11, 95), 9, List.of())))
        .isEqualTo(new NewEra(11));
  }

  @ParameterizedTest
  @MethodSource("oldDisks")
  void noRunOnOldDisksLosesAnAcknowledgedCommit(int voters, int terms, int old) {
    Result result = RecoveryModel.withOldDisks(voters, terms, old, Marks.WHOLE).explore();

    System.out.printf("%d voters, %d terms, %d old disks: %s%n", voters, terms, old, result);
    assertThat(result.violation()).as(result.run()).isNull();
    assertThat(result.recoveries()).isPositive();
  }

  @ParameterizedTest
  @MethodSource("oldDisks")
  void twoOfThreeVotersOnOldDisksLoseNoAcknowledgedCommit(int voters, int terms, int old) {
    Result result = RecoveryModel.withOldDisks(voters, terms, old, Marks.VOUCHED).explore();

    System.out.printf("%d terms, %d old disks, vouched: %s%n", terms, old, result);
    assertThat(result.violation()).as(result.run()).isNull();
    assertThat(result.joinsOfTwo()).isPositive();
  }

  @Test
  void twoOfThreeVotersOnWholeDisksLoseNoCommitAtAll() {
    Result result = RecoveryModel.withWholeDisks(4, 2).explore();

    System.out.printf("whole disks, vouched: %s%n", result);
    assertThat(result.violation()).as(result.run()).isNull();
    assertThat(result.joinsOfTwo()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"4", "5", "6"})
  void twoOfThreeVotersMeetEveryMarkWhateverTheDisksHold(int nodes) {
    assertThat(TwoOfThree.all(nodes)).noneMatch(TwoOfThree::losesTheBatch);
    assertThat(TwoOfThree.all(nodes)).anyMatch(TwoOfThree::joins);
  }

  /// `-Drecovery.changes=5` explores more.
  @ParameterizedTest
  @CsvSource({"9, 3, 0", "9, 4, 0", "9, 5, 1", "10, 3, 0", "10, 4, 0", "10, 5, 1"})
  void twoOfThreeVotersMeetEveryMarkHoweverTheMembersHaveChanged(
      int level, int founders, int fewer) {
    int changes = Integer.getInteger("recovery.changes", 4) - fewer;
    var result = MemberChangeModel.explore(level, founders, changes, MemberChangeModel.Flaw.NONE);

    System.out.printf("level %d, %d founders, %d changes: %s%n", level, founders, changes, result);
    assertThat(result.loss()).isNull();
    assertThat(result.joinsAfterAChange()).isPositive();
    if (level >= FormatLevel.FOURTH) {
      assertThat(result.stall()).isNull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "with one of four nodes drained, an answer is not marked on three",
      withExceptions = AssertionError.class)
  void votersKeepAnAnsweredCommitThoughADrainedVotersSuccessorIsEmptied() {
    List<Command> run =
        List.of(
            new Command.SetDraining(1, "n0", true),
            new Command.EndNotice(2),
            new Command.ChangeVoters(0, "n3", "n0"),
            new Command.StepVoters(1));
    var result = MemberChangeModel.afterAnEmptiedVoter(FormatLevel.FOURTH, 4, run);

    System.out.println(result);
    assertThat(result.loss()).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void theCheckOfChangedMembersFailsWithoutAnyOneRule(MemberChangeModel.Flaw flaw) {
    var result = MemberChangeModel.explore(FormatLevel.FOURTH, 4, 2, flaw);

    System.out.printf("%s: %s%n", flaw, result);
    assertThat(result.loss()).isNotNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"MAKE_NO_PROMISE", "ARE_NOT_READ"})
  void theCheckOfOldDisksFailsWithoutAnyOnePartOfTheMarks(Marks marks) {
    assertThat(RecoveryModel.withOldDisks(3, 4, 3, marks).explore().violation())
        .isEqualTo("an acknowledged commit was lost");
  }

  @ParameterizedTest
  @CsvSource({"3", "4", "5", "6"})
  void noPollDuringAChangeOfVotersMissesACommitOnceMostHaveStoredTheSet(int voters) {
    List<VoterSet> sets = VoterChangeModel.replacingAll(voters);
    boolean missedOtherwise = false;
    for (int step = 1; step <= 2; step++) {
      VoterSet set = sets.get(step);
      assertThat(new StepPolls(sets.get(step - 1), set, set::mostAreAmong).missACommit()).isFalse();
      missedOtherwise |= new StepPolls(sets.get(step - 1), set, _ -> true).missACommit();
    }
    assertThat(missedOtherwise).as("a step that begins at once").isTrue();
  }

  /// `-Drecovery.runs=50000` plays more.
  @ParameterizedTest
  @CsvSource({
    "3, ONE_FORGETS",
    "5, ONE_FORGETS",
    "3, MANY_FORGET",
    "5, MANY_FORGET",
    "3, MANY_FORGET_AND_NODES_VOUCH"
  })
  void noRunThatReplacesTheVotersLosesACommit(int voters, VoterChangeModel.Disks disks) {
    var result =
        VoterChangeModel.play(
            voters, disks, VoterChangeModel.Flaw.NONE, Integer.getInteger("recovery.runs", 300));
    System.out.printf("Replacing %d voters: %s%n", voters, result);
    assertThat(result.violation()).as("seed %d", result.seed()).isNull();
    assertThat(result.finished()).isPositive();
    if (disks == VoterChangeModel.Disks.MANY_FORGET_AND_NODES_VOUCH) {
      assertThat(result.joinsInAStep()).isPositive();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void theCheckOfReplacedVotersFailsWithoutAnyOneRule(VoterChangeModel.Flaw flaw) {
    var result = VoterChangeModel.play(3, VoterChangeModel.Disks.ONE_FORGETS, flaw, 10_000);

    assertThat(result.violation()).isNotNull();
  }

  @Test
  void noMixOfDisksLosesABatchThatTheNodeOutsideTheVotersRemembers() {
    DiskMix.all(5)
        .filter(mix -> mix.outsiders().contains(Disk.LATEST))
        .forEach(mix -> assertThat(mix.losesTheBatch()).as("%s", mix).isFalse());
  }

  @ParameterizedTest
  @CsvSource({"3", "5"})
  void noSingleDiskOverwritesTheOthersOrKeepsThemOutOnceItIsEmptied(int voters) {
    for (Disk odd : Disk.values()) {
      for (Disk outsider : List.of(Disk.LATEST, Disk.AWAY)) {
        var mix = DiskMix.of(voters, odd, outsider);
        assertThat(mix.losesTheBatch()).as("%s", mix).isFalse();
      }
    }
    assertThat(DiskMix.of(voters, Disk.EMPTY, Disk.LATEST).verdicts())
        .hasOnlyElementsOfType(Join.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"REBUILT_LATER", "REBUILT_ALIKE", "FOREIGN_LOG"})
  void aVoterFromBeforeARebuildStaysOutAndTheOthersGoOn(Disk odd) {
    for (int voters : new int[] {3, 5}) {
      List<RecoveryRules.Verdict> verdicts = DiskMix.of(voters, odd, Disk.LATEST).verdicts();
      assertThat(verdicts.getFirst()).isInstanceOf(RecoveryRules.Astray.class);
      assertThat(verdicts.subList(1, voters)).hasOnlyElementsOfType(Join.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ROLLED_BACK_LATER", "ROLLED_BACK_EARLIER", "FORKED_LATER"})
  void votersThatWentOnInTwoWaysHalt(Disk odd) {
    assertThat(DiskMix.of(5, odd, Disk.LATEST).verdicts())
        .hasOnlyElementsOfType(RecoveryRules.Split.class);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "REBUILT_LATER",
        "REBUILT_ALIKE",
        "FOREIGN_LOG",
        "ROLLED_BACK_LATER",
        "ROLLED_BACK_EARLIER",
        "FORKED_LATER"
      })
  void aVoterOfAnotherLineNeverJoinsThoseThatHaveKeptRunning(Disk odd) {
    VoterReport running = Disk.LATEST.running("n0");
    assertThat(decide(3, running, running, odd.report("n2", 0)))
        .isInstanceOf(RecoveryRules.Astray.class);
    assertThat(decide(5, running, running, running, odd.report("n3", 0), Disk.OLD.report("n4", 0)))
        .isEqualTo(new Join(new RecoveryBounds(running.term(), running.term(), running.last())));
  }

  @Test
  void noMixWithADiskThatIsEmptyOrACopyGoesOnWhileANodeIsAway() {
    DiskMix.all(5)
        // Voters with no log at all join, and then found nothing without an order.
        .filter(mix -> !mix.voters().stream().allMatch(Disk.EMPTY::equals))
        .filter(
            mix ->
                mix.has(Disk.AWAY)
                    && (mix.voters().contains(Disk.EMPTY) || mix.voters().contains(Disk.COPY)))
        .forEach(mix -> assertThat(mix.verdicts()).as("%s", mix).noneMatch(Join.class::isInstance));
    var mix = new DiskMix(List.of(Disk.OLD, Disk.OLD, Disk.OLD, Disk.EMPTY, Disk.AWAY), Disk.AWAY);
    assertThat(mix.verdicts()).containsOnly(new RecoveryRules.Await(List.of("n4", "n5")));
    var back =
        new DiskMix(List.of(Disk.OLD, Disk.OLD, Disk.OLD, Disk.EMPTY, Disk.LATEST), Disk.LATEST);
    assertThat(back.verdicts()).hasOnlyElementsOfType(Join.class);
  }

  @Test
  void votersWaitForTheOnlyOtherNodeUntilItAnswersIfOnlyWithAnEmptyDisk() {
    assertThat(DiskMix.of(5, Disk.LATEST, Disk.AWAY).verdicts())
        .containsOnly(new RecoveryRules.Await(List.of("n5")));
    assertThat(DiskMix.of(5, Disk.LATEST, Disk.EMPTY).verdicts()).hasOnlyElementsOfType(Join.class);
  }

  /// The voters get the very answers of the test above.
  @Test
  void votersOnImagesOfTheirMachinesLoseNoBatchThatTheOnlyOtherNodeHas() {
    assertThat(new DiskMix(Collections.nCopies(5, Disk.OLD), Disk.AWAY).losesTheBatch()).isFalse();
  }

  @Test
  void votersOnImagesOfTheirMachinesWaitForOneOfTwoOtherNodes() {
    assertThat(new DiskMix(Collections.nCopies(5, Disk.OLD), Disk.AWAY, Disk.AWAY).verdicts())
        .containsOnly(new RecoveryRules.Await(List.of("n5", "n6")));
  }

  /// The voters get the very answers of [#sevenNodesRestartWithoutAnyOne].
  @Test
  @ExpectedToFail(
      value = "every disk that answers is as it was before the batch, when it had to serve",
      withExceptions = AssertionError.class)
  void sixOldImagesLoseNoBatchThatTheSeventhNodeHasWhileItIsAway() {
    assertThat(new DiskMix(Collections.nCopies(5, Disk.OLD), Disk.OLD, Disk.AWAY).losesTheBatch())
        .isFalse();
  }

  @Test
  void noMixOfSevenNodesLosesABatchThatBothOtherNodesHaveEvenIfTheyAreAway() {
    for (Disk first : List.of(Disk.LATEST, Disk.AWAY)) {
      DiskMix.choices(5)
          .map(voters -> new DiskMix(voters, first, Disk.AWAY))
          .forEach(mix -> assertThat(mix.losesTheBatch()).as("%s", mix).isFalse());
    }
  }

  @Test
  void aVoterThatRestartsOnItsOwnDiskGoesOnWhileOneOfThreeIsDown() {
    var fourth = List.of(TwoOfThree.State.RUNNING);
    assertThat(new TwoOfThree(true, false, fourth, 0b1110).joins()).isTrue();
  }

  /// The commit was never acknowledged, but voter 0 has seen it, and halts the catalog on its
  /// return.
  @Test
  @ExpectedToFail(
      value = "the two get the very answers of a restart on a whole disk",
      withExceptions = AssertionError.class)
  void twoOfThreeVotersKeepACommitThatOnlyTheThirdStillHas() {
    var fourth = List.of(TwoOfThree.State.RUNNING);
    assertThat(new TwoOfThree(false, true, fourth, 0b0011).losesTheBatch()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value =
          "the restarted voter may be on an old image, and only two nodes may know of an answer",
      withExceptions = AssertionError.class)
  void aVoterThatRestartsOnItsOwnDiskGoesOnWhileOneOfThreeNodesInAllIsDown() {
    assertThat(decide(3, BACK, RUNNING)).isNotInstanceOf(Wait.class);
  }

  @Test
  @ExpectedToFail(
      value = "the voters' disks may all be old, and the dead nodes may have the only marks",
      withExceptions = AssertionError.class)
  void votersThatRestartOnTheirOwnDisksGoOnWhileThreeLogNodesAreDead() {
    var mix = DiskMix.of(3, Disk.LATEST, Disk.AWAY, Disk.AWAY, Disk.AWAY, Disk.LATEST, Disk.LATEST);
    assertThat(mix.verdicts()).hasOnlyElementsOfType(Join.class);
  }

  @Test
  @ExpectedToFail(
      value = "the voters' disks may all be images, and the dead node may have the only later mark",
      withExceptions = AssertionError.class)
  void votersThatRestartOnTheirOwnDisksGoOnWhileTheOnlyOtherNodeIsDead() {
    assertThat(DiskMix.of(5, Disk.LATEST, Disk.AWAY).verdicts()).hasOnlyElementsOfType(Join.class);
  }

  @Test
  @ExpectedToFail(
      value = "a lost disk is a sign that others are old, so every node is awaited",
      withExceptions = MultipleFailuresError.class)
  void votersGoOnAfterAPowerCutThatTookOneOfTheirDisksAndOneOtherNode() {
    Disk[] others = {Disk.AWAY, Disk.LATEST, Disk.LATEST, Disk.LATEST};
    assertThat(DiskMix.of(5, Disk.LATEST, others).verdicts()).hasOnlyElementsOfType(Join.class);

    var verdicts = DiskMix.of(5, Disk.EMPTY, others).verdicts();
    assertSoftly(promise -> promise.assertThat(verdicts).hasOnlyElementsOfType(Join.class));
  }

  @Test
  void votersThatHaveAcceptedALossDoNotAwaitTheGoneNodeAgain() {
    List<Disk> voters = Collections.nCopies(5, Disk.FORKED_LATER);
    assertThat(new DiskMix(voters, List.of(Disk.AWAY), Set.of("n5")).verdicts())
        .hasOnlyElementsOfType(Join.class);
    assertThat(new DiskMix(voters, List.of(Disk.AWAY, Disk.AWAY), Set.of("n5")).verdicts())
        .containsOnly(new RecoveryRules.Await(List.of("n6")));
  }

  @Test
  void sevenNodesRestartWithoutAnyOne() {
    for (DiskMix mix :
        List.of(
            DiskMix.of(5, Disk.AWAY, Disk.LATEST, Disk.LATEST),
            DiskMix.of(5, Disk.LATEST, Disk.AWAY, Disk.LATEST))) {
      assertThat(mix.verdicts()).hasOnlyElementsOfType(Join.class);
    }
  }

  @Test
  void aHistoryIsFoundedOnlyOnAnOrderAndOnlyIfEveryDiskIsEmpty() {
    DiskMix.all(5)
        .forEach(
            mix -> {
              boolean blank =
                  Stream.of(Disk.values()).filter(mix::has).allMatch(Disk.EMPTY::equals);
              assertThat(mix.founding(/* ordered= */ true) instanceof FoundingRule.Found)
                  .as("%s", mix)
                  .isEqualTo(blank);
              assertThat(mix.founding(/* ordered= */ false))
                  .isNotInstanceOf(FoundingRule.Found.class);
            });
  }

  @Test
  void anOrderDoesWithoutATenthOfTheNodesButNotAgainstOneThatIsDrained() {
    List<String> members = IntStream.range(0, 10).mapToObj(node -> "n" + node).toList();
    var histories = new HashMap<String, String>();
    members.subList(0, 8).forEach(node -> histories.put(node, ""));
    assertThat(FoundingRule.decide(true, members, members.subList(0, 3), histories))
        .isEqualTo(new FoundingRule.Silent(List.of("n8", "n9")));
    histories.put("n8", "");
    assertThat(FoundingRule.decide(true, members, members.subList(0, 3), histories))
        .isEqualTo(new FoundingRule.Found());
    histories.put("drained", "earlier");
    assertThat(FoundingRule.decide(true, members, members.subList(0, 3), histories))
        .isEqualTo(new FoundingRule.Remembered("drained"));
  }

  @Test
  void anOrderDoesWithoutNoVoter() {
    List<String> members = IntStream.range(0, 10).mapToObj(node -> "n" + node).toList();
    var histories = new HashMap<String, String>();
    members.subList(1, 10).forEach(node -> histories.put(node, ""));
    assertThat(FoundingRule.decide(true, members, members.subList(0, 3), histories))
        .isEqualTo(new FoundingRule.Silent(List.of("n0")));
  }

  /// Voters, terms and restarts. `-Drecovery.sizes=3,3,3/5,3,1` explores more.
  static Stream<Object[]> sizes() {
    return triples(System.getProperty("recovery.sizes", "3,3,2/5,2,1"));
  }

  /// Voters, terms and old disks. `-Drecovery.old=5,4,2` explores more.
  static Stream<Object[]> oldDisks() {
    return triples(System.getProperty("recovery.old", "3,4,3"));
  }

  private static Stream<Object[]> triples(String list) {
    return Stream.of(list.split("/", -1)).map(size -> size.split(",", -1));
  }

  private static RecoveryRules.Verdict afterMarks(boolean acceptLoss, Summary summary) {
    List<VoterReport> raised = Collections.nCopies(3, Reports.of(WHOLE, 9, LAST));
    return new RecoveryRules(3, acceptLoss).afterMarks(new TermFloor(9), summary, raised);
  }

  private static RecoveryRules.Verdict decide(int voters, VoterReport... reports) {
    return new RecoveryRules(voters, false).decide(List.of(reports), false);
  }

  private static String violation(int voters, Rule rule) {
    return new RecoveryModel(voters, 3, 1, rule).explore().violation();
  }

  private static Rule weakened(UnaryOperator<RecoveryBounds> change) {
    return (rules, reports) ->
        switch (rules.decide(reports, false)) {
          case Join(RecoveryBounds bounds) -> new Join(change.apply(bounds));
          case RecoveryRules.Verdict verdict -> verdict;
        };
  }
}
