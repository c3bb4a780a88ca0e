package reach.node;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// The time of day by the middle one of the voters' clocks, so that one wrong clock does not move
/// it. The others' last readings run on by this node's monotonic clock, so telling the time never
/// waits. Safe to share between threads.
final class VotersClock implements InstantSource {
  private static final String METHOD = "voter.time";

  record Time(long millis) {}

  /// A clock showed `millis` at some moment between the other two.
  private record Reading(long millis, long askedNanos, long heardNanos) {}

  private final Host host;
  private final InstantSource own;
  private final Map<String, Reading> readings = new ConcurrentHashMap<>();

  private VotersClock(Host host, InstantSource own) {
    this.host = host;
    this.own = own;
  }

  static VotersClock serve(Host host, InstantSource own) {
    host.transport().serve(METHOD, (_, _) -> Versioned.write(new Time(own.millis())));
    return new VotersClock(host, own);
  }

  /// Asks the other voters, without waiting for them. Returns how long to pause.
  Duration poll() {
    if (host.voters().includesSelf()) {
      others().forEach(this::ask);
    }
    return Timing.UPKEEP_PERIOD;
  }

  private void ask(Member voter) {
    long askedNanos = nanos();
    Deadline deadline = host.scheduler().after(Timing.QUICK_TIMEOUT);
    var _ =
        host.transport()
            .call(voter.rpc(), METHOD, new byte[0], deadline)
            .thenApply(reply -> Versioned.read(reply, Time.class).millis())
            .thenAccept(
                millis -> readings.put(voter.name(), new Reading(millis, askedNanos, nanos())));
  }

  /// It is exactly this node's own time, as long as the readings allow for that.
  @Override
  public Instant instant() {
    long nowNanos = nanos();
    var mine = new Reading(own.millis(), nowNanos, nowNanos);
    List<Reading> all =
        Stream.concat(
                Stream.of(mine),
                others().flatMap(voter -> Stream.ofNullable(readings.get(voter.name()))))
            .toList();
    long earliest = middle(all, Reading::heardNanos, nowNanos);
    long latest = middle(all, Reading::askedNanos, nowNanos);
    return Instant.ofEpochMilli(Math.clamp(mine.millis(), earliest, latest));
  }

  /// Of two in the middle it takes the earlier, which ends no valid token.
  private static long middle(List<Reading> all, ToLongFunction<Reading> readAt, long nowNanos) {
    long[] millis =
        all.stream()
            .mapToLong(each -> each.millis() + (nowNanos - readAt.applyAsLong(each)) / 1_000_000)
            .sorted()
            .toArray();
    return millis[(millis.length - 1) / 2];
  }

  private Stream<Member> others() {
    return host.voters().get().seated().stream().filter(voter -> !voter.name().equals(host.name()));
  }

  private long nanos() {
    return host.scheduler().clock().nanos();
  }
}
