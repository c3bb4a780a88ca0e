package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// A short fault run, and then one lie at a time planted in its history for the checker to find.
@EnabledOnOs(OS.LINUX)
class PromisesIT {
  private static final List<Mishap> MISHAPS =
      List.of(
          Mishap.PAUSE_LEADER,
          Mishap.ONE_WAY_PARTITION,
          Mishap.ROLLOUT,
          Mishap.EMPTY_DISK,
          Mishap.DAMAGED_FILES,
          Mishap.KILL_ALL);

  private static List<Event> history;

  @BeforeAll
  static void record(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    Harness.Load load = new Harness.Load();
    load.planners = 4;
    load.thinkMillis = 200;
    load.households = 600_000;
    Path file = dir.resolve("history.jsonl");
    try (var cluster = new LocalCluster(dir, 6, 600, TestPorts.reserve())) {
      cluster.relayTraffic();
      load.record(
          cluster.http(),
          cluster.urls(),
          file,
          workload -> {
            Nemesis nemesis = new Nemesis(cluster, workload, load.seed);
            for (Mishap mishap : MISHAPS) {
              nemesis.play(mishap);
            }
          });
    }
    history = History.read(file);
  }

  @Test
  void promisesHoldUnderFaults() {
    Verdict verdict = Checker.check(history);
    System.out.println(verdict);
    assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.SHORT_WAIT);
    assertThat(Checker.only(Call.class, history))
        .as("some reach was estimated from a sample")
        .anyMatch(call -> isPlan(call) && !call.reply().body().exact());
  }

  @Test
  void noticesNothingWhenNothingIsPlanted() {
    assertThat(lie(PromisesIT::isPlan, _ -> {})).isSubsetOf(Promise.SHORT_WAIT);
  }

  @Test
  void noticesLostBatch() {
    Call sent = last(call -> call.kind() == Kind.SEND);
    Question count = Question.exactCount(List.of("marker")).pinned(sent.snapshot());
    var unknown =
        new Reply.Body(0, 0, 0, 0, 0, 0, false, null, null, null, List.of("marker"), null, null);
    Reply gone = new Reply(422, false, unknown);
    assertThat(with(new Call(Kind.PROBE, "", sent.end(), sent.end(), sent.batch(), count, gone)))
        .contains(Promise.DURABILITY);
  }

  @Test
  void noticesPartialBatch() {
    assertThat(lie(call -> call.kind() == Kind.PROBE, body -> add(body, "reach", -1)))
        .contains(Promise.DURABILITY);
  }

  @Test
  void noticesStaleSnapshot() {
    assertThat(lie(call -> call.kind() == Kind.WATCH, body -> add(body, "snapshot", -1)))
        .contains(Promise.SNAPSHOTS);
  }

  @Test
  void noticesOneHouseholdMissingFromExactCount() {
    assertThat(
            lie(
                call -> call.kind() == Kind.ASK && !isPlan(call) && call.question().exact(),
                body -> add(body, "reach", -1)))
        .contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesWrongSize() {
    assertThat(lie(PromisesIT::isPlan, body -> add(pick(body, 0), "size", 1)))
        .contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesGainCreditedToAnotherPick() {
    assertThat(
            lie(
                call ->
                    isPlan(call) && call.reply().body().exact() && call.reply().picks().size() > 1,
                body -> {
                  add(pick(body, 0), "gain", -1);
                  add(pick(body, 1), "gain", 1);
                }))
        .contains(Promise.COMPLETENESS, Promise.DETERMINISM);
  }

  @Test
  void noticesInflatedReach() {
    assertThat(
            lie(
                call -> isPlan(call) && !call.reply().body().exact(),
                body -> {
                  long extra = body.get("reach").asLong() / 25;
                  add(body, "reach", extra);
                  add(body, "reach_high", extra);
                  add(pick(body, 0), "gain", extra);
                }))
        .contains(Promise.HONEST_REPORTING);
  }

  /// The reach is true, but ten times as many picks were allowed.
  @Test
  void noticesPoorPicks() {
    Call plan =
        last(call -> isPlan(call) && call.question().k() < 8 && call.question().include() == null);
    ObjectNode bigger = Http.JSON.valueToTree(plan);
    ((ObjectNode) bigger.get("question")).put("k", 10 * plan.question().k());
    assertThat(with(Http.JSON.treeToValue(bigger, Event.class))).contains(Promise.HONEST_REPORTING);
  }

  @Test
  void noticesRepeatInAnotherOrder() {
    assertThat(
            lie(
                call -> isPlan(call) && call.reply().picks().size() > 2,
                body -> {
                  ArrayNode picks = (ArrayNode) body.get("segments");
                  picks.add(picks.remove(1));
                }))
        .contains(Promise.DETERMINISM);
  }

  @Test
  void noticesRefusalAndLongWaitWhileOneNodeIsPaused() {
    Event.Fault pause = Checker.only(Event.Fault.class, history).getFirst();
    Reply refusal = Reply.problem(503, "planted");
    long hour = 3_600_000_000L;
    assertThat(with(new Call(Kind.WATCH, "", pause.start() - hour, pause.end(), -1, null, refusal)))
        .contains(Promise.NO_REFUSAL, Promise.SHORT_WAIT);
  }

  @Test
  void noticesRefusalAfterHealing() {
    long end = last(_ -> true).end();
    assertThat(with(new Call(Kind.WATCH, "", end, end, -1, null, Reply.problem(503, "planted"))))
        .contains(Promise.PROGRESS);
  }

  @Test
  void noticesSilenceInFlood() {
    long end = last(_ -> true).end();
    var flood = new Event.Fault(Mishap.FLOOD.name(), end, end, false, List.of());
    Call refused = new Call(Kind.WATCH, "", end, end, -1, null, Reply.problem(429, "planted"));
    Call ignored = new Call(Kind.WATCH, "", end, end, -1, null, Reply.problem(0, "planted"));
    assertThat(with(flood, refused)).doesNotContain(Promise.OVERLOAD_REFUSED);
    assertThat(with(flood, refused, ignored)).contains(Promise.OVERLOAD_REFUSED);
    assertThat(with(flood)).contains(Promise.OVERLOAD_REFUSED);
  }

  @Test
  void noticesRefusedBatchThatWasSaved() {
    Call found = last(call -> call.kind() == Kind.PROBE);
    int batch = Dataset.FIRST_SKEWED - 1;
    assertThat(
            with(
                new Call(Kind.SEND, "", 0, 0, batch, null, Reply.problem(429, "planted")),
                new Call(Kind.PROBE, "", 0, found.end(), batch, found.question(), found.reply())))
        .contains(Promise.OVERLOAD_REFUSED);
  }

  @Test
  void noticesSegmentWithoutPairsInSearch() {
    assertThat(lie(call -> call.kind() == Kind.SEARCH, _ -> {})).isSubsetOf(Promise.SHORT_WAIT);
    assertThat(lie(call -> call.kind() == Kind.SEARCH, body -> add(body, "matches", 1)))
        .contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesSearchThatSkipsTheLargest() {
    assertThat(
            lie(call -> call.kind() == Kind.SEARCH, body -> body.withArray("segments").remove(0)))
        .contains(Promise.COMPLETENESS);
  }

  @Test
  void noticesSpecThatComesBack() {
    Call plan = last(PromisesIT::isPlan);
    ObjectNode later = Http.JSON.valueToTree(plan);
    ObjectNode body = later.withObject("/reply/body");
    add(body, "snapshot", 1);
    add(body.withObject("/sketch"), "spec", -1);
    assertThat(with(plan, Http.JSON.treeToValue(later, Event.class))).contains(Promise.DETERMINISM);
  }

  @Test
  void noticesTokenThatIsLostOrOutlivesItsRevocation() {
    var revoked = new Event.TokenCall(Event.Step.REVOKE, "planted", "", 10, 20, 200);
    assertThat(with(revoked, use(0, 200), use(999_000, 200), use(15, 401)))
        .doesNotContain(Promise.TOKENS);
    assertThat(with(revoked, use(0, 401))).contains(Promise.TOKENS);
    assertThat(with(revoked, use(1_001_000, 200))).contains(Promise.TOKENS);
  }

  @Test
  void noticesIgnoredTimeout() {
    Call late = new Call(Kind.HASTY, "", 0, 5_000_000, -1, null, Reply.problem(503, "planted"));
    Verdict verdict = new Verdict();
    Waits.check(List.of(late), List.of(), _ -> false, verdict);
    assertThat(verdict.broken()).containsExactly(Promise.SHORT_WAIT);
  }

  private static Event use(long time, int status) {
    return new Event.TokenCall(Event.Step.USE, "planted", "", time, time + 1, status);
  }

  private static boolean isPlan(Call call) {
    return call.reply().ok() && call.kind() == Kind.ASK && call.question().k() != null;
  }

  private static Call last(Predicate<Call> wanted) {
    return Checker.only(Call.class, history).reversed().stream()
        .filter(call -> call.reply().ok() && wanted.test(call))
        .findFirst()
        .orElseThrow();
  }

  /// Adds a call, and a copy of it with an edited answer.
  private static Iterable<Promise> lie(Predicate<Call> wanted, Consumer<ObjectNode> edit) {
    Call honest = last(wanted);
    ObjectNode call = Http.JSON.valueToTree(honest);
    edit.accept((ObjectNode) call.get("reply").get("body"));
    return with(honest, Http.JSON.treeToValue(call, Event.class));
  }

  /// Leaves out the other plans and counts, which are slow to check.
  private static Iterable<Promise> with(Event... planted) {
    List<Event> events = new ArrayList<>(history);
    events.replaceAll(event -> event instanceof Call call ? snapshotOnly(call) : event);
    events.addAll(List.of(planted));
    return Checker.check(events).broken();
  }

  private static Call snapshotOnly(Call call) {
    return call.batch() >= 0 || !call.reply().ok()
        ? call
        : new Call(
            Kind.WATCH, call.url(), call.start(), call.end(), -1, call.question(), call.reply());
  }

  private static ObjectNode pick(ObjectNode body, int index) {
    return (ObjectNode) body.get("segments").get(index);
  }

  private static void add(ObjectNode object, String field, long amount) {
    object.put(field, object.get(field).asLong() + amount);
  }
}
