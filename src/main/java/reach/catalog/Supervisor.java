package reach.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Refusal;

/// Keeps one [Replica] running: checks the disk, takes it through the [Gate], checkpoints it, and
/// starts over after any failure.
final class Supervisor implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration RESTART_PAUSE = Duration.ofMillis(500);
  private static final Duration SCRUB_GAP = Duration.ofSeconds(5);
  private static final Duration COMPLAINT_GAP = Duration.ofSeconds(15);

  private final Peers peers;
  private final Machine machine;
  private final byte[] initial;
  private final Tuning tuning;
  private final Runnable beforeLoss;
  private final String name;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile @Nullable Replica current;
  private Deadline quietUntil = Deadline.after(Duration.ZERO);

  Supervisor(Peers peers, Machine machine, Tuning tuning, Runnable beforeLoss) {
    this.beforeLoss = beforeLoss;
    this.peers = peers;
    this.machine = machine;
    this.initial = machine.save();
    this.tuning = tuning;
    this.name = peers.config().self().name();
  }

  Optional<Replica> replica() {
    return Optional.ofNullable(current);
  }

  void stop() {
    stopped.countDown();
  }

  @Override
  public void run() {
    Path dir = VoterDisk.folder(peers.config());
    do {
      try (VoterDisk disk = VoterDisk.open(dir, peers.config().clusterId());
          Replica replica = new Replica(peers, disk, machine, initial)) {
        try {
          current = replica;
          passGate(replica);
          serve(replica);
        } finally {
          current = null;
        }
      } catch (IOException | RuntimeException e) {
        complain("the catalog's voter %s is starting over: %s".formatted(name, e));
      }
    } while (rest(RESTART_PAUSE));
  }

  private void passGate(Replica replica) throws IOException {
    Deadline patience = Deadline.after(tuning.patience());
    do {
      if (!replica.hasFloor()) {
        if (tryToEnter(replica, !patience.passed())) {
          patience = Deadline.after(tuning.patience());
        }
      } else if (patience.passed() && replica.leader().isEmpty()) {
        // The only voter whose log reaches the floor may have died since the poll.
        tryToEnter(replica, false);
        patience = Deadline.after(tuning.patience());
      }
      replica.openIfCaughtUp();
      tend(replica);
    } while (!replica.isOpen() && rest(TICK));
  }

  private void serve(Replica replica) throws IOException {
    replica.warmUpElections();
    String leader = "";
    Deadline scrub = Deadline.after(SCRUB_GAP);
    while (rest(TICK)) {
      tend(replica);
      if (scrub.passed()) {
        replica.disk().scrub();
        scrub = Deadline.after(SCRUB_GAP);
      }
      String now = replica.leader();
      if (!now.isEmpty() && !now.equals(leader)) {
        leader = now;
        LOG.info("the catalog's voter {} has caught up, and {} leads", name, leader);
      }
    }
  }

  private void tend(Replica replica) throws IOException {
    replica.checkHealth();
    replica.stepDownIfUnheard();
    if (replica.checkpointDue(tuning)) {
      replica.checkpoint();
    }
  }

  private boolean tryToEnter(Replica replica, boolean patient) throws IOException {
    Gate gate = new Gate(peers.config().voters().size(), false);
    List<Report> reports = poll(replica, 0);
    Gate.Verdict verdict = ask(gate, replica, reports, patient);
    if (verdict instanceof Gate.Wait && !patient && replica.disk().acceptsLoss()) {
      verdict = ask(new Gate(gate.voters(), true), replica, reports, false);
      if (verdict instanceof Gate.Enter && !announceLoss()) {
        return false;
      }
    }
    if (verdict instanceof Gate.Enter(Floor floor)) {
      replica.enter(floor);
      return true;
    }
    if (!patient) {
      complain(
          "the catalog's voter %s cannot rule out lost writes, and waits. %d of %d voters answer: %s. Start the others, or see %s in docs/catalog.md"
              .formatted(
                  name,
                  reports.size(),
                  gate.voters(),
                  reports.stream().map(Report::standing).toList(),
                  VoterDisk.ACCEPT_LOSS));
    }
    return false;
  }

  private Gate.Verdict ask(Gate gate, Replica replica, List<Report> reports, boolean patient)
      throws IOException {
    Gate.Verdict verdict = gate.decide(reports, patient);
    return verdict instanceof Gate.Fence fence
        ? gate.afterFence(fence, poll(replica, fence.term()))
        : verdict;
  }

  private boolean announceLoss() {
    try {
      beforeLoss.run();
      return true;
    } catch (Refusal refusal) {
      complain("the catalog's voter %s waits: %s".formatted(name, refusal.detail()));
      return false;
    }
  }

  private List<Report> poll(Replica replica, long fenceTerm) throws IOException {
    List<Report> reports = new ArrayList<>(peers.poll(fenceTerm));
    reports.add(replica.report(fenceTerm));
    return reports;
  }

  private void complain(String message) {
    if (quietUntil.passed()) {
      quietUntil = Deadline.after(COMPLAINT_GAP);
      LOG.warn(message);
    }
  }

  /// Waits, and returns whether to go on.
  private boolean rest(Duration pause) {
    try {
      return !stopped.await(pause.toMillis(), MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
