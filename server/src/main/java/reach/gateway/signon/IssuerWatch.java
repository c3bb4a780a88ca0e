package reach.gateway.signon;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Command;
import reach.manifest.SignOn;
import reach.manifest.client.ManifestClient;
import reach.runtime.Timing;

/// Keeps the catalog's copy of the issuer's keys up to date: each minute, and when a JWT matches
/// none of them. While the issuer cannot be read, the last keys stay in force.
public final class IssuerWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IssuerWatch.class);
  private static final Duration PERIOD = Duration.ofMinutes(1);

  /// Anyone can send a forged JWT. So these bound the calls to the issuer that a flood of them
  /// causes, and the places that it holds in the gateway's queues.
  private static final Duration REST = Duration.ofSeconds(1);

  private static final int MOST_WAITING = 8;

  private final ManifestClient manifest;
  private final Semaphore wanted = new Semaphore(0);
  private final Semaphore places = new Semaphore(MOST_WAITING);
  private final AtomicReference<CountDownLatch> nextRead =
      new AtomicReference<>(new CountDownLatch(1));
  private final Thread thread = Thread.ofVirtual().name("issuer").unstarted(this::run);
  private volatile Deadline recentUntil = Deadline.after(Duration.ZERO);
  private volatile boolean isFailing;
  private volatile boolean isClosed;

  public IssuerWatch(ManifestClient manifest) {
    this.manifest = manifest;
  }

  public void start() {
    thread.start();
  }

  /// Waits for a read that begins after this call, whether or not that succeeds. If too many wait,
  /// a recent read will do, and otherwise it refuses as `OVERLOADED`.
  public void awaitRead(Deadline deadline) {
    if (!places.tryAcquire()) {
      if (recentUntil.passed() && !isFailing) {
        throw new Refusal(Reason.OVERLOADED, "this gateway is asking the issuer for new keys");
      }
      return;
    }
    try {
      CountDownLatch read = nextRead.get();
      wanted.release();
      Duration most = deadline.atMost(Discovery.TIMEOUT.plus(REST)).remaining();
      if (!read.await(most.toNanos(), TimeUnit.NANOSECONDS)) {
        deadline.check("the issuer's keys");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    } finally {
      places.release();
    }
  }

  private void run() {
    try {
      while (!isClosed) {
        var _ = wanted.tryAcquire(PERIOD.toNanos(), TimeUnit.NANOSECONDS);
        wanted.drainPermits();
        CountDownLatch done = nextRead.getAndSet(new CountDownLatch(1));
        read();
        recentUntil = Deadline.after(REST.multipliedBy(2));
        done.countDown();
        Thread.sleep(REST);
      }
    } catch (InterruptedException _) {
      // The gateway is stopping.
    }
  }

  private void read() {
    SignOn known = manifest.layout().view().signOn();
    if (known == null) {
      return;
    }
    try {
      SignOn.Published found = Discovery.of(known.issuer());
      if (!found.equals(known.published())) {
        var note = new Command.NoteIssuer(known.issuer(), known.published(), found);
        var _ = manifest.submit(note, Deadline.after(Timing.LONG_TIMEOUT));
        LOG.info(
            "The issuer's keys or endpoints have changed. It has {} keys", found.keys().size());
      } else if (isFailing) {
        LOG.info("The issuer answers again");
      }
      isFailing = false;
    } catch (RuntimeException failure) {
      if (!isFailing && !isClosed) {
        LOG.warn("The issuer's last known keys stay in force: {}", failure.getMessage());
      }
      isFailing = true;
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
