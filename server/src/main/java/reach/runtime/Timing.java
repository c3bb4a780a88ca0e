package reach.runtime;

import java.time.Duration;

/// The lengths of time that several protocols share. One that has a reason of its own stays beside
/// that reason.
public final class Timing {
  /// For a call that is answered from memory, and whose caller soon asks again.
  public static final Duration QUICK_TIMEOUT = Duration.ofSeconds(1);

  /// For something that the caller can do without. It outlasts an election.
  public static final Duration BRIEF_TIMEOUT = Duration.ofSeconds(2);

  /// For one attempt, after which a request that may have been lost is sent again. It outlasts
  /// several elections.
  public static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  /// For a call that may carry megabytes, or that must have time for a second attempt.
  public static final Duration LONG_TIMEOUT = Duration.ofSeconds(10);

  /// For a step that may take many attempts, such as a client's change to the data.
  public static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  /// How long a healthy log node may take to read or sync a few bytes.
  public static final Duration DISK_HEDGE_DELAY = Duration.ofMillis(120);

  /// How long a healthy leader may take to answer from its memory.
  public static final Duration LEADER_HEDGE_DELAY = Duration.ofMillis(150);

  /// For a node that passes a call on. It is longer, so that the node hedges its own call before it
  /// is hedged itself.
  public static final Duration RELAY_HEDGE_DELAY = Duration.ofMillis(250);

  /// The most that a delay grows to while all nodes are slow: half of the 3 s that a paused node
  /// may cost, since a call can meet it at two hops.
  public static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(1_500);

  /// Between looks at something that holds up a start or a recovery.
  public static final Duration URGENT_PERIOD = Duration.ofMillis(50);

  /// Before a step of background work that failed, or did not finish, is tried again.
  public static final Duration RETRY_PERIOD = Duration.ofMillis(100);

  /// Between steps of upkeep that usually find nothing to do.
  public static final Duration UPKEEP_PERIOD = Duration.ofMillis(500);

  /// Between checks that each cost a call to another node.
  public static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  /// Between checks for something that is rare, and can wait.
  public static final Duration IDLE_PERIOD = Duration.ofSeconds(5);

  /// Between lines of the log about one lasting trouble.
  public static final Duration LOG_PERIOD = Duration.ofSeconds(10);

  /// The longest gap between the leader's rounds of heartbeats that an election or a slow round
  /// explains. After it, what earlier rounds found is out of date.
  public static final Duration MAX_HEARTBEAT_GAP = Duration.ofSeconds(5);

  /// How long a recovery holds out for every node, since nodes that start together come up within a
  /// few seconds of each other.
  public static final Duration WAIT_FOR_ALL = Duration.ofSeconds(3);

  /// How long a list of the shard nodes that hold no replica is used. Making one reads every
  /// group's placement, and an old one only spreads the work less well.
  public static final Duration SPARES_TRUSTED = Duration.ofSeconds(2);

  /// The rest that each long poll costs, so that a node makes or gets 2,500 a second at most. When
  /// snapshots come faster than that allows, each reply brings several.
  public static final Duration SPACING_PER_POLL = Duration.ofNanos(400_000);

  /// The longest that the leader keeps a new snapshot from the replicas.
  public static final Duration LONGEST_TICK = Duration.ofMillis(200);

  private Timing() {}
}
