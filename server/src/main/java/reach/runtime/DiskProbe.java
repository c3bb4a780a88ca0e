package reach.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;

/// Finds out whether a role's disk works, by making and syncing an empty file now and then.
///
/// The role's own writes cannot tell. One that hangs never fails, and a node whose data has moved
/// away makes none.
public final class DiskProbe implements AutoCloseable {
  /// A disk that is only busy answers well within this.
  private static final Duration HUNG_AFTER = Duration.ofSeconds(10);

  private final Host host;
  private final String folder;
  private final Loop loop;
  private volatile boolean failed;
  private volatile @Nullable Deadline due;

  private DiskProbe(Host host, String folder) {
    this.host = host;
    this.folder = folder;
    loop = new Loop(host.scheduler(), "probe-" + folder);
  }

  /// @param folder the role's, in the node's data folder. It may be a volume of its own.
  public static DiskProbe start(Host host, String folder) {
    var probe = new DiskProbe(host, folder);
    probe.loop.start(probe::probe);
    return probe;
  }

  /// Never blocks.
  public boolean isFailing() {
    Deadline waiting = due;
    return failed || (waiting != null && waiting.passed());
  }

  private Duration probe() throws IOException {
    Disk disk = host.disk();
    Path data = host.config().data();
    due = host.scheduler().after(HUNG_AFTER);
    try {
      Path parent = disk.list(data).contains(folder) ? data.resolve(folder) : data;
      disk.probe(parent.resolve(folder + ".probe"));
      failed = false;
      return Timing.IDLE_PERIOD;
    } catch (IOException e) {
      failed = true;
      throw e;
    } finally {
      due = null;
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
