package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrays;

/// Some lists or rows, each as ascending minor numbers. The one at a *place* is the [#values] from
/// `starts[place]` up to `ends[place]`. They may lie in any order. It is reused, and its fields are
/// open so that hot loops can fill it without a check for each value.
public final class PairBuffer {
  /// The values have this much room after the last, for a vector that starts there.
  public static final int SLACK = 16;

  public int[] values = IntArrays.EMPTY_ARRAY;
  public int[] starts = IntArrays.EMPTY_ARRAY;
  public int[] ends = IntArrays.EMPTY_ARRAY;

  /// How many of the values are in use.
  public int size;

  /// Makes room for this many lists or rows. Each must then be given its start and end.
  public void clear(int places) {
    size = 0;
    starts = IntArrays.grow(starts, places, 0);
    ends = IntArrays.grow(ends, places, 0);
  }

  /// Makes room for this many more values.
  public void reserve(int more) {
    values = IntArrays.grow(values, size + more + SLACK, size);
  }

  /// Appends values that are not yet any place's.
  public void add(int[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, values, size, to - from);
    size += to - from;
  }

  /// Gives a place the values from the [#size] up to a new one.
  public void finish(int place, int end) {
    starts[place] = size;
    ends[place] = end;
    size = end;
  }

  public int length(int place) {
    return ends[place] - starts[place];
  }
}
