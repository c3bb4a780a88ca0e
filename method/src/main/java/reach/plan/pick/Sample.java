package reach.plan.pick;

import java.util.Arrays;
import reach.sketch.Arc;

/// The target's households on an arc from the circle's start, as one draw showed them.
///
/// Some segments are *fixed* as the plan's first picks. The groups leave their households out of
/// the sketch, so fixed picks take no room however much they overlap. The others are *open*.
///
/// @param staged whether more is fixed than the request included
/// @param fixedCovers the sampled households that each fixed pick was first to cover
/// @param census of the open households, on the arc or a part of it
/// @param slices for each household in the sketch, by its number
/// @param capped the rows that the cap left out
/// @param cutShort whether the arc ends early, as the sketch had no more room
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Sample(
    Arc arc,
    int[] fixed,
    boolean staged,
    long[] fixedCovers,
    Census census,
    byte[] slices,
    long capped,
    boolean cutShort) {
  public double rate() {
    return arc.rate();
  }

  public boolean isWhole() {
    return arc.isWhole();
  }

  /// The sketch's households have the numbers below this.
  public int numbered() {
    return slices.length;
  }

  public long fixedCovered() {
    return Arrays.stream(fixedCovers).sum();
  }

  /// The open households on the whole circle, or an estimate.
  public double open() {
    return Math.max(census.households(), numbered() / rate());
  }

  /// How many households it has, open or not. It is an estimate unless it [#isCounted].
  public double households() {
    return (double) fixedCovered() + (isCounted() ? (double) census.count() : open() * rate());
  }

  public boolean isCounted() {
    return census.rate() == rate();
  }
}
