package reach.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.io.SafeFiles;
import reach.store.Store;
import reach.store.engine.LsmStore;

/// Runs a [Drill] in the background while a gateway or shard node starts. The node serves all the
/// while, and a drill that fails costs only speed.
///
/// Until the JVM has compiled a loop it counts each turn, and threads that share those counters
/// slow each other down. So one thread gets through that stage for far less than a burst of real
/// plans does. See journal/bugs/one-failure-costs-over-three-seconds.md.
public final class Rehearsal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /// A smaller heap has no room to spare.
  private static final long LEAST_HEAP_BYTES = 768L << 20;

  private static final Duration WORTH_WAITING = Duration.ofSeconds(10);

  private final Thread thread;
  private final Deadline patience;

  Rehearsal(Runnable work, Deadline patience) {
    this.patience = patience;
    thread = Thread.ofPlatform().name("rehearsal").daemon().start(work);
  }

  /// The caller must hold the lock of the data folder.
  public static Rehearsal start(NodeConfig config) {
    boolean plans = config.self().has(Role.GATEWAY);
    boolean stores = config.self().has(Role.SHARD);
    boolean wanted = (plans || stores) && Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES;
    Path folder = config.data().resolve("rehearsal");
    return new Rehearsal(
        wanted ? () -> drill(folder, plans, stores) : () -> {}, Deadline.after(WORTH_WAITING));
  }

  /// False once it has ended, or is held up by busy cores or a bad disk.
  public boolean isWorthWaitingFor() {
    return thread.isAlive() && !patience.passed();
  }

  /// Says whether it ran without a failure. It first deletes what a killed process left.
  static boolean drill(Path folder, boolean plans, boolean stores) {
    long start = System.nanoTime();
    try {
      SafeFiles.deleteTree(folder);
      try (Store store = LsmStore.open(folder, "rehearsal/0")) {
        var drill = new Drill(store, plans, stores);
        drill.fill();
        // Early, so that a node that is stopped or copied seldom has these files.
        SafeFiles.deleteTree(folder);
        drill.askAll();
      } finally {
        SafeFiles.deleteTree(folder);
      }
      LOG.info("rehearsed for {} ms", Duration.ofNanos(System.nanoTime() - start).toMillis());
      return true;
    } catch (IOException | RuntimeException | InternalError e) {
      // The last is how a mapped file fails, and would otherwise end the process.
      LOG.warn("the rehearsal failed, so the first plans may be slow: {}", e.toString());
      return false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
