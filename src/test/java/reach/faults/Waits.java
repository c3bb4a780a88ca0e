package reach.faults;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reach.faults.Event.Call;
import reach.faults.Event.Fault;
import reach.faults.Event.Kind;

/// Reports what faults cost, and checks that one dead or paused node goes unnoticed.
final class Waits {
  private static final long MAX_ADDED_MICROS = 3_000_000;
  private static final int CAUSES_SHOWN = 8;

  private Waits() {}

  static void check(List<Call> all, List<Fault> faults, Verdict verdict) {
    List<Call> calls = all.stream().filter(call -> call.kind() != Kind.HANG_UP).toList();
    List<Call> calm =
        calls.stream()
            .filter(call -> call.kind() == Kind.ASK && call.reply().ok())
            .filter(call -> faults.stream().noneMatch(fault -> fault.overlaps(call)))
            .toList();
    long usual = percentile(calm, 0.99);
    verdict.note(
        "planners' waits outside recorded faults: median %.3f s, p99 %.3f s, longest %.3f s"
            .formatted(percentile(calm, 0.5) / 1e6, usual / 1e6, percentile(calm, 1) / 1e6));
    noteCauses(calls, verdict);
    for (Fault fault : faults) {
      List<Call> during =
          calls.stream()
              .filter(fault::overlaps)
              .filter(call -> !fault.unnoticeable() || !fault.urls().contains(call.url()))
              .filter(call -> faults.stream().filter(other -> other.overlaps(call)).count() == 1)
              .toList();
      List<Call> refused = during.stream().filter(call -> call.reply().unanswered()).toList();
      long longest = percentile(during, 1);
      verdict.note(
          "%7.1f s  %-48s whole after %5.1f s; %5d calls, %4d unanswered, longest %5.2f s"
              .formatted(
                  fault.start() / 1e6,
                  fault.name(),
                  (fault.end() - fault.start()) / 1e6,
                  during.size(),
                  refused.size(),
                  longest / 1e6));
      if (fault.unnoticeable()) {
        refused.forEach(call -> verdict.broke(Promise.NO_REFUSAL, fault.name(), call));
        if (longest > usual + MAX_ADDED_MICROS) {
          Call slowest = during.stream().filter(c -> c.waitMicros() == longest).findFirst().get();
          verdict.broke(Promise.SHORT_WAIT, fault.name() + " took " + longest / 1e6, slowest);
        }
      }
    }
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
