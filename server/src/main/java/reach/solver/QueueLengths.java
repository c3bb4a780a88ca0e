package reach.solver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Finds a gateway whose queue of plans is clearly shorter than this one's. Planners who ask back
/// to back, each time at any gateway, would otherwise collect at the slowest. See
/// journal/uneven-gateways.md. Thread-safe.
final class QueueLengths {
  /// A smaller difference does not repay passing a plan on.
  static final int MARGIN = 4;

  private static final String METHOD = "solver.waiting";
  private static final Duration TRUSTED_FOR = Duration.ofMillis(250);

  private record Waiting(int plans) {}

  private record Report(Member gateway, int plans, Deadline stale) {}

  private final Routes routes;
  private final IntSupplier own;
  private final Map<String, Report> reports = new HashMap<>();
  private Deadline nextPoll;

  QueueLengths(Routes routes, IntSupplier own) {
    this.routes = routes;
    this.own = own;
    nextPoll = routes.scheduler().after(Duration.ZERO);
  }

  /// @param willing whether this gateway would take others' plans
  void serve(BooleanSupplier willing) {
    routes.transport.serve(
        METHOD,
        (_, _) ->
            Versioned.write(
                new Waiting(willing.getAsBoolean() ? own.getAsInt() : Integer.MAX_VALUE)));
  }

  /// The gateway to give one more plan to, if any. It never waits, and calls others only while
  /// plans queue here.
  Optional<Member> takeShorter() {
    int most = own.getAsInt() - MARGIN;
    if (most < 0) {
      return Optional.empty();
    }
    if (isPollDue()) {
      pollOne();
    }
    return take(most);
  }

  private synchronized boolean isPollDue() {
    boolean due = nextPoll.passed();
    if (due) {
      nextPoll = routes.scheduler().after(Timing.URGENT_PERIOD);
    }
    return due;
  }

  private void pollOne() {
    var others = new ArrayList<>(routes.manifest.gateways());
    others.removeIf(gateway -> gateway.name().equals(routes.self));
    if (others.isEmpty()) {
      return;
    }
    Member gateway = others.get(Math.floorMod(routes.scheduler().drawLot(), others.size()));
    Deadline stale = routes.scheduler().after(TRUSTED_FOR);
    var _ =
        routes
            .transport
            .call(gateway.rpc(), METHOD, new byte[0], stale)
            .thenApply(reply -> Versioned.read(reply, Waiting.class))
            .thenAccept(waiting -> note(new Report(gateway, waiting.plans, stale)));
  }

  private synchronized void note(Report report) {
    reports.put(report.gateway.name(), report);
  }

  private synchronized Optional<Member> take(int most) {
    reports.values().removeIf(report -> report.stale.passed());
    Optional<Report> shortest =
        reports.values().stream()
            .filter(report -> report.plans <= most)
            .min(Comparator.comparingInt(Report::plans));
    shortest.ifPresent(report -> note(new Report(report.gateway, report.plans + 1, report.stale)));
    return shortest.map(Report::gateway);
  }
}
