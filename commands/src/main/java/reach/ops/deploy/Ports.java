package reach.ops.deploy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.ops.blueprint.LocalRoles;

/// Checks that ports are free before a node is started on them.
public final class Ports {
  /// Below the range from which systems pick the local ports of outgoing connections.
  private static final int LOWEST = 20_000;

  private static final int HIGHEST = 32_000;

  private Ports() {}

  /// The first of enough consecutive loopback ports for a cluster, all free just now.
  public static int findFree(int nodes) {
    int count = nodes * Member.PORTS;
    return IntStream.generate(() -> ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count))
        .limit(200)
        .filter(
            first ->
                IntStream.range(first, first + count).allMatch(p -> isFree(LocalRoles.HOST, p)))
        .findFirst()
        .orElseThrow(() -> new Refusal(Reason.CONFLICT, "found no " + count + " free ports"));
  }

  /// Waits a little, since a node that was just killed holds its ports until its last thread ends.
  static void requireFree(Member member, String bind, Deadline deadline, String advice)
      throws InterruptedException {
    for (int port = member.port(); port < member.port() + Member.PORTS; port++) {
      while (!isFree(bind, port)) {
        if (deadline.passed()) {
          throw new Refusal(
              Reason.CONFLICT,
              "%s needs port %d of %s, which is in use or not allowed; %s"
                  .formatted(member.name(), port, bind, advice));
        }
        Thread.sleep(Duration.ofMillis(100));
      }
    }
  }

  private static boolean isFree(String bind, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(bind, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
