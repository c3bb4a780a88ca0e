package reach.store.record;

import java.util.Arrays;
import java.util.List;

/// A growing array whose fields are open, so that hot loops can fill it without a check for each
/// value, and sorts and merges can exchange arrays instead of copying them.
public final class Longs {
  public long[] values = new long[16];
  public int size;

  /// Some arrays, end to end.
  public static long[] join(List<long[]> parts) {
    Longs all = new Longs();
    all.values = new long[parts.stream().mapToInt(part -> part.length).reduce(0, Math::addExact)];
    parts.forEach(part -> all.addAll(part, 0, part.length));
    return all.values;
  }

  public void add(long value) {
    reserve(1);
    values[size++] = value;
  }

  /// Makes room for this many more values.
  public void reserve(int more) {
    if (size + more > values.length) {
      values = Arrays.copyOf(values, Math.max(size + more, values.length + values.length / 2));
    }
  }

  public void addAll(long[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, values, size, to - from);
    size += to - from;
  }

  /// Exchanges contents with another.
  public void exchange(Longs other) {
    long[] ownValues = values;
    int ownSize = size;
    values = other.values;
    size = other.size;
    other.values = ownValues;
    other.size = ownSize;
  }

  public long[] toArray() {
    return Arrays.copyOf(values, size);
  }
}
