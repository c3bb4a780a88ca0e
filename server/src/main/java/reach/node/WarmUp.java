package reach.node;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.backup.ErasureSaver;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.client.ManifestClient;
import reach.names.Dictionary;
import reach.rpc.Transport;
import reach.runtime.Retry;
import reach.runtime.Timing;
import reach.solver.Routes;

/// What a gateway does before it reports ready: it reads every name, and connects to the log and
/// shard nodes that it will call, so that the first requests pay for neither. It also fetches the
/// keys of the backups' places, since the gateway that has them may be restarted next.
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private final Thread thread;
  private volatile boolean done;

  private WarmUp(
      Dictionary dictionary,
      ManifestClient manifest,
      Routes routes,
      Transport transport,
      ErasureSaver erasures) {
    thread =
        Thread.ofVirtual()
            .name("warm-up")
            .unstarted(() -> run(dictionary, manifest, routes, transport, erasures));
  }

  static WarmUp start(
      Dictionary dictionary,
      ManifestClient manifest,
      Routes routes,
      Transport transport,
      ErasureSaver erasures) {
    WarmUp warmUp = new WarmUp(dictionary, manifest, routes, transport, erasures);
    warmUp.thread.start();
    return warmUp;
  }

  boolean done() {
    return done;
  }

  private void run(
      Dictionary dictionary,
      ManifestClient manifest,
      Routes routes,
      Transport transport,
      ErasureSaver erasures) {
    try {
      while (!catchUp(dictionary, manifest, erasures)) {
        Thread.sleep(Retry.LATER);
      }
    } catch (InterruptedException _) {
      return;
    }
    // A peer that is down is no reason to stay unready, so failures are ignored.
    Deadline deadline = Deadline.after(Timing.ATTEMPT_TIMEOUT);
    CompletableFuture<?>[] pings =
        Stream.concat(
                manifest.layout().ring(Role.LOG).stream().map(Member::rpc),
                routes.firstHops().stream())
            .map(peer -> transport.ping(peer, deadline))
            .toArray(CompletableFuture[]::new);
    done = CompletableFuture.allOf(pings).handle((_, _) -> true).join();
  }

  private static boolean catchUp(
      Dictionary dictionary, ManifestClient manifest, ErasureSaver erasures) {
    try {
      manifest.head(Deadline.after(Timing.ATTEMPT_TIMEOUT));
      dictionary.sync(Deadline.after(Timing.ATTEMPT_TIMEOUT));
      var _ = erasures.fetchKeys(Timing.ATTEMPT_TIMEOUT);
      return true;
    } catch (Refusal refusal) {
      LOG.info(
          "not ready yet, with {} names read: {}", dictionary.names().size(), refusal.detail());
      return false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
