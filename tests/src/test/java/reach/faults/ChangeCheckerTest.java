package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.faults.Change.Operation;
import reach.faults.Change.Row;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;
import reach.faults.Event.Purpose;
import reach.faults.Question.Selection;

/// Writes short histories of changes by hand, and plants one lie in each for the checker to find.
class ChangeCheckerTest {
  private static final Dataset GROWING = new Dataset("test/", 1, 18_000, false);
  private static final Dataset DATA = GROWING.changing();
  private static final Selection NONE = new Selection(List.of(), List.of());
  private static final String PLACE = DATA.segment(0);

  /// Owner 0 holds this batch's marker, and the first place.
  private static final int BATCH = 30;

  private static final String MARKER = DATA.marker(BATCH);

  private final List<Event> events = new ArrayList<>();
  private long time;
  private Change base;

  @BeforeEach
  void addAndRemove() {
    events.add(new Event.Start(1, "", GROWING));
    events.add(new Event.End(0));
    base = commit(1, Operation.ADD, 0, NONE);
    commit(2, Operation.ADD, BATCH, NONE);
    commit(3, Operation.REMOVE, BATCH, NONE);
  }

  @Test
  void acceptsMarkedReplayOfAnOldSnapshot() {
    attempt(2, Purpose.COMMIT, true, 200, 2);
    attempt(2, Purpose.REUSED_KEY, false, 422, 0);
    count(Question.exactCount(List.of(MARKER)).pinned(2), 2, Dataset.MARKED);
    unknown(Question.exactCount(List.of(MARKER)), MARKER);
    assertThat(broken()).isEmpty();
  }

  @Test
  void noticesReplayWithoutMark() {
    attempt(2, Purpose.COMMIT, false, 200, 2);
    assertThat(broken()).containsOnly(Promise.IDEMPOTENCY, Promise.SNAPSHOTS);
  }

  @Test
  void noticesKeyThatTookEffectTwice() {
    attempt(2, Purpose.COMMIT, true, 200, 4);
    assertThat(broken()).containsOnly(Promise.IDEMPOTENCY);
  }

  @Test
  void noticesMarkThatHidesAStaleSnapshot() {
    events.add(new Event.Intent(new Change(4, Operation.ADD, 0, 1, NONE)));
    attempt(4, Purpose.COMMIT, true, 200, 2);
    assertThat(broken()).containsOnly(Promise.SNAPSHOTS);
  }

  @Test
  void noticesReusedKeyThatWasAccepted() {
    attempt(2, Purpose.REUSED_KEY, true, 200, 2);
    assertThat(broken()).containsOnly(Promise.IDEMPOTENCY);
  }

  @Test
  void noticesRemovalWithoutKeyThatWasAccepted() {
    attempt(3, Purpose.NO_KEY, false, 200, 4);
    assertThat(broken()).containsOnly(Promise.INTERFACE);
  }

  @Test
  void noticesBatchThatAClosedLoadAccepted() {
    attempt(3, Purpose.CLOSED_LOAD, false, 200, 4);
    assertThat(broken()).containsOnly(Promise.INTERFACE);
  }

  @Test
  void noticesChangeThatWasNeverAcknowledged() {
    events.add(new Event.Intent(new Change(4, Operation.ADD, 0, 1, NONE)));
    attempt(4, Purpose.COMMIT, false, Reply.SILENCE, 0);
    assertThat(broken()).containsOnly(Promise.PROGRESS);
  }

  @Test
  void noticesRemovedPairsThatCameBack() {
    count(Question.exactCount(List.of(MARKER)), 3, Dataset.MARKED);
    assertThat(broken()).contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesEmptySegmentThatIsKnown() {
    count(Question.exactCount(List.of(MARKER)), 3, 0);
    assertThat(broken()).containsOnly(Promise.COMPLETENESS);
  }

  @Test
  void noticesPinThatLostItsPairsToALaterRemoval() {
    unknown(Question.exactCount(List.of(MARKER)).pinned(2), MARKER);
    assertThat(broken()).containsOnly(Promise.DURABILITY);
  }

  @Test
  void noticesPairsThatStayRemovedAfterANewAdd() {
    commit(4, Operation.ADD, BATCH, NONE);
    unknown(Question.exactCount(List.of(MARKER)), MARKER);
    assertThat(broken()).containsOnly(Promise.DURABILITY);
  }

  @Test
  void noticesRowThatOvertookAnother() {
    Row last = commit(4, Operation.MIX, BATCH, NONE).rows(DATA).getLast();
    Question count = Question.exactCount(List.of(last.segment()));
    if (last.removal()) {
      count(count, 4, 1);
    } else {
      unknown(count, last.segment());
    }
    assertThat(broken()).containsAnyOf(Promise.COMPLETENESS, Promise.DURABILITY);
  }

  @Test
  void noticesReplacementThatKeptOldPairs() {
    Change load = commit(4, Operation.REPLACE, 0, new Selection(List.of(), List.of(PLACE)));
    Set<Integer> households = householdsOf(load);
    count(Question.exactCount(List.of(PLACE)), 4, households.size());
    assertThat(broken()).isEmpty();
    households.addAll(householdsOf(base));
    count(Question.count(List.of(PLACE), null), 4, households.size());
    assertThat(broken()).contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesLoadThatShowsWithoutItsCommit() {
    Change load = new Change(4, Operation.REPLACE, 0, 0, new Selection(List.of(), List.of(MARKER)));
    events.add(new Event.Intent(load));
    attempt(4, Purpose.STAGE, false, 200, 4);
    count(Question.exactCount(List.of(MARKER)), 4, load.rows(DATA).size());
    assertThat(broken()).contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesSegmentThatADeletionMissed() {
    commit(4, Operation.DELETE, 0, new Selection(List.of(DATA.prefix() + "place/"), List.of()));
    unknown(Question.exactCount(List.of(PLACE)), PLACE);
    assertThat(broken()).isEmpty();
    count(Question.exactCount(List.of(PLACE)), 4, 1);
    assertThat(broken()).contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesErasedHouseholdThatALaterBatchRestored() {
    Change erasure = commit(4, Operation.ERASE, 0, NONE);
    Set<Integer> households = new HashSet<>();
    for (int batch = 0; batch < Dataset.BASE_BATCHES; batch++) {
      households.addAll(householdsOf(commit(5 + batch, Operation.ADD, batch, NONE)));
    }
    int sent = households.size();
    erasure.erased(DATA).forEach(households::remove);
    count(Question.exactCount(List.of(PLACE)), 40, households.size());
    assertThat(broken()).isEmpty();
    count(Question.exactCount(List.of(PLACE)), 41, sent);
    assertThat(broken()).contains(Promise.COMPLETENESS);
  }

  /// Both are within 2%, so only the comparison can tell.
  @Test
  void noticesWarmEstimateThatDiffersFromThePinnedOne() {
    int truth = householdsOf(base).size();
    Question question = Question.count(List.of(PLACE), null).pinned(1);
    read(question, new Reply(200, false, body(1, truth, false)));
    assertThat(broken()).isEmpty();
    read(question, new Reply(200, false, body(1, truth + 1, false)));
    assertThat(broken()).containsOnly(Promise.DETERMINISM);
  }

  @Test
  void noticesAnswerOlderThanAChange() {
    count(Question.exactCount(List.of(MARKER)), 2, Dataset.MARKED);
    assertThat(broken()).containsOnly(Promise.SNAPSHOTS);
  }

  @Test
  void noticesComparisonThatIsWrong() {
    Model model = new Model(DATA);
    base.applyTo(model, DATA);
    String broad = DATA.prefix() + "broad/2";
    var either = List.of(List.of(PLACE, DATA.segment(3)));
    var target = new Question.Target(either, List.of(), List.of());
    Question plan = Question.plan(1, new Selection(List.of(), List.of(broad)), null, null, target);
    long reach = model.reach(List.of(broad), target);
    long households = model.size(PLACE) + model.size(DATA.segment(3));
    plan(plan.compared(), broad, reach, new Reply.Comparison(households, reach));
    assertThat(broken()).isEmpty();
    plan(plan.compared(), broad, reach, new Reply.Comparison(households + 1, reach));
    assertThat(broken()).contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesExclusionThatMatchedNothingAndIsNotListed() {
    var slip = new Selection(List.of(DATA.prefix() + "absent/"), List.of());
    Question plan = Question.plan(1, new Selection(List.of(), List.of(PLACE)), slip, null, null);
    plan(plan, PLACE, householdsOf(base).size(), null);
    assertThat(broken()).containsOnly(Promise.INTERFACE);
  }

  @Test
  void noticesRestoreThatForgotAnErasureOrTookALaterOne() {
    long erased = commit(4, Operation.ERASE, 0, NONE).erased(DATA).count();
    events.add(new Event.Restored(3, List.of(), (long) DATA.households()));
    events.add(new Event.Restored(4, List.of(), DATA.households() - erased));
    assertThat(broken()).isEmpty();
    events.add(new Event.Restored(4, List.of(), (long) DATA.households()));
    assertThat(broken()).containsOnly(Promise.DURABILITY);
    events.set(events.size() - 1, new Event.Restored(3, List.of(), DATA.households() - erased));
    assertThat(broken()).containsOnly(Promise.DURABILITY);
  }

  @Test
  void noticesOlderRestoreThatUndidALaterErasure() {
    Model model = new Model(DATA);
    base.applyTo(model, DATA);
    List<Long> before = audit(model);
    Change erasure = commit(4, Operation.ERASE, 0, NONE);
    erasure.applyTo(model, DATA);
    long unerased = DATA.households() - erasure.erased(DATA).count();
    events.add(new Event.RestoredOlder(1, 3, before, DATA.households()));
    events.add(new Event.RestoredOlder(1, 4, audit(model), unerased));
    assertThat(broken()).isEmpty();
    events.add(new Event.RestoredOlder(1, 4, audit(model), DATA.households()));
    assertThat(broken()).containsOnly(Promise.DURABILITY);
    events.set(events.size() - 1, new Event.RestoredOlder(1, 4, before, unerased));
    assertThat(broken()).containsOnly(Promise.DURABILITY);
  }

  private static List<Long> audit(Model model) {
    return new Questions(DATA, false)
        .audit().stream()
            .map(q -> q.named().allMatch(model::holds) ? model.reach(q.segments(), null) : -1)
            .toList();
  }

  @Test
  void noticesBackupThatOneDeadNodeFailed() {
    Call failed = new Call(Kind.WATCH, "", 100, 200, -1, null, Reply.problem(503, "no replica"));
    events.add(new Event.Backup(failed));
    events.add(new Event.Fault("KILL_ALL", 150, 250, false, List.of()));
    assertThat(broken()).isEmpty();
    events.set(events.size() - 1, new Event.Fault("KILL_ONE", 150, 250, true, List.of()));
    assertThat(broken()).containsOnly(Promise.NO_REFUSAL);
  }

  /// An exact plan of one pick on the first snapshot, which lists nothing as unmatched.
  private void plan(Question plan, String pick, long reach, Reply.@Nullable Comparison comparison) {
    var picks = List.of(new Reply.Pick(pick, reach, null));
    var body =
        new Reply.Body(
            1, 0, 0, reach, reach, reach, true, picks, null, null, null, List.of(), comparison);
    read(plan.exactly(true).pinned(1), new Reply(200, false, body));
  }

  private static Set<Integer> householdsOf(Change change) {
    Set<Integer> households = new HashSet<>();
    change.rows(DATA).stream()
        .filter(row -> row.segment().equals(PLACE))
        .forEach(row -> households.add(row.household()));
    return households;
  }

  /// The change's number is its snapshot's.
  private Change commit(int number, Operation type, int batch, Selection segments) {
    Change change = new Change(number, type, 0, batch, segments);
    events.add(new Event.Intent(change));
    attempt(number, Purpose.COMMIT, false, 200, number);
    return change;
  }

  private void attempt(int change, Purpose purpose, boolean replayed, int status, long snapshot) {
    Reply reply = new Reply(status, false, body(snapshot, 0, false));
    Call call = new Call(Kind.CHANGE, "", ++time, ++time, -1, null, reply);
    String answer = "{\"snapshot\": " + snapshot + "}";
    events.add(new Event.ChangeCall(change, "key" + change, purpose, replayed, answer, call));
  }

  private void count(Question question, long snapshot, long reach) {
    read(question, new Reply(200, false, body(snapshot, reach, true)));
  }

  private void unknown(Question question, String segment) {
    var body =
        new Reply.Body(0, 0, 0, 0, 0, 0, false, null, null, null, List.of(segment), null, null);
    read(question, new Reply(422, false, body));
  }

  private void read(Question question, Reply reply) {
    events.add(
        new Event.ChangeRead(new Call(Kind.COMPARE, "", ++time, ++time, -1, question, reply)));
  }

  private static Reply.Body body(long snapshot, long reach, boolean exact) {
    return new Reply.Body(
        snapshot, 0, 0, reach, reach, reach, exact, null, null, null, null, null, null);
  }

  /// Goes through JSON, as a recorded history does.
  private Set<Promise> broken() {
    return Checker.check(
            events.stream()
                .map(event -> Http.JSON.readValue(Http.JSON.writeValueAsString(event), Event.class))
                .toList())
        .broken();
  }
}
