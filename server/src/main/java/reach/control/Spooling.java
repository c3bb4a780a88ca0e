package reach.control;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.SpoolOrder;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.rpc.Refusals;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// Keeps a replica that is missing or far behind from holding the whole log, by having the old
/// blocks replaced by [spools][reach.manifest.Spool] for its group. Log nodes take turns to write
/// them, one at a time.
final class Spooling {
  private static final Logger LOG = LoggerFactory.getLogger(Spooling.class);

  /// A replica that keeps up has flushed a block of this age.
  private static final long FLUSHED_MILLIS = 10_000;

  /// Spools are written once a block is this old, so each order takes in ten seconds or more.
  private static final long DUE_MILLIS = 2 * FLUSHED_MILLIS;

  /// A spool for a whole set saves no disk. It is written only to shorten a log of this many
  /// blocks.
  private static final int MANY_BLOCKS = 10_000;

  /// A log of this size burdens no disk.
  private static final long SMALL_BYTES = 8 << 20;

  private final Host host;
  private CompletableFuture<?> writing = CompletableFuture.completedFuture(null);
  private Deadline nextOrder;
  private int orders;

  Spooling(Host host) {
    this.host = host;
    nextOrder = host.scheduler().after(Duration.ZERO);
  }

  /// Sends an order if one is due, and does not wait for it.
  void update(Observation observation) {
    if (writing.state() == Future.State.FAILED) {
      // Each attempt may leave a file on some log nodes for a minute.
      nextOrder = host.scheduler().after(Timing.IDLE_PERIOD);
      LOG.info("A spool will be tried again: {}", Refusals.of(writing.exceptionNow()).detail());
      writing = CompletableFuture.completedFuture(null);
    }
    if (writing.state() != Future.State.SUCCESS || !nextOrder.passed()) {
      return;
    }
    List<Member> writers =
        observation.layout().ring(Role.LOG).stream()
            .filter(node -> observation.keepsBlocks(node.name()))
            .toList();
    if (!writers.isEmpty()) {
      plan(observation)
          .ifPresent(order -> send(order, writers.get(Math.floorMod(orders++, writers.size()))));
    }
  }

  private void send(SpoolOrder order, Member writer) {
    Deadline deadline = host.scheduler().after(Timing.STEP_TIMEOUT);
    writing =
        host.transport().call(writer.rpc(), SpoolOrder.METHOD, Versioned.write(order), deadline);
  }

  /// There is none while some group has no verified copy of the old blocks. So no change rests on
  /// spools alone, which voters that are restored from old disks would take for garbage.
  static Optional<SpoolOrder> plan(Observation observation) {
    BlockPage log = observation.manifest().log();
    long now = observation.progress().timeMillis();
    if (observation.layout().view().level() < FormatLevel.THIRD
        || lastBornBy(now - DUE_MILLIS, log) == log.after()) {
      return Optional.empty();
    }
    long through = lastBornBy(now - FLUSHED_MILLIS, log);
    List<Integer> behind =
        observation
            .groups()
            .filter(group -> Truncation.coveredThrough(observation, group) < through)
            .boxed()
            .toList();
    boolean saves =
        observation.layout().sets().all().stream()
                .allMatch(set -> behind.stream().filter(set::has).count() < set.size())
            || log.blocks().size() >= MANY_BLOCKS;
    boolean copied =
        behind.stream()
            .filter(group -> !observation.isBeingBuilt(group))
            .allMatch(
                group ->
                    observation.copies(group).stream().anyMatch(copy -> copy.flushed() >= through));
    return !behind.isEmpty() && saves && copied && !canWaitFor(behind, observation)
        ? Optional.of(
            new SpoolOrder(
                observation.progress().epoch(),
                observation.layout().view().version(),
                through,
                behind))
        : Optional.empty();
  }

  /// While a small log does not grow, replicas that run are left to catch up. A spool would only
  /// compete with them for a slow link.
  private static boolean canWaitFor(List<Integer> behind, Observation observation) {
    BlockPage log = observation.manifest().log();
    long due = observation.progress().timeMillis() - DUE_MILLIS;
    return log.blocks().stream()
            .noneMatch(block -> block.addsPairs() && block.id().bornMillis() > due)
        && log.blocks().stream().mapToLong(Block::bytes).sum() < SMALL_BYTES
        && behind.stream()
            .flatMap(group -> observation.layout().placement(group).keepers().stream())
            .allMatch(observation.answers()::containsKey);
  }

  /// The last snapshot before the first block that was born later. Empty blocks have no age.
  private static long lastBornBy(long millis, BlockPage log) {
    long last = log.after();
    for (int i = 0; i < log.blocks().size(); i++) {
      Block block = log.blocks().get(i);
      if (block.addsPairs()) {
        if (block.id().bornMillis() > millis) {
          break;
        }
        last = log.snapshotAt(i);
      }
    }
    return last;
  }
}
