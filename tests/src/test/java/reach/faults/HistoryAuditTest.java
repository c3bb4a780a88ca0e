package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.faults.HistoryAudit.Entry;
import reach.faults.HistoryAudit.State;

/// The check of the history of changes finds planted lies.
class HistoryAuditTest {
  private static final List<Entry> HONEST =
      List.of(
          new Entry("revert", 10, List.of("a/"), null),
          new Entry("details", 11, List.of("a/"), null),
          new Entry("settings", 12, List.of("a/"), "expiry in days: 5"),
          new Entry("tokens", 12, null, "issued answered (planner)"),
          new Entry("tokens", 12, null, "issued unanswered (planner)"),
          new Entry("tokens", 12, null, "revoked answered"),
          new Entry("voters", 12, null, "add n4 remove n1"),
          new Entry("settings", 13, null, "sketch spec 2"));

  private static Set<Promise> brokenBy(List<Entry> entries) {
    var verdict = new Verdict();
    HistoryAudit.check(
        List.of(
            new Event.Committed("revert", 10),
            new Event.Described(0, 11, 0),
            new Event.Committed("rule", 12),
            new Event.TokenCall(Event.Step.ISSUE, "answered", "", 0, 0, 201),
            new Event.TokenCall(Event.Step.ISSUE, "unanswered", "", 0, 0, 503),
            new Event.TokenCall(Event.Step.ISSUE, "lost", "", 0, 0, Reply.SILENCE),
            new Event.TokenCall(Event.Step.REVOKE, "answered", "", 0, 0, 200),
            new Event.Listed(
                new State(List.of(), Set.of(), Set.of("n1", "n2", "n3"), 1),
                new State(entries, Set.of("unanswered"), Set.of("n2", "n3", "n4"), 2))),
        verdict);
    return verdict.broken();
  }

  @Test
  void anyEntryThatIsLostOrDoubledIsNoticed() {
    assertThat(brokenBy(HONEST)).isEmpty();
    for (int at = 0; at < HONEST.size(); at++) {
      var lost = new ArrayList<>(HONEST);
      lost.remove(at);
      assertThat(brokenBy(lost)).as("without %s", HONEST.get(at)).containsExactly(Promise.HISTORY);
      var doubled = new ArrayList<>(HONEST);
      doubled.add(at, HONEST.get(at));
      assertThat(brokenBy(doubled)).as("twice %s", HONEST.get(at)).containsExactly(Promise.HISTORY);
    }
  }

  @Test
  void anEntryForAChangeThatTookNoEffectIsNoticed() {
    for (Entry invented :
        List.of(
            new Entry("delete", 14, List.of("a/"), null),
            new Entry("tokens", 14, null, "issued lost (planner)"))) {
      var entries = new ArrayList<>(HONEST);
      entries.add(invented);
      assertThat(brokenBy(entries)).as("%s", invented).containsExactly(Promise.HISTORY);
    }
  }
}
