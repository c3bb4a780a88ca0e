package reach.solver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.runtime.Timing;
import reach.solver.CatchUp.Others;

/// Finds out whether the other gateways could take this one's work, by asking a few of them. It
/// keeps to those that reply, since a cold JVM pays much for each new connection. One thread asks.
///
/// A request is empty, and so is the reply unless that gateway's sizes are level with the replicas.
final class OtherGateways {
  private static final String METHOD = "solver.level";
  private static final int ASKED = 3;

  private final Routes routes;
  private final Map<Member, CompletableFuture<byte[]>> calls = new HashMap<>();
  private Deadline nextRound = Deadline.after(Duration.ZERO);
  private Others known = Others.UNKNOWN;

  OtherGateways(Routes routes, BooleanSupplier isLevel) {
    this.routes = routes;
    routes.transport.serve(METHOD, (_, _) -> new byte[isLevel.getAsBoolean() ? 1 : 0]);
  }

  /// They are level if at least half of those last asked were. The first gateway to recover from an
  /// outage must not get the work of all. It never waits, and asks again when that is due.
  Others state() {
    long level = calls.values().stream().filter(OtherGateways::saysLevel).count();
    boolean isOver = calls.values().stream().allMatch(CompletableFuture::isDone);
    if (!calls.isEmpty() && (isOver || 2 * level >= calls.size())) {
      known = 2 * level >= calls.size() ? Others.LEVEL : Others.BEHIND;
    }
    if (isOver && nextRound.passed()) {
      askAgain();
    }
    return known;
  }

  /// For when the answers are no longer needed, and so would be old by the next time.
  void forget() {
    calls.values().forEach(call -> call.cancel(false));
    calls.clear();
    known = Others.UNKNOWN;
  }

  private void askAgain() {
    List<Member> others = new ArrayList<>(routes.manifest.gateways());
    others.removeIf(gateway -> gateway.name().equals(routes.self));
    Collections.shuffle(others);
    calls.values().removeIf(CompletableFuture::isCompletedExceptionally);
    others.sort(Comparator.comparing(gateway -> !calls.containsKey(gateway)));
    calls.clear();
    for (Member gateway : others.subList(0, Math.min(ASKED, others.size()))) {
      Deadline deadline = Deadline.after(Timing.ATTEMPT_TIMEOUT);
      calls.put(gateway, routes.transport.call(gateway.rpc(), METHOD, new byte[0], deadline));
    }
    nextRound = Deadline.after(Timing.UPKEEP_PERIOD);
  }

  private static boolean saysLevel(CompletableFuture<byte[]> call) {
    return call.state() == Future.State.SUCCESS && call.resultNow().length > 0;
  }
}
