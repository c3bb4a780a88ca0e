package reach.faults;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import reach.faults.Event.Call;
import reach.faults.Event.Upgrade;

/// The largest snapshot that any client had been told of at each moment, and the check that no
/// later answer, to any client at any gateway, is older.
final class SnapshotOrder {
  private final NavigableMap<Long, Long> newestByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  /// From each upgrade on, the oldest snapshot on which the newer build answered any question.
  private final NavigableMap<Long, Long> oldestByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private final List<Event.Roll> rolls;
  private final List<Event.Fault> faults;
  private final RunningSolvers solvers;

  SnapshotOrder(List<Call> calls, List<Event> events) {
    rolls = Checker.only(Event.Roll.class, events);
    faults = Checker.only(Event.Fault.class, events);
    solvers = new RunningSolvers(events);
    for (Upgrade upgrade : Checker.only(Upgrade.class, events)) {
      calls.stream()
          .filter(call -> call.start() > upgrade.time())
          .filter(call -> call.question() != null && call.reply().ok())
          .mapToLong(Call::snapshot)
          .min()
          .ifPresent(oldest -> oldestByTime.put(upgrade.time(), oldest));
    }
    calls.stream()
        .filter(call -> call.reply().ok())
        .sorted(Comparator.comparingLong(Call::end))
        .forEachOrdered(
            call -> {
              if (call.snapshot() > newestByTime.lastEntry().getValue()) {
                newestByTime.put(call.end(), call.snapshot());
              }
            });
  }

  long knownBefore(Call call) {
    return newestByTime.lowerEntry(call.start()).getValue();
  }

  /// Whether an upgrade before this time may have retired the snapshot's solver.
  boolean retired(long snapshot, long time) {
    return snapshot < oldestByTime.lowerEntry(time).getValue();
  }

  /// An exact count needs no solver, and a snapshot from after a roll has the one that runs.
  private boolean mayLackItsSolver(Call call, long pinned) {
    return (call.question().k() != null || !call.question().exact())
        && solvers.explain(call)
        && rolls.stream()
            .anyMatch(
                roll ->
                    call.end() > roll.start()
                        && pinned <= newestByTime.floorEntry(roll.end()).getValue());
  }

  /// Whether a pin got 503 while a gateway with its solver may have been away.
  boolean awaitsItsSolver(Call call) {
    return findsNoSolver(call)
        && (faults.stream().anyMatch(fault -> fault.overlaps(call))
            || rolls.stream()
                .anyMatch(roll -> call.end() > roll.start() && call.start() < roll.end()));
  }

  /// Whether a pin was refused for want of a solver that may indeed have been out of reach.
  private boolean findsNoSolver(Call call) {
    Long pinned = call.question() == null ? null : call.question().snapshot();
    Reply reply = call.reply();
    return (reply.status() == 410 || reply.status() == 503)
        && pinned != null
        && String.valueOf(reply.body().detail()).contains("solver version")
        && (retired(pinned, call.end()) || mayLackItsSolver(call, pinned));
  }

  void check(Call call, Verdict verdict) {
    Question question = call.question();
    Long pinned = question == null ? null : question.snapshot();
    Reply reply = call.reply();
    if (reply.status() == 410 && findsNoSolver(call)) {
      return;
    }
    // The workload names only snapshots that it was told of, and pins them for under an hour.
    if (reply.status() == 410 || (reply.status() == 422 && !reply.unknownSegments())) {
      verdict.broke(Promise.SNAPSHOTS, "a known, recent snapshot was denied", call);
    } else if (reply.ok() && pinned != null && call.snapshot() != pinned) {
      verdict.broke(Promise.SNAPSHOTS, "the pin was ignored", call);
    } else if (reply.ok() && pinned == null && call.snapshot() < knownBefore(call)) {
      verdict.broke(Promise.SNAPSHOTS, "went back from snapshot " + knownBefore(call), call);
    }
  }
}
