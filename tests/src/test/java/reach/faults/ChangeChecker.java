package reach.faults;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import reach.faults.Accuracy.Effect;
import reach.faults.Event.Call;
import reach.faults.Event.ChangeCall;
import reach.faults.Event.Kind;
import reach.faults.Event.Purpose;

/// Judges a [ChangeWorkload]: a key takes effect once, and every answer is true of the changes
/// replayed in the order of their snapshots.
final class ChangeChecker {
  /// @param sent when its first attempt began
  private record Commit(Change change, long sent, long snapshot) {
    boolean erasesBy(long last) {
      return change.type() == Change.Operation.ERASE && snapshot <= last;
    }
  }

  private final Map<Integer, Change> changes;
  private final List<ChangeCall> attempts;
  private final List<Call> reads;
  private final List<Event.Restored> restores;
  private final List<Event.RestoredOlder> olderRestores;

  ChangeChecker(List<Event> events) {
    changes =
        Checker.only(Event.Intent.class, events).stream()
            .collect(toMap(intent -> intent.change().number(), Event.Intent::change));
    attempts = Checker.only(ChangeCall.class, events);
    restores = Checker.only(Event.Restored.class, events);
    olderRestores = Checker.only(Event.RestoredOlder.class, events);
    reads =
        Checker.only(Event.ChangeRead.class, events).stream().map(Event.ChangeRead::call).toList();
  }

  Stream<Call> calls() {
    return Stream.concat(attempts.stream().map(ChangeCall::call), reads.stream());
  }

  List<Call> answers() {
    return reads.stream().filter(call -> call.reply().ok()).toList();
  }

  /// The acknowledged changes other than plain batches.
  Stream<Event.Committed> corrections() {
    Map<Integer, Event.Committed> byNumber = new TreeMap<>();
    for (ChangeCall attempt : attempts) {
      Change.Operation type = changes.get(attempt.change()).type();
      if (attempt.purpose() == Purpose.COMMIT
          && attempt.call().reply().ok()
          && type.compareTo(Change.Operation.MIX) > 0) {
        String action = type.name().toLowerCase(Locale.ROOT);
        byNumber.put(attempt.change(), new Event.Committed(action, attempt.call().snapshot()));
      }
    }
    return byNumber.values().stream();
  }

  void check(Dataset data, SnapshotOrder order, Verdict verdict) {
    if (changes.isEmpty()) {
      return;
    }
    attempts.forEach(attempt -> checkStatus(attempt, verdict));
    List<Commit> commits = new ArrayList<>();
    long settledThrough = Long.MAX_VALUE;
    for (List<ChangeCall> own : attemptsByKey()) {
      ChangeCall sent = own.getFirst();
      List<ChangeCall> successes =
          own.stream()
              .filter(attempt -> attempt.call().reply().ok())
              .sorted(Comparator.comparingLong(attempt -> attempt.call().end()))
              .toList();
      if (successes.isEmpty()) {
        verdict.broke(Promise.PROGRESS, sent.key() + " was never acknowledged", sent.call());
        settledThrough = Math.min(settledThrough, order.knownBefore(sent.call()));
        continue;
      }
      checkKey(sent.call(), successes, order, verdict);
      if (sent.purpose() == Purpose.COMMIT) {
        long snapshot = successes.getFirst().call().snapshot();
        commits.add(new Commit(changes.get(sent.change()), sent.call().start(), snapshot));
      }
    }
    commits.sort(Comparator.comparingLong(Commit::snapshot).thenComparingLong(Commit::sent));
    noteChanges(commits, verdict);
    checkReads(data, commits, settledThrough, order, verdict);
    for (Event.Restored restored : restores) {
      if (restored.unerased() != null) {
        checkErasures(restored.snapshot(), restored.unerased(), data, commits, verdict);
      }
    }
    for (Event.RestoredOlder restored : olderRestores) {
      checkErasures(restored.newest(), restored.unerased(), data, commits, verdict);
      checkAudit(restored, data, commits, verdict);
    }
  }

  /// A restored cluster drops the households that were erased by the snapshot of its place's newest
  /// backup, and no others.
  private static void checkErasures(
      long newest, long unerased, Dataset data, List<Commit> commits, Verdict verdict) {
    long erased =
        commits.stream()
            .filter(commit -> commit.erasesBy(newest))
            .flatMapToInt(commit -> commit.change.erased(data))
            .distinct()
            .count();
    if (unerased != data.households() - erased) {
      verdict.broke(
          Promise.DURABILITY,
          "restored from backups up to %d: it dropped %d households, but %d were erased"
              .formatted(newest, data.households() - unerased, erased));
    }
  }

  /// Of what came after its backup, a restored cluster has the erasures and nothing else.
  private static void checkAudit(
      Event.RestoredOlder restored, Dataset data, List<Commit> commits, Verdict verdict) {
    Model model = new Model(data);
    commits.stream()
        .filter(c -> c.snapshot <= restored.snapshot() || c.erasesBy(restored.newest()))
        .forEach(commit -> commit.change.applyTo(model, data));
    List<Long> truth =
        new Questions(data, false)
            .audit().stream()
                .map(q -> q.named().allMatch(model::holds) ? model.reach(q.segments(), null) : -1)
                .toList();
    if (!truth.equals(restored.audit())) {
      verdict.broke(
          Promise.DURABILITY,
          "restored from %d with erasures up to %d: it counts %s, not %s"
              .formatted(restored.snapshot(), restored.newest(), restored.audit(), truth));
    }
  }

  /// The attempts that may succeed, each key's in the order in which they began.
  private Iterable<List<ChangeCall>> attemptsByKey() {
    return attempts.stream()
        .filter(attempt -> attempt.purpose().status == 200)
        .sorted(Comparator.comparingLong(attempt -> attempt.call().start()))
        .collect(groupingBy(ChangeCall::key, TreeMap::new, toList()))
        .values();
  }

  private static void checkStatus(ChangeCall attempt, Verdict verdict) {
    Reply reply = attempt.call().reply();
    Purpose purpose = attempt.purpose();
    if (reply.unanswered()) {
      Checker.checkStatus(attempt.call(), verdict);
    } else if (reply.status() != purpose.status) {
      verdict.broke(
          purpose == Purpose.REUSED_KEY ? Promise.IDEMPOTENCY : Promise.INTERFACE,
          "%s %s should get %d".formatted(purpose, attempt.key(), purpose.status),
          attempt.call());
    }
  }

  /// A marked replay may name an old snapshot, but none from before its key was first sent.
  private static void checkKey(
      Call sent, List<ChangeCall> successes, SnapshotOrder order, Verdict verdict) {
    ChangeCall first = successes.getFirst();
    for (ChangeCall success : successes) {
      Call call = success.call();
      if (!Http.JSON.readTree(success.answer()).equals(Http.JSON.readTree(first.answer()))) {
        verdict.broke(Promise.IDEMPOTENCY, first.key() + " first got " + first.answer(), call);
      }
      if (!success.replayed()) {
        order.check(call, verdict);
        if (call.start() > first.call().end()) {
          verdict.broke(Promise.IDEMPOTENCY, "a replay of " + first.key() + " has no mark", call);
        }
      } else if (call.snapshot() < order.knownBefore(sent)) {
        verdict.broke(Promise.SNAPSHOTS, "a replay is older than its key " + first.key(), call);
      }
    }
  }

  private void checkReads(
      Dataset data,
      List<Commit> commits,
      long settledThrough,
      SnapshotOrder order,
      Verdict verdict) {
    for (Call call : reads) {
      order.check(call, verdict);
      if (!call.reply().unknownSegments()) {
        Checker.checkStatus(call, verdict);
      }
    }
    List<Effect> effects =
        commits.stream()
            .map(commit -> new Effect(commit.snapshot, model -> commit.change.applyTo(model, data)))
            .toList();
    List<Call> judged = answers().stream().filter(c -> c.snapshot() <= settledThrough).toList();
    Accuracy.check(data, judged, effects, verdict);
    Checker.checkRepeats(answers().stream().filter(c -> c.kind() != Kind.SEARCH).toList(), verdict);
    if (settledThrough == Long.MAX_VALUE) {
      checkUnknown(data, commits, order, verdict);
    }
  }

  /// A refusal names no snapshot, so its segments must be empty in one that it could have read.
  private void checkUnknown(
      Dataset data, List<Commit> commits, SnapshotOrder order, Verdict verdict) {
    List<Call> refused = reads.stream().filter(call -> call.reply().unknownSegments()).toList();
    Map<String, NavigableMap<Long, Boolean>> heldFrom = new HashMap<>();
    for (Call call : refused) {
      for (String segment : call.reply().body().unknownSegments()) {
        heldFrom.put(segment, new TreeMap<>(Map.of(0L, false)));
      }
    }
    Model model = new Model(data);
    for (Commit commit : commits) {
      commit.change.applyTo(model, data);
      heldFrom.forEach(
          (segment, held) -> {
            if (held.lastEntry().getValue() != model.holds(segment)) {
              held.put(commit.snapshot, model.holds(segment));
            }
          });
    }
    for (Call call : refused) {
      Long pinned = call.question().snapshot();
      long oldest = pinned == null ? order.knownBefore(call) : pinned;
      long newest = pinned == null ? Math.max(oldest, newestSentBy(call.end(), commits)) : pinned;
      for (String segment : call.reply().body().unknownSegments()) {
        NavigableMap<Long, Boolean> held = heldFrom.get(segment);
        if (!held.subMap(held.floorKey(oldest), true, newest, true).containsValue(false)) {
          verdict.broke(Promise.DURABILITY, segment + " has pairs, but is unknown", call);
        }
      }
    }
    verdict.note("questions refused for an empty segment: " + refused.size());
  }

  private static long newestSentBy(long time, List<Commit> commits) {
    return commits.stream().filter(c -> c.sent < time).mapToLong(Commit::snapshot).max().orElse(0);
  }

  private void noteChanges(List<Commit> commits, Verdict verdict) {
    verdict.note(
        "changes with keys: %s; %d replays; %d requests that must be refused. Of their data:"
            .formatted(
                commits.stream()
                    .collect(groupingBy(c -> c.change.type(), TreeMap::new, counting())),
                attempts.stream().filter(ChangeCall::replayed).count(),
                attempts.stream().filter(attempt -> attempt.purpose().status != 200).count()));
  }
}
