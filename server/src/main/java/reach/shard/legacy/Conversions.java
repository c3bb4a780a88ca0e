package reach.shard.legacy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.shard.ShardReport;
import reach.store.legacy.Conversion;

/// A node's replicas that wait to be converted from 0.3.0's format. They are converted one at a
/// time, which bounds the heap and the disk that it takes. Only [#state] may be called by any
/// thread but the [ReplicaManager]'s.
public final class Conversions {
  private static final Logger LOG = LoggerFactory.getLogger(Conversions.class);

  /// What the node reports.
  ///
  /// @param claims never verified, so they show that the data is here, but count as no copy
  /// @param stuck the groups whose last step found too little room, or a failing disk
  /// @param description for operators; empty if nothing is left to convert
  public record State(
      List<ShardReport.Claim> claims, List<Integer> stuck, Optional<String> description) {
    static final State NONE = new State(List.of(), List.of(), Optional.empty());
  }

  private record Waiting(Conversion conversion, int rank) {}

  private record Obstacle(String cause, Deadline retry) {}

  private final Host host;
  private final Map<Integer, Waiting> waiting = new TreeMap<>();
  private final Map<Integer, Obstacle> obstacles = new TreeMap<>();
  private int current = -1;
  private long finishedBytes;
  private Deadline nextLog;
  private volatile State state = State.NONE;

  public Conversions(Host host) {
    this.host = host;
    nextLog = host.scheduler().after(Duration.ZERO);
  }

  public State state() {
    return state;
  }

  public boolean has(int group) {
    return waiting.containsKey(group);
  }

  public List<Integer> groups() {
    return List.copyOf(waiting.keySet());
  }

  /// @param rank the lowest goes first
  public void add(int group, Conversion conversion, int rank) {
    waiting.put(group, new Waiting(conversion, rank));
    publish();
  }

  public void remove(int group) throws IOException {
    Waiting removed = waiting.remove(group);
    if (removed != null) {
      obstacles.remove(group);
      finishedBytes += removed.conversion.totalBytes();
      publish();
      removed.conversion.close();
    }
  }

  /// The group to work on: the one in hand until it ends or is stuck.
  public Optional<Integer> next() {
    return waiting.entrySet().stream()
        .filter(each -> isDue(each.getKey()))
        .min(Comparator.comparingInt(each -> each.getKey() == current ? -1 : each.getValue().rank))
        .map(Map.Entry::getKey);
  }

  private boolean isDue(int group) {
    Obstacle obstacle = obstacles.get(group);
    return obstacle == null || obstacle.retry.passed();
  }

  /// Converts a little of a group, and gives the new store's folder once that is whole. A fault of
  /// the disk puts the group off for a while; damage is thrown.
  public Optional<Path> step(int group) throws IOException {
    Conversion conversion = Optional.ofNullable(waiting.get(group)).orElseThrow().conversion;
    current = group;
    try {
      boolean more = conversion.step();
      obstacles.remove(group);
      return more ? Optional.empty() : Optional.of(conversion.result());
    } catch (IOException | UncheckedIOException failure) {
      String cause = String.valueOf(failure.getMessage());
      obstacles.put(group, new Obstacle(cause, host.scheduler().after(Timing.IDLE_PERIOD)));
      conversion.close();
      return Optional.empty();
    } finally {
      publish();
    }
  }

  private void publish() {
    if (waiting.isEmpty()) {
      state = State.NONE;
      return;
    }
    var claims = waiting.entrySet().stream().map(e -> claim(e.getKey(), e.getValue().conversion));
    String description = describe();
    state = new State(claims.toList(), List.copyOf(obstacles.keySet()), Optional.of(description));
    if (current >= 0 && nextLog.passed()) {
      nextLog = host.scheduler().after(Timing.LOG_PERIOD);
      LOG.info("This node is {}", description);
    }
  }

  private static ShardReport.Claim claim(int group, Conversion conversion) {
    long snapshot = conversion.snapshot();
    return new ShardReport.Claim(group, snapshot, snapshot, false, conversion.totalBytes());
  }

  private String describe() {
    long done = finishedBytes;
    long total = finishedBytes;
    for (Waiting each : waiting.values()) {
      done += each.conversion.convertedBytes();
      total += each.conversion.totalBytes();
    }
    return "converting its replicas from 0.3.0, %d%% done%s"
        .formatted(
            Math.min(99, 100 * done / Math.max(1, total)),
            obstacles.values().stream().findFirst().map(o -> ", but " + o.cause).orElse(""));
  }
}
