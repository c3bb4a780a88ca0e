package reach.catalog.voter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.runtime.Host;

/// Measures a voter's [Links], by asking nodes to call it back. Raft and the heartbeats use only
/// connections that the leader opens, so they do not show whether it can be called.
///
/// It also keeps open the connections that a voter needs when it takes the lead.
public final class LinkProbe {
  private static final String METHOD = "catalog.call-back";
  private static final int ASKED_PER_ROLE = 8;

  private final Host host;
  private final Function<Role, List<Member>> ring;

  /// @param ring a role's nodes, in the same order on every voter
  LinkProbe(Host host, Function<Role, List<Member>> ring) {
    this.host = host;
    this.ring = ring;
  }

  /// Every node's part.
  public static void serve(Host host) {
    host.transport()
        .serve(
            METHOD,
            (request, deadline, answer) ->
                callBack(host, new String(request, UTF_8), deadline).thenRun(answer),
            (_, _) -> new byte[0]);
  }

  private static CompletableFuture<?> callBack(Host host, String name, Deadline deadline) {
    Member voter =
        host.voters().all().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(() -> new Refusal(Reason.MALFORMED, name + " is not a voter"));
    return host.transport().ping(voter.rpc(), deadline);
  }

  /// Begins a measurement, and returns what waits for its result.
  Supplier<Links> begin(Deadline end) {
    List<Member> asked = Stream.of(Role.values()).flatMap(this::asked).distinct().toList();
    var calls = asked.stream().map(node -> call(node, end)).toList();
    return () -> {
      calls.forEach(call -> host.scheduler().await(call, end));
      return Links.to(
          IntStream.range(0, asked.size())
              .filter(i -> calls.get(i).state() == CompletableFuture.State.SUCCESS)
              .mapToObj(asked::get)
              .toList());
    };
  }

  /// Where there are deputies, all other nodes reach the leader through them, so a few of those do.
  private Stream<Member> asked(Role role) {
    if (role == Role.CATALOG) {
      return host.voters().all().stream();
    }
    List<Member> deputies = host.deputies().all();
    if (deputies.isEmpty()) {
      return ring.apply(role).stream();
    }
    return role == Role.LOG ? deputies.stream() : ring.apply(role).stream().limit(ASKED_PER_ROLE);
  }

  private CompletableFuture<byte[]> call(Member node, Deadline end) {
    return node.name().equals(host.name())
        ? CompletableFuture.completedFuture(new byte[0])
        : host.transport().call(node.rpc(), METHOD, host.name().getBytes(UTF_8), end);
  }
}
