package reach.solver;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.rpc.Refusals;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Compares how long gateways would keep a new plan waiting. Planners who ask back to back collect
/// at one, where plans would pass their deadline while another could start them soon. See
/// journal/bugs/like-segments-outlast-the-30-seconds.md.
final class Backlogs {
  /// Shorter waits keep the promise. They include a cold start's, which passing plans on lengthens.
  static final Duration LONG = Duration.ofSeconds(5);

  /// Release 0.7.0 refuses the call, and so is passed no plans.
  private static final String METHOD = "solver.backlog";

  private record Backlog(long millis) {}

  private final Routes routes;
  private final Supplier<Duration> own;

  Backlogs(Routes routes, Supplier<Duration> own) {
    this.routes = routes;
    this.own = own;
    routes.transport.serve(METHOD, (_, _) -> Versioned.write(new Backlog(own.get().toMillis())));
  }

  /// If the wait here is long, asks one other gateway, and returns it if its wait is shorter.
  Optional<Member> findShorter(Deadline deadline) {
    Duration here = own.get();
    if (here.compareTo(LONG) < 0) {
      return Optional.empty();
    }
    List<Member> others =
        routes.manifest.gateways().stream()
            .filter(gateway -> !gateway.name().equals(routes.self))
            .toList();
    if (others.isEmpty()) {
      return Optional.empty();
    }
    Member other = others.get(ThreadLocalRandom.current().nextInt(others.size()));
    Deadline soon = deadline.atMost(Timing.QUICK_TIMEOUT);
    try {
      byte[] reply = Refusals.await(routes.transport.call(other.rpc(), METHOD, new byte[0], soon));
      return Versioned.read(reply, Backlog.class).millis() < here.toMillis()
          ? Optional.of(other)
          : Optional.empty();
    } catch (Refusal _) {
      return Optional.empty();
    }
  }
}
