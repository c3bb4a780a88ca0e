package reach.faults;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reach.faults.Event.Call;
import reach.faults.Event.Fault;
import reach.faults.Event.Kind;

/// Reports what faults cost, and checks that one dead or paused node goes unnoticed.
final class Waits {
  private static final long MAX_ADDED_MICROS = 3_000_000;
  private static final long BEFORE_MICROS = 60_000_000;
  private static final int CAUSES_SHOWN = 8;

  private Waits() {}

  /// @param excused the calls that nobody could have answered. Their waits still count.
  static void check(List<Call> all, List<Fault> faults, Predicate<Call> excused, Verdict verdict) {
    List<Call> calls =
        all.stream().filter(c -> c.kind() != Kind.HANG_UP && c.kind() != Kind.HASTY).toList();
    List<Call> calm =
        calls.stream().filter(call -> faults.stream().noneMatch(f -> f.overlaps(call))).toList();
    List<Call> asked = calm.stream().filter(c -> c.kind() == Kind.ASK && c.reply().ok()).toList();
    long usual = percentile(asked, 0.99);
    verdict.note(
        "planners' waits outside recorded faults: median %.3f s, p99 %.3f s, longest %.3f s"
            .formatted(percentile(asked, 0.5) / 1e6, usual / 1e6, percentile(asked, 1) / 1e6));
    noteCauses(calls, verdict);
    checkTimeouts(all, faults, verdict);
    if (!faults.isEmpty()) {
      calm.stream()
          .filter(call -> call.reply().refused() && !excused.test(call))
          .forEach(call -> verdict.broke(Promise.PROGRESS, "refused by a whole cluster", call));
    }
    for (Fault fault : faults) {
      List<Call> during = during(fault, faults, calls);
      List<Call> unanswered = during.stream().filter(call -> call.reply().unanswered()).toList();
      long longest = percentile(during, 1);
      List<Call> before =
          calm.stream()
              .filter(c -> c.end() < fault.start() && c.end() > fault.start() - BEFORE_MICROS)
              .toList();
      verdict.note(
          "%7.1f s  %-40s whole after %5.1f s; %5d calls, %4d unanswered, longest %5.2f s (%.2f s in the calm of the minute before)"
              .formatted(
                  fault.start() / 1e6,
                  fault.name(),
                  (fault.end() - fault.start()) / 1e6,
                  during.size(),
                  unanswered.size(),
                  longest / 1e6,
                  percentile(before, 1) / 1e6));
      if (fault.unnoticeable()) {
        unanswered.stream()
            .filter(excused.negate())
            .forEach(call -> verdict.broke(Promise.NO_REFUSAL, fault.name(), call));
        if (longest > usual + MAX_ADDED_MICROS) {
          Call slowest = during.stream().filter(c -> c.waitMicros() == longest).findFirst().get();
          verdict.broke(Promise.SHORT_WAIT, fault.name() + " took " + longest / 1e6, slowest);
        }
      } else if (fault.name().equals(Mishap.FLOOD.name())) {
        checkFlood(unanswered, verdict);
      }
    }
  }

  /// The calls that this fault was the first to meet. One that lasts into the next fault is cut off
  /// there and counts as answered, since either could be the cause of what followed.
  private static List<Call> during(Fault fault, List<Fault> faults, List<Call> calls) {
    List<Fault> earlier = faults.stream().filter(f -> f.start() < fault.start()).toList();
    long next =
        faults.stream()
            .mapToLong(Fault::start)
            .filter(start -> start > fault.start())
            .min()
            .orElse(Long.MAX_VALUE);
    return calls.stream()
        .filter(fault::overlaps)
        .filter(call -> !fault.unnoticeable() || !fault.urls().contains(call.url()))
        .filter(call -> call.start() < next && earlier.stream().noneMatch(f -> f.overlaps(call)))
        .map(call -> call.end() < next ? call : cutOff(call, next))
        .toList();
  }

  private static Call cutOff(Call call, long end) {
    Reply pending = Reply.problem(200, "still waiting when the next fault began");
    return new Call(
        call.kind(), call.url(), call.start(), end, call.batch(), call.question(), pending);
  }

  private static void checkTimeouts(List<Call> calls, List<Fault> faults, Verdict verdict) {
    List<Call> hasty =
        calls.stream()
            .filter(call -> call.kind() == Kind.HASTY)
            .filter(call -> faults.stream().noneMatch(fault -> excuses(fault, call)))
            .toList();
    verdict.note(
        "calls with a timeout of %d ms: %d, %d refused, longest %.2f s"
            .formatted(
                Http.HASTE.toMillis(),
                hasty.size(),
                hasty.stream().filter(call -> call.reply().refused()).count(),
                percentile(hasty, 1) / 1e6));
    hasty.stream()
        .filter(call -> call.waitMicros() > 1_000 * Http.HASTE.toMillis() + MAX_ADDED_MICROS)
        .forEach(call -> verdict.broke(Promise.SHORT_WAIT, "outlasted its timeout", call));
  }

  /// A gateway may have been stopped, and in a flood it can take seconds to accept a call. One that
  /// is only cut off from its peers has no excuse.
  private static boolean excuses(Fault fault, Call call) {
    String name = fault.name().toUpperCase(Locale.ROOT);
    boolean hit = fault.urls().contains(call.url()) && !name.contains("PARTITION");
    return fault.overlaps(call)
        && (hit || name.contains("EVERYWHERE") || name.equals(Mishap.FLOOD.name()));
  }

  private static void checkFlood(List<Call> unanswered, Verdict verdict) {
    if (unanswered.stream().noneMatch(call -> call.reply().refused())) {
      verdict.broke(Promise.OVERLOAD_REFUSED, "a flood provoked no refusal, so it shows nothing");
    }
    unanswered.stream()
        .filter(call -> !call.reply().refused())
        .forEach(call -> verdict.broke(Promise.OVERLOAD_REFUSED, "no reply in a flood", call));
  }

  private static void noteCauses(List<Call> calls, Verdict verdict) {
    Map<String, Long> causes =
        calls.stream()
            .map(Call::reply)
            .filter(Reply::unanswered)
            .map(r -> r.status() + " " + String.valueOf(r.body().detail()).replaceAll("\\d+", "#"))
            .collect(Collectors.groupingBy(cause -> cause, TreeMap::new, Collectors.counting()));
    causes.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(CAUSES_SHOWN)
        .forEach(e -> verdict.note("unanswered %d times: %s".formatted(e.getValue(), e.getKey())));
  }

  private static long percentile(List<Call> calls, double share) {
    long[] waits = calls.stream().mapToLong(Call::waitMicros).sorted().toArray();
    return waits.length == 0 ? 0 : waits[(int) Math.ceil(share * waits.length) - 1];
  }
}
