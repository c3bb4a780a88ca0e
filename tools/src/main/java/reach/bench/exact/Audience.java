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
  private final byte[] batches;
  private final byte[] removing;
  private final long[] open;

  /// @param batches the live batches whose adds the snapshot holds
  /// @param removing those whose removals it holds
  Audience(PairIndex loaded, LivePairs live, BitSet batches, BitSet removing, Target target) {
    this.loaded = loaded;
    this.live = live;
    this.batches = live.flags(batches);
    this.removing = live.flags(removing);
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
        removed |= removing[LivePairs.batch(removals[next])] == 1;
      }
      if (!removed) {
        action.accept(household);
      }
    }
    for (long entry : live.entries(segment)) {
      if (batches[LivePairs.batch(entry)] == 1) {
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

  /// The distinct open households among the entries of these batches. It has no branch, since a
  /// wrong guess would keep the reads of `open` from overlapping.
  private int countOpen(long[] entries, byte[] among) {
    int count = 0;
    int last = -1;
    for (long entry : entries) {
      int household = LivePairs.household(entry);
      int held = among[LivePairs.batch(entry)];
      int change = (last ^ household) & -held;
      count += openBit(household) & ((change | -change) >>> 31);
      last ^= change;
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

  /// Covers the segment, and returns how many open households it held.
  public int cover(int segment) {
    long[] removals = live.removals(segment);
    int next = 0;
    int gain = 0;
    for (int household : loaded.members(segment)) {
      int removed = 0;
      for (; next < removals.length && LivePairs.household(removals[next]) == household; next++) {
        removed |= removing[LivePairs.batch(removals[next])];
      }
      gain += close(household, 1 - removed);
    }
    for (long entry : live.entries(segment)) {
      gain += close(LivePairs.household(entry), batches[LivePairs.batch(entry)]);
    }
    return gain;
  }

  /// Covers the household if `held` is 1, and returns 1 if that changed it.
  private int close(int household, int held) {
    int closed = openBit(household) & held;
    open[household >>> 6] ^= (long) closed << household;
    return closed;
  }

  /// Covers the segments, and returns how many open households they held.
  public long coverAll(int[] segments) {
    long reach = 0;
    for (int segment : segments) {
      reach += cover(segment);
    }
    return reach;
  }
}
