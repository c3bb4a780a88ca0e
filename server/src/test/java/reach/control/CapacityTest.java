package reach.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import reach.cluster.GroupSet;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Bulletin;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.GroupSets;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.manifest.Progress;
import reach.manifest.Regrouping;
import reach.manifest.Restore;
import reach.manifest.Slot;
import reach.manifest.View;
import reach.manifest.machine.ManifestMachine;
import reach.shard.HeldHouseholds;
import reach.shard.ShardReport;
import reach.sketch.Sharding;

/// At first, group 0 is on n0, n1 and n2, and group 1 on n1, n2 and n3.
class CapacityTest {
  static final HeldHouseholds ROOMY = new HeldHouseholds(1 << 30, Map.of());

  private static final long BOOT = 5;
  private static final long APPLIED = 9;
  private static final long LIMIT = 1_600;
  private static final int FIRST_NEW_GROUP = 100_000;
  private static final List<String> FIRST = List.of("n0", "n1", "n2");

  private List<Placement> placements =
      List.of(Placement.settled(FIRST), Placement.settled(List.of("n1", "n2", "n3")));
  private final Capacity capacity = new Capacity();
  private Map<String, Long> flushable = Map.of();
  private final Map<String, Heartbeat.Report> answers = new HashMap<>();

  /// What the catalog has from each node's last boot.
  private final Map<String, Long> limits = new HashMap<>();

  private List<String> draining = List.of();
  private final List<Block> unapplied = new ArrayList<>();
  private @Nullable Restore restore;

  /// Those of a second set, which is being built unless it has been switched to.
  private List<Placement> newGroups = List.of();

  private boolean switched;

  /// What each group that has a replica tells of the rest of its tables.
  private final Map<Integer, Long> others = new HashMap<>();

  @Test
  void aWarningComesBeforeTheRefusalWhichALargerHeapEnds() {
    allAnswer(LIMIT, 500);
    assertThat(verdict()).isEqualTo(new Capacity.Verdict(null, false, false, List.of()));

    allAnswer(LIMIT, 600);
    assertThat(verdict().full()).isNull();
    assertThat(verdict().warnings()).singleElement().asString().contains("75%", "on n1, n2.");

    allAnswer(LIMIT, 800);
    assertThat(verdict().full()).contains("of n1 have seen 1600 households");
    assertThat(verdict().mustWait()).as("removals go on").isFalse();

    allAnswer(2 * LIMIT, 800);
    assertThat(verdict()).isEqualTo(new Capacity.Verdict(null, false, false, List.of()));
  }

  @Test
  void aNodeThatIsBehindOrSilentIsJudgedByItsPeers() {
    allAnswer(10 * LIMIT, 100);
    answer("n1", LIMIT, 100);
    assertThat(verdict().full()).isNull();

    allAnswer(10 * LIMIT, 800);
    answers.remove("n1");
    assertThat(verdict().full()).contains("n1");
    answer("n1", LIMIT, 100);
    assertThat(verdict().full()).contains("n1");
  }

  @Test
  void writersWaitWhileUnappliedBlocksCouldOverfillANode() {
    allAnswer(LIMIT, 700);
    commit(300);
    assertThat(verdict().mustWait()).isFalse();
    commit(20);
    assertThat(verdict().mustWait()).isTrue();

    unapplied.clear();
    assertThat(verdict().mustWait()).isFalse();
  }

  @Test
  void aGroupIsNotMovedToANodeWhoseHeapCannotHoldIt() {
    allAnswer(2 * LIMIT, 1_000);
    answers.remove("n0");
    answer("n3", LIMIT, 1_000);
    assertThat(verdict().full()).isNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .isEmpty();

    answer("n3", 2 * LIMIT, 1_000);
    assertThat(verdict().full()).isNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .hasSize(1);
  }

  @Test
  void segmentsSizesTakeTheHouseholdsRoomOnlyPastTheirAllowance() {
    others.putAll(Map.of(0, LIMIT / 10, 1, LIMIT / 10));
    allAnswer(LIMIT, 799);
    assertThat(verdict().full()).isNull();

    others.put(1, LIMIT / 4);
    allAnswer(LIMIT, 799);
    assertThat(verdict().full()).contains("room for 1394 beside their segments' sizes");

    allAnswer(2 * LIMIT, 799);
    assertThat(verdict().full()).isNull();
  }

  @Test
  void aGroupIsNotMovedToANodeWhoseHeapCannotHoldItsSizes() {
    others.putAll(Map.of(0, LIMIT, 1, LIMIT / 2));
    allAnswer(2 * LIMIT, 10);
    answers.remove("n0");
    answer("n3", LIMIT, 10);
    assertThat(verdict().full()).isNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .isEmpty();

    answer("n3", 2 * LIMIT, 10);
    assertThat(verdict().full()).isNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .hasSize(1);
  }

  @Test
  void aRegroupingIsGivenUpOnceItsFirstReplicaShowsThatTheSizesOfAllCannotFit() {
    newGroups = Stream.of("n0", "n1", "n2", "n3").map(List::of).map(Placement::settled).toList();
    others.put(FIRST_NEW_GROUP, LIMIT / 4);
    allAnswer(LIMIT, 10);
    verdict();
    assertThat(Regrouper.giveUp(observation(), capacity)).isEmpty();

    others.put(FIRST_NEW_GROUP, LIMIT / 2);
    allAnswer(LIMIT, 10);
    assertThat(verdict().full()).isNull();
    assertThat(Regrouper.giveUp(observation(), capacity).orElseThrow().toString()).contains("heap");
  }

  @Test
  void aFullNodeStaysFullUntilItsGroupHasLeft() {
    var moving = new Placement(FIRST, "n3", "n1");
    placements = List.of(moving, Placement.settled(FIRST));
    allAnswer(10 * LIMIT, 800);
    answer("n1", LIMIT, 800);
    assertThat(verdict().full()).contains("of n1 have seen 1600 households");

    placements = List.of(Placement.settled(moving.future()), Placement.settled(FIRST));
    assertThat(verdict().full()).isNull();
  }

  @Test
  void rebalancingDoesNotFillASmallerNode() {
    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    allAnswer(10 * LIMIT, 1_000);
    assertThat(movesToANewNode(900)).isZero();
    assertThat(movesToANewNode(1_100)).isZero();
    assertThat(movesToANewNode(LIMIT)).isOne();
  }

  @Test
  void aFullNodeGivesAGroupToAnyNodeThatItDoesNotFill() {
    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    allAnswer(LIMIT, 850);
    assertThat(movesToANewNode(850)).isZero();
    assertThat(movesToANewNode(900)).isOne();
  }

  @Test
  void householdsAreBoundedWhileAllReplicasAreDown() {
    allAnswer(LIMIT, 700);
    assertThat(verdict().full()).isNull();

    answers.clear();
    commit(100 * (int) LIMIT);
    assertThat(verdict()).matches(verdict -> verdict.mustWait() || verdict.full() != null);
  }

  @Test
  void anOutageRefusesOnlyAddsAndOnlyOnceTheLogCouldOverfillANode() {
    allAnswer(LIMIT, 700);
    verdict();
    FIRST.forEach(answers::remove);
    commit(500);
    assertThat(verdict().full()).isNull();

    answers.clear();
    commit(200);
    assertThat(verdict().full()).contains("no replica");
    assertThat(verdict().mustWait()).as("removals go on").isFalse();

    allAnswer(LIMIT, 700);
    assertThat(verdict().full()).isNull();
  }

  @Test
  void aNewLeaderJudgesAGroupThatIsDownByTheOthers() {
    answer("n3", 10 * LIMIT, 100);
    commit(2 * (int) LIMIT);
    assertThat(verdict().full()).isNull();
    commit(20 * (int) LIMIT);
    assertThat(verdict().full()).contains("no replica");
  }

  @Test
  void householdsAreBoundedUnderALeaderThatHasHeardNoShardNode() {
    commit(100_000_000);
    assertThat(verdict()).matches(verdict -> verdict.mustWait() || verdict.full() != null);
  }

  @Test
  void leadersHandOnWhatWasLastHeardUntilAShardNodeAnswers() {
    allAnswer(LIMIT, 700);
    var first = new Capacity();
    first.update(observation());
    answers.clear();
    var second = new Capacity();
    second.takeOver(first.room());
    second.update(observation());
    capacity.takeOver(second.room());

    commit(300);
    assertThat(verdict().full()).isNull();
    commit(20);
    assertThat(verdict().full()).contains("no replica");
    assertThat(verdict().mustWait()).as("removals go on").isFalse();

    allAnswer(2 * LIMIT, 500);
    assertThat(verdict().full()).isNull();
    assertThat(capacity.room()).isEqualTo(new Bulletin.Room(500, 0, 2 * LIMIT));
  }

  @Test
  void aNodeThatIsDownIsHeldToTheCatalogsLimitUntilItStartsWithAnother() {
    allAnswer(10 * LIMIT, 100);
    answer("n3", LIMIT, 100);
    var first = new Capacity();
    first.update(observation());
    answers.remove("n3");
    var second = new Capacity();
    second.takeOver(first.room());
    second.update(observation());
    capacity.takeOver(second.room());

    allAnswer(10 * LIMIT, LIMIT);
    answers.remove("n3");
    assertThat(verdict().full()).contains("of n3 have seen 1600 households");
    answer("n3", 2 * LIMIT, LIMIT);
    assertThat(verdict().full()).isNull();
  }

  @Test
  void aLargeNodeThatIsDownIsNotTakenForTheSmallest() {
    allAnswer(10 * LIMIT, 1_000);
    answer("n3", LIMIT, 1_000);
    var first = new Capacity();
    first.update(observation());
    capacity.takeOver(first.room());
    answers.remove("n1");
    assertThat(verdict().full()).isNull();
  }

  @Test
  void aLeaderThatTookNothingOverGoesByTheCatalogsLimit() {
    allAnswer(10 * LIMIT, 100);
    answer("n3", LIMIT, 100);
    new Capacity().update(observation());

    allAnswer(10 * LIMIT, LIMIT);
    answers.remove("n3");
    assertThat(verdict().full()).isNotNull();
  }

  /// n0 was down while the catalog did not know its limit, and has since applied what it could.
  @Test
  void theGroupOfANodeThatHasStoppedApplyingMovesToOneWithRoom() {
    allAnswer(100_000_000, 9_000_000);
    answer("n0", 8_000_000, 9_000_000);
    answer("n3", 19_000_000, 9_000_000);
    verdict();
    assertThat(GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, capacity))
        .as("merely full, as n3 would nearly be")
        .isEmpty();

    answer("n0", 5_000_000, 9_000_000);
    verdict();
    assertThat(GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, capacity))
        .extracting(Command.Move::placement)
        .containsExactly(new Placement(FIRST, "n3", "n0"));
  }

  @Test
  void theGroupOfANodeThatHasStoppedApplyingDoesNotMoveToAnotherAsSmall() {
    placements = List.of(Placement.settled(FIRST));
    allAnswer(100_000_000, 9_000_000);
    List.of("n0", "n3").forEach(node -> answer(node, 5_000_000, 9_000_000));
    verdict();
    assertThat(GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, capacity))
        .isEmpty();
  }

  @Test
  void aLeaderThatHasJustRestartedHandsOnNoLossOfLimits() {
    allAnswer(10 * LIMIT, LIMIT);
    limits.put("n3", LIMIT);
    answers.remove("n3");
    capacity.takeOver(new Capacity().room());
    assertThat(verdict().full()).contains("of n3 have seen 1600 households");
  }

  @Test
  void aDrainedNodeIsNoMeasureOfOneThatIsUnknown() {
    placements = List.of(Placement.settled(FIRST));
    limits.putAll(Map.of("n1", 10 * LIMIT, "n2", 10 * LIMIT, "n3", LIMIT));
    commit(2 * (int) LIMIT);
    assertThat(verdict().full()).contains("no replica of a shard group of n0");

    draining = List.of("n3");
    assertThat(verdict().full()).isNull();
  }

  @Test
  void aRestoreIsNotChargedForWhatItEmpties() {
    allAnswer(LIMIT, 2_000_000);
    assertThat(verdict().overfull()).isTrue();

    answers.remove("n1");
    restore = new Restore("another", APPLIED + 1, List.of(), 0);
    assertThat(verdict().overfull()).isFalse();
    assertThat(capacity.room().origin()).isEqualTo(APPLIED + 1);
  }

  @Test
  void aRestoreIsChargedForWhatItBrings() {
    restore = new Restore("large", APPLIED, List.of(), 0);
    allAnswer(LIMIT, 2_000_000);
    assertThat(verdict().overfull()).isTrue();
  }

  @Test
  void aFormerLeaderDoesNotGoByItsOldCounts() {
    allAnswer(LIMIT, 100);
    verdict();
    answers.clear();
    capacity.takeOver(new Bulletin.Room(700, 0, LIMIT));
    commit(320);
    assertThat(verdict().full()).contains("no replica");
  }

  @Test
  void forgottenHouseholdsEndTheRefusalOnceEveryKeeperHasForgottenThem() {
    allAnswer(LIMIT, 800);
    assertThat(verdict().full()).isNotNull();
    allAnswer(LIMIT, 100);
    answer("n1", LIMIT, 800);
    assertThat(verdict().full()).isNotNull();
    allAnswer(LIMIT, 100);
    assertThat(verdict().full()).isNull();
  }

  @Test
  void aSilentNodeIsOwedAllThatItsPeersGainWhateverTheyForget() {
    allAnswer(LIMIT, 500);
    verdict();
    for (long count : new long[] {0, 200, 0, 99}) {
      allAnswer(LIMIT, count);
      answers.remove("n1");
      assertThat(verdict().full()).isNull();
    }
    allAnswer(LIMIT, 100);
    answers.remove("n1");
    assertThat(verdict().full()).contains("of n1 have seen 1600 households");
  }

  @Test
  void aGroupThatMustMoveFillsNoNode() {
    allAnswer(2 * LIMIT, 820);
    answers.remove("n0");
    answer("n3", LIMIT, 820);
    assertThat(verdict().full()).isNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .isEmpty();

    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    answer("n3", 500, 0);
    assertThat(verdict().full()).isNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .isEmpty();
  }

  @Test
  void aFullClusterStillReplacesALostNode() {
    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    allAnswer(LIMIT, 820);
    answers.remove("n0");
    assertThat(verdict().full()).isNotNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .hasSize(2);
  }

  @Test
  void theRoomOfForgottenHouseholdsCannotTakeAnotherGroup() {
    allAnswer(LIMIT, 1_000);
    verdict();
    allAnswer(LIMIT, 10);
    verdict();
    answers.remove("n0");
    assertThat(verdict().full()).isNull();
    assertThat(GroupMoves.plan(observation(), Set.of("n0"), LagDetector.Verdict.NONE, capacity))
        .isEmpty();
  }

  @Test
  void erasuresAndRestoresHaveAFifthMoreRoom() {
    allAnswer(LIMIT, 500_960);
    assertThat(verdict().overfull()).isFalse();
    allAnswer(LIMIT, 500_961);
    assertThat(verdict().overfull()).isTrue();
  }

  @Test
  void theRoomOnDiskIsWhatMostHoldersHaveForEachReplica() {
    allAnswer(LIMIT, 0);
    capacity.update(observation());
    assertThat(capacity.room().replicaBytes()).isNull();
    flushable = Map.of("n0", 0L, "n1", 6_000L, "n2", 9_000L);
    allAnswer(LIMIT, 0);
    capacity.update(observation());
    assertThat(capacity.room().replicaBytes()).isEqualTo(6_000 / placements.size());
  }

  @Test
  void aRegroupingGivesUpIfItAloneStopsTheAdds() {
    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    newGroups = List.of(Placement.settled(List.of("n0")));
    allAnswer(LIMIT, 399);
    assertThat(verdict().full()).isNull();
    assertThat(Regrouper.giveUp(observation(), capacity)).isEmpty();

    allAnswer(LIMIT, 400);
    assertThat(verdict().full()).contains("n0");
    assertThat(Regrouper.giveUp(observation(), capacity))
        .contains(new Command.CancelRegrouping(1, "a shard node's heap had no room for both sets"));

    allAnswer(LIMIT, 800);
    verdict();
    assertThat(Regrouper.giveUp(observation(), capacity)).as("it is the remedy").isEmpty();
  }

  @Test
  void newGroupsPassOverNodesThatTheyWouldNearlyFill() {
    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    newGroups = List.of(Placement.NOWHERE, Placement.NOWHERE);
    allAnswer(LIMIT, 500);
    verdict();
    assertThat(GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, capacity))
        .extracting(move -> move.placement().holders())
        .containsExactly(List.of("n3"), List.of("n3"));
  }

  @Test
  void aRefusalNamesTheGroupsThatOnlyPinsKeep() {
    allAnswer(LIMIT, 800);
    assertThat(verdict().full()).doesNotContain("pin period");
    newGroups = List.of(Placement.settled(FIRST));
    switched = true;
    assertThat(verdict().full()).contains("pin period");
  }

  @Test
  void aRegroupingBeginsOnlyIfBothSetsHaveRoomToGrow() {
    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    newGroups = List.of(Placement.NOWHERE, Placement.NOWHERE);
    GroupSet target = observation().layout().sets().all().getLast();
    allAnswer(LIMIT, 250);
    verdict();
    assertThat(RegroupingRoom.suffices(target, observation(), capacity)).isTrue();

    allAnswer(LIMIT, 350);
    verdict();
    assertThat(RegroupingRoom.suffices(target, observation(), capacity)).isFalse();
  }

  @Test
  void aNodeThatBothSetsAreFillingGivesANewGroupAwayForGood() {
    var other = Placement.settled(List.of("n0", "n1", "n3"));
    placements = List.of(Placement.settled(FIRST));
    newGroups = List.of(Placement.settled(FIRST), other);
    switched = true;
    assertThat(movesWith(350)).isEmpty();

    var moving = new Placement(FIRST, "n3", "n0");
    assertThat(movesWith(450)).containsExactly(new Command.Move(FIRST_NEW_GROUP, moving));
    newGroups = List.of(moving, other);
    assertThat(movesWith(450)).as("while it is copied").isEmpty();
    newGroups = List.of(Placement.settled(moving.future()), other);
    assertThat(movesWith(450)).as("afterwards").isEmpty();
  }

  @Test
  void aNodeThatOnlyOldGroupsFillGivesOneAway() {
    placements = List.of(Placement.settled(FIRST), Placement.settled(FIRST));
    newGroups = List.of(Placement.settled(List.of("n1", "n2", "n3")));
    switched = true;
    allAnswer(10 * LIMIT, 800);
    answer("n0", LIMIT, 800);
    assertThat(verdict().full()).contains("of n0");
    assertThat(GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, capacity))
        .containsExactly(new Command.Move(1, new Placement(FIRST, "n3", "n0")));
  }

  private List<Command.Move> movesWith(long eachGroup) {
    allAnswer(LIMIT, eachGroup);
    verdict();
    return GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, capacity);
  }

  private Layout layout() {
    Layout layout =
        Layout.first(Configs.of(4, 4, placements.size()))
            .with(new View(1, List.of(), draining, placements, List.of(), restore, List.of()));
    if (newGroups.isEmpty()) {
      return layout;
    }
    GroupSet old = layout.sets().serving();
    var next = new GroupSet(1, new Sharding(old.sharding().shards(), newGroups.size()), 1, APPLIED);
    var sets =
        switched
            ? new GroupSets(List.of(old, next), null, 1, null)
            : new GroupSets(
                List.of(old), new Regrouping(next, new Slot(APPLIED, 0), APPLIED), 1, null);
    var all = new ArrayList<>(placements);
    all.addAll(newGroups);
    return layout.with(layout.view().withSets(sets, all));
  }

  private int movesToANewNode(long limit) {
    answer("n3", limit, 0);
    capacity.update(observation());
    return GroupMoves.plan(observation(), Set.of(), LagDetector.Verdict.NONE, capacity).size();
  }

  private void commit(int households) {
    unapplied.add(new Block(new BlockId(0, unapplied.size()), 0, 12 * households, List.of()));
  }

  private void allAnswer(long limit, long eachGroup) {
    List.of("n0", "n1", "n2", "n3").forEach(node -> answer(node, limit, eachGroup));
  }

  private void answer(String node, long limit, long eachGroup) {
    Map<Integer, Long> held = new HashMap<>();
    List<ShardReport.Claim> claims = new ArrayList<>();
    Layout layout = layout();
    Map<Integer, Long> sizes = new HashMap<>();
    for (int group : layout.groups().toArray()) {
      boolean exists = !layout.sets().isBeingBuilt(group) || others.containsKey(group);
      if (exists && layout.placement(group).holders().contains(node)) {
        sizes.put(group, others.getOrDefault(group, 0L));
        held.put(group, eachGroup);
        claims.add(new ShardReport.Claim(group, APPLIED, APPLIED, true, 0));
      }
    }
    var shard =
        new ShardReport(
            claims,
            List.of(),
            List.of(),
            false,
            1L << 40,
            null,
            false,
            new HeldHouseholds(limit, held, held, sizes),
            List.of(),
            List.of(),
            flushable.get(node));
    answers.put(
        node, new Heartbeat.Report(BOOT, 1, true, null, shard, Purging.Findings.UNKNOWN, "1"));
  }

  private Capacity.Verdict verdict() {
    return capacity.update(observation());
  }

  private Observation observation() {
    answers.forEach(
        (node, report) -> limits.put(node, requireNonNull(report.shard()).households().limit()));
    long newest = APPLIED + unapplied.size();
    var state =
        new ManifestMachine.State(
            new Progress(newest, 0, APPLIED, 0, BOOT),
            layout(),
            Map.of("n0", BOOT, "n1", BOOT, "n2", BOOT, "n3", BOOT),
            new BlockPage(APPLIED, newest, List.copyOf(unapplied)),
            Map.copyOf(limits));
    return new Observation(state, answers, APPLIED);
  }
}
