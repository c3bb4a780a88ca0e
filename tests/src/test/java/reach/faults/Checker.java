package reach.faults;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;

/// Judges a history against every promise.
final class Checker {
  /// Statuses that another check explains, or that are always allowed.
  private static final Set<Integer> EXPECTED = Set.of(Reply.SILENCE, 200, 410, 422, 429, 503);

  private static final Set<Kind> JUDGED = Set.of(Kind.ASK, Kind.HASTY, Kind.SEARCH, Kind.AUDIT);

  private Checker() {}

  static Verdict check(List<Event> events) {
    Verdict verdict = new Verdict();
    Event.Start start = (Event.Start) events.getFirst();
    List<Call> calls = only(Call.class, events);
    verdict.note("%d calls from %s on %s".formatted(calls.size(), start.time(), start.dataset()));

    ChangeChecker changes = new ChangeChecker(events);
    List<Call> everyCall = Stream.concat(calls.stream(), changes.calls()).toList();
    SnapshotOrder order = new SnapshotOrder(everyCall, events);
    for (Call call : calls) {
      order.check(call, verdict);
      checkStatus(call, verdict);
    }
    Arrivals arrivals = new Arrivals(calls, order, verdict);
    List<Call> answers =
        calls.stream()
            .filter(call -> call.reply().ok())
            .filter(call -> JUDGED.contains(call.kind()))
            .toList();
    List<Call> judged = answers.stream().filter(c -> arrivals.settled(c.snapshot())).toList();
    Accuracy.check(start.dataset(), judged, arrivals, verdict);
    List<Call> asked = answers.stream().filter(call -> call.kind() != Kind.SEARCH).toList();
    verdict.note("searches: " + (answers.size() - asked.size()));
    checkRepeats(asked, verdict);
    Tokens.check(only(Event.TokenCall.class, events), verdict);
    checkSpecs(Stream.concat(answers.stream(), changes.answers().stream()).toList(), verdict);
    changes.check(start.dataset().changing(), order, verdict);
    Waits.check(everyCall, only(Event.Fault.class, events), order::awaitsItsSolver, verdict);

    DetailWorkload.check(events, verdict);
    HistoryAudit.check(events, verdict);
    checkBackups(events, order, verdict);
    for (Event.Aged aged : only(Event.Aged.class, events)) {
      verdict.note("days of expiry: " + aged.days());
      aged.faults().forEach(fault -> verdict.broke(Promise.EXPIRY, fault));
    }
    for (Event.Undone undone : only(Event.Undone.class, events)) {
      verdict.note(
          "reverts: %d, refreshes of a prefix: %d".formatted(undone.reverts(), undone.refreshes()));
      undone.faults().forEach(fault -> verdict.broke(Promise.DURABILITY, fault));
    }
    only(Event.Stuck.class, events).forEach(s -> verdict.broke(Promise.PROGRESS, s.detail()));
    List<Call> unjudged = answers.stream().filter(c -> !arrivals.settled(c.snapshot())).toList();
    verdict.note("answers left unjudged: " + unjudged.size());
    // A batch that the auditor had not placed by an upgrade cannot be sought in retired snapshots.
    if (only(Event.End.class, events).isEmpty()
        || !unjudged.stream().allMatch(call -> order.retired(call.snapshot(), Long.MAX_VALUE))) {
      verdict.broke(Promise.PROGRESS, "the audit is unfinished");
    }
    return verdict;
  }

  static <T> List<T> only(Class<T> type, List<Event> events) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  static void checkStatus(Call call, Verdict verdict) {
    Reply reply = call.reply();
    if (!EXPECTED.contains(reply.status())) {
      verdict.broke(Promise.INTERFACE, "unexpected status", call);
    } else if (reply.refused() && !reply.retryAfter()) {
      verdict.broke(Promise.INTERFACE, "no Retry-After", call);
    } else if (reply.unknownSegments() && call.kind() != Kind.PROBE) {
      verdict.broke(Promise.DURABILITY, "a stored segment is unknown", call);
    }
  }

  /// The picks must match whether or not reach is counted exactly; the figures, if that matches.
  static void checkRepeats(List<Call> answers, Verdict verdict) {
    Map<Question, Call> firstPicks = new HashMap<>();
    Map<Question, Call> firstFigures = new HashMap<>();
    int repeats = 0;
    int elsewhere = 0;
    for (Call call : answers) {
      Question asked = call.question().pinned(call.snapshot());
      // An exact comparison may prefer the largest candidates.
      Question picking = asked.compare() == null ? asked.exactly(false) : asked;
      Call samePicks = firstPicks.putIfAbsent(picking, call);
      Call sameFigures = firstFigures.putIfAbsent(asked, call);
      repeats += samePicks == null ? 0 : 1;
      elsewhere += samePicks == null || samePicks.url().equals(call.url()) ? 0 : 1;
      if (samePicks != null && !samePicks.reply().picks().equals(call.reply().picks())) {
        verdict.broke(Promise.DETERMINISM, "other picks than at " + samePicks.end() + " us", call);
      } else if (sameFigures != null && !sameFigures.reply().equals(call.reply())) {
        verdict.broke(
            Promise.DETERMINISM, "other figures than at " + sameFigures.end() + " us", call);
      }
    }
    verdict.note("repeated questions: %d, %d at another gateway".formatted(repeats, elsewhere));
  }

  private static void checkBackups(List<Event> events, SnapshotOrder order, Verdict verdict) {
    List<Call> backups = only(Event.Backup.class, events).stream().map(Event.Backup::call).toList();
    List<Event.Restored> restores = only(Event.Restored.class, events);
    List<Event.Fault> faults = only(Event.Fault.class, events);
    for (Call backup : backups) {
      order.check(backup, verdict);
      if (backup.reply().refused()
          && faults.stream().filter(f -> f.overlaps(backup)).allMatch(Event.Fault::unnoticeable)) {
        verdict.broke(Promise.NO_REFUSAL, "a backup failed with at most one node away", backup);
      }
    }
    for (Event.Restored restored : restores) {
      restored
          .faults()
          .forEach(
              fault ->
                  verdict.broke(
                      Promise.DURABILITY, "restored from " + restored.snapshot() + ": " + fault));
    }
    if (!backups.isEmpty()) {
      verdict.note(
          "backups: %d, of which %d finished and %d failed; restored: %d"
              .formatted(
                  backups.size(),
                  backups.stream().filter(backup -> backup.reply().ok()).count(),
                  backups.stream().filter(backup -> backup.reply().refused()).count(),
                  restores.size()));
    }
  }

  private static void checkSpecs(List<Call> answers, Verdict verdict) {
    Map<Long, Integer> specs = new TreeMap<>();
    for (Call call : answers) {
      Reply.Sketch sketch = call.reply().body().sketch();
      if (sketch != null
          && specs.computeIfAbsent(call.snapshot(), _ -> sketch.spec()) != sketch.spec()) {
        verdict.broke(Promise.DETERMINISM, "one snapshot has two specs", call);
      }
    }
    if (!List.copyOf(specs.values()).equals(specs.values().stream().sorted().toList())) {
      verdict.broke(Promise.DETERMINISM, "a later snapshot has an earlier spec");
    }
    verdict.note("specs in answers: " + Set.copyOf(specs.values()).size());
  }
}
