package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;

class SnapshotOrderTest {
  /// The upgrade is at time 100, and the newer build's first answer is on snapshot 8.
  @ParameterizedTest
  @CsvSource({
    "true,  7, 200, solver version 1, false",
    "false, 7, 200, solver version 1, true",
    "true,  8, 200, solver version 1, true",
    "true,  7,  90, solver version 1, true",
    "true,  7, 200, too old,          true"
  })
  void onlyAnUpgradeExcusesADeniedSnapshot(
      boolean upgraded, long snapshot, long time, String detail, boolean broken) {
    Call denied = count(time, snapshot, Reply.problem(410, detail));
    List<Call> calls = List.of(answer(50, 5), answer(150, 8), answer(160, 9), denied);
    Verdict verdict = new Verdict();
    new SnapshotOrder(calls, upgraded ? List.of(new Event.Upgrade(100)) : List.of())
        .check(denied, verdict);
    assertThat(verdict.broken().contains(Promise.SNAPSHOTS)).isEqualTo(broken);
  }

  /// Gateways a, b and c go from solver 1 to 2 at times 100, 200 and 300, and each takes 10.
  @ParameterizedTest
  @CsvSource({
    "a, 1, 5, 150, true", // b and c have it.
    "a, 1, 5, 205, true", // c has it while b restarts.
    "b, 2, 5, 150, true",
    "b, 2, 5, 125, false", // Only a has it, and is paused.
    "a, 2, 5, 125, true",
    "b, 2, 5, 145, true", // Another node is paused.
    "b, 2, 5, 165, false", // The network is split.
    "b, 1, 5, 165, true",
    "a, 1, 5, 299, false",
    "a, 1, 5, 500, false",
    "a, 1, 9, 500, true", // The snapshot is from after the roll.
    "a, 2, 5, 500, true",
    "a, 3, 5, 500, true"
  })
  void rollExcusesADeniedPinOnlyWhileItsSolverIsOutOfReach(
      String gateway, int solver, long snapshot, long time, boolean broken) {
    List<Event> events =
        List.of(
            new Event.Solvers(90, Map.of("a", 1, "b", 1, "c", 1)),
            new Event.Solvers(100, Map.of("b", 1, "c", 1)),
            new Event.Solvers(110, Map.of("a", 2, "b", 1, "c", 1)),
            new Event.Fault("PAUSE_ONE", 120, 130, true, List.of("a")),
            new Event.Fault("PAUSE_ONE", 140, 148, true, List.of("c")),
            new Event.Fault("PARTITION", 160, 170, false, List.of()),
            new Event.Solvers(200, Map.of("a", 2, "c", 1)),
            new Event.Solvers(210, Map.of("a", 2, "b", 2, "c", 1)),
            new Event.Solvers(300, Map.of("a", 2, "b", 2)),
            new Event.Solvers(310, Map.of("a", 2, "b", 2, "c", 2)),
            new Event.Roll(90, 400));
    Question plan = Question.plan(3, null, null, null, null).pinned(snapshot);
    Reply reply = Reply.problem(410, "it needs solver version " + solver);
    Call denied = new Call(Kind.ASK, gateway, time, time + 1, -1, plan, reply);
    Verdict verdict = new Verdict();
    var order = new SnapshotOrder(List.of(answer(50, 5), answer(450, 9), denied), events);
    order.check(denied, verdict);
    assertThat(verdict.broken().contains(Promise.SNAPSHOTS)).isEqualTo(broken);

    Reply later = Reply.problem(503, "it needs solver version " + solver);
    assertThat(order.awaitsItsSolver(new Call(Kind.ASK, gateway, time, time + 1, -1, plan, later)))
        .as("a 503 is excused likewise, but never after the roll")
        .isEqualTo(!broken && time < 400);
  }

  private static Call answer(long time, long snapshot) {
    var body = new Reply.Body(snapshot, 0, 0, 0, 0, 0, true, null, null, null, null, null, null);
    return count(time, snapshot, new Reply(200, false, body));
  }

  private static Call count(long time, long snapshot, Reply reply) {
    Question question = Question.exactCount(List.of("segment")).pinned(snapshot);
    return new Call(Kind.ASK, "", time, time + 1, -1, question, reply);
  }
}
