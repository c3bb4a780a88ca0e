package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

  private static Call answer(long time, long snapshot) {
    var body = new Reply.Body(snapshot, 0, 0, 0, 0, 0, true, null, null, null, null, null, null);
    return count(time, snapshot, new Reply(200, false, body));
  }

  private static Call count(long time, long snapshot, Reply reply) {
    Question question = Question.exactCount(List.of("segment")).pinned(snapshot);
    return new Call(Kind.ASK, "", time, time + 1, -1, question, reply);
  }
}
