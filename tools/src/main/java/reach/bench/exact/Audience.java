package reach.bench.exact;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import reach.api.Target;

/// The households of a target that no pick covers yet, at one snapshot. For one thread.
public final class Audience {
  private final PairIndex loaded;
  private final LivePairs live;
  private final BitSet batches;
  private final BitSet removing;
  private final long[] open;

  /// @param batches the live batches whose adds the snapshot holds
  /// @param removing those whose removals it holds
  Audience(PairIndex loaded, LivePairs live, BitSet batches, BitSet removing, Target target) {
    this.loaded = loaded;
    this.live = live;
    this.batches = batches;
    this.removing = removing;
    open = new long[Math.ceilDiv(live.households(), Long.SIZE)];
    Arrays.fill(open, -1L);
    target.allOf().forEach(id -> keepOnly(List.of(id)));
    target.alternatives().forEach(this::keepOnly);
    for (int segment : Pool.known(loaded.source(), target.noneOf())) {
      cover(segment);
    }
  }

  private void keepOnly(List<String> ids) {
    long[] union = new long[open.length];
    for (int segment : Pool.known(loaded.source(), ids)) {
      forEachMember(segment, household -> union[household >>> 6] |= 1L << household);
    }
    for (int word = 0; word < open.length; word++) {
      open[word] &= union[word];
    }
  }

  private void forEachMember(int segment, IntConsumer action) {
    long[] removals = live.removals(segment);
    int next = 0;
    for (int household : loaded.members(segment)) {
      boolean removed = false;
      for (; next < removals.length && LivePairs.household(removals[next]) == household; next++) {
        removed |= removing.get(LivePairs.batch(removals[next]));
      }
      if (!removed) {
        action.accept(household);
      }
    }
    for (long entry : live.entries(segment)) {
      if (batches.get(LivePairs.batch(entry))) {
        action.accept(LivePairs.household(entry));
      }
    }
  }

  /// 1 if the household is in the target and not covered, else 0.
  public int openBit(int household) {
    return (int) (open[household >>> 6] >>> household) & 1;
  }

  /// The households that are in the target and not covered.
  public BitSet openHouseholds() {
    return BitSet.valueOf(open).get(0, live.households());
  }

  /// How many open households the segment holds.
  public int gain(int segment) {
    int gain = 0;
    for (int household : loaded.members(segment)) {
      gain += openBit(household);
    }
    return gain
        + countOpen(live.entries(segment), batches)
        - countOpen(live.removals(segment), removing);
  }

  /// The distinct open households among the entries of these batches.
  private int countOpen(long[] entries, BitSet among) {
    int count = 0;
    int last = -1;
    for (long entry : entries) {
      int household = LivePairs.household(entry);
      if (household != last && among.get(LivePairs.batch(entry))) {
        count += openBit(household);
        last = household;
      }
    }
    return count;
  }

  int households() {
    return live.households();
  }

  /// Whether a segment was loaded with a pair, or is in any live batch.
  boolean mayHavePairs(int segment) {
    return loaded.members(segment).length + live.entries(segment).length > 0;
  }

  /// A segment's open households, once each. The caller must not change the array.
  int[] openMembers(int segment) {
    IntArrayList members = new IntArrayList();
    forEachMember(
        segment,
        household -> {
          if (openBit(household) == 1 && (members.isEmpty() || members.topInt() != household)) {
            members.add(household);
          }
        });
    int[] all = loaded.members(segment);
    return members.equals(IntArrayList.wrap(all)) ? all : members.toIntArray();
  }

  public void cover(int segment) {
    forEachMember(segment, household -> open[household >>> 6] &= ~(1L << household));
  }

  /// Covers the segments, and returns how many open households they held.
  public long coverAll(int[] segments) {
    long reach = 0;
    for (int segment : segments) {
      reach += gain(segment);
      cover(segment);
    }
    return reach;
  }
}
