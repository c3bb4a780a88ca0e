package reach.runtime;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import reach.cluster.Member;

/// Repeats the calls of a round through another voter, for the nodes whose last direct call failed.
/// A voter gets no detour, since Raft takes none: one that the leader misses is down. Safe to share
/// between threads.
final class Detours {
  private final Host host;

  /// For each such node, how many detours to it have failed. That picks the voter.
  private final Map<String, Integer> failures = new ConcurrentHashMap<>();

  Detours(Host host) {
    this.host = host;
  }

  /// The first reply by either way. It fails once both have.
  CompletableFuture<byte[]> race(
      String node,
      CompletableFuture<byte[]> direct,
      Function<Member, CompletableFuture<byte[]>> through) {
    Integer turn = failures.get(node);
    var _ =
        direct.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                failures.remove(node);
              } else {
                failures.putIfAbsent(node, 0);
              }
            });
    if (turn == null || host.voters().get().includes(node)) {
      return direct;
    }
    List<Member> voters =
        host.voters().all().stream().filter(voter -> !voter.name().equals(host.name())).toList();
    if (voters.isEmpty()) {
      return direct;
    }
    CompletableFuture<byte[]> detour =
        through.apply(voters.get(Math.floorMod(turn, voters.size())));
    CompletableFuture<byte[]> either =
        detour.exceptionallyCompose(
            _ -> {
              failures.replace(node, turn, turn + 1);
              return direct;
            });
    var _ = direct.thenAccept(either::complete);
    return either;
  }
}
