package reach.shard;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashMap;
import java.util.Map;
import reach.cluster.Role;
import reach.runtime.Host;
import reach.store.Store;
import reach.store.engine.state.SharedHeap;
import reach.store.engine.write.Headroom;
import reach.wire.FormatLevel;

/// The households that a node's replicas keep in its heap.
///
/// @param limit the most that the node has room for, in all its replicas together
/// @param byGroup for each replica that is open, or too large to open
/// @param numbers for each that is open, with the room that forgotten households have left. Only
///   their own group can use that.
/// @param others for each that is open, how many households would take as much heap as the rest of
///   its tables, which is mostly the segments' sizes. It is empty below the fourth
///   [level][FormatLevel].
public record HeldHouseholds(
    long limit,
    Map<Integer, Long> byGroup,
    Map<Integer, Long> numbers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Long> others) {
  /// What a node needs however few households it has.
  private static final long FIXED_BYTES = 96 << 20;

  /// Of the heap for each household, which takes 27 at most. The rest is for the slack, for the
  /// [allowance][#allowanceForOthers], and for the shares of [SharedHeap].
  private static final int BYTES_EACH = 46;

  /// A gateway on the same node needs room for the largest plan too.
  private static final int BYTES_EACH_BESIDE_A_GATEWAY = 64;

  /// Well under the 2^31 numbers that a store can give.
  private static final long MOST = 1_500_000_000;

  /// A node may pass its limit by one part in this many, since batches are under way as it fills.
  public static final int SLACK_DIVISOR = 16;

  /// Erasures and restores may take a node past its limit by one part in this many.
  private static final int OVERFULL_DIVISOR = 5;

  /// The rows of one batch, which alone can take a small node that far.
  private static final int BATCH_HOUSEHOLDS = 1_000_000;

  /// With less heap than this, and than so much for each household, a node would not stay up.
  private static final long LEAST_FIXED_BYTES = 56 << 20;

  private static final int LEAST_BYTES_EACH = 30;

  static final int TABLE_BYTES_A_HOUSEHOLD = Headroom.TABLE_BYTES_A_HOUSEHOLD;

  /// For replicas that have forgotten none.
  public HeldHouseholds(long limit, Map<Integer, Long> byGroup) {
    this(limit, byGroup, byGroup, Map.of());
  }

  static HeldHouseholds of(Host host, Replicas replicas) {
    Map<Integer, Long> byGroup = new HashMap<>(replicas.tooLarge());
    Map<Integer, Long> numbers = new HashMap<>();
    Map<Integer, Long> others = new HashMap<>();
    for (Replica replica : replicas.working()) {
      others.put(replica.claim().group(), replica.store().others());
      byGroup.put(replica.claim().group(), replica.store().households());
      numbers.put(replica.claim().group(), replica.store().householdNumbers());
    }
    return new HeldHouseholds(
        limitOf(host),
        byGroup,
        numbers,
        FormatLevel.current() >= FormatLevel.FOURTH ? others : Map.of());
  }

  /// One store's part of [#others].
  static long othersOf(Store store) {
    return store.otherTableBytes() / SharedHeap.HOUSEHOLD_BYTES;
  }

  /// How much [#others] a node can have beside its limit of households. That is an eighth of its
  /// heap, which by default holds the sizes of 40M segments in three replicas.
  public static long allowanceForOthers(long limit) {
    return limit / 9 * 2;
  }

  /// How many households' room this much [#others] takes.
  public static long displacedBy(long others, long limit) {
    return Math.max(0, others - allowanceForOthers(limit));
  }

  /// The [#limit] of this process.
  public static long limitOf(Host host) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    boolean gateway = host.config().self().has(Role.GATEWAY);
    long room = Math.max(heapBytes - FIXED_BYTES, heapBytes / 2);
    return Math.min(MOST, room / (gateway ? BYTES_EACH_BESIDE_A_GATEWAY : BYTES_EACH));
  }

  /// The disk that a group's replica needs to save its tables again.
  public long tableBytes(int group) {
    return TABLE_BYTES_A_HOUSEHOLD * byGroup.getOrDefault(group, 0L);
  }

  /// The most that this process can open at all.
  static long mostToOpen() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return Math.max(heapBytes - LEAST_FIXED_BYTES, heapBytes / 4) / LEAST_BYTES_EACH;
  }

  /// Whether not even an erasure or a restore may bring a node with this limit more households.
  public static boolean overfill(long households, long limit) {
    return households - limit > limit / OVERFULL_DIVISOR + BATCH_HOUSEHOLDS;
  }

  /// Whether a node must apply no more. That is past all that a leader lets through, so it takes
  /// blocks that were committed before the catalog knew this limit.
  static boolean exhaustHeap(long households, long limit) {
    return overfill(households - limit / SLACK_DIVISOR - BATCH_HOUSEHOLDS, limit);
  }

  /// Whether the node has stopped applying, or left a replica closed, for lack of heap.
  public boolean exhaustHeap() {
    return exhaustHeap(total(), limit) || !numbers.keySet().containsAll(byGroup.keySet());
  }

  /// How much of the limit is taken, from 0 up.
  double share() {
    return (double) total() / (double) limit;
  }

  private long total() {
    return sumOf(byGroup) + displacedBy(sumOf(others), limit);
  }

  private static long sumOf(Map<Integer, Long> byGroup) {
    return byGroup.values().stream().mapToLong(Long::longValue).sum();
  }
}
