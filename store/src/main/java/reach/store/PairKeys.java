package reach.store;

/// A pair as one long that sorts by its *major* number and then its *minor* one, 31 bits each. In a
/// list the segment is major, and in a row the household.
public final class PairKeys {
  public static final int MINOR_BITS = 31;

  private PairKeys() {}

  public static long of(int major, int minor) {
    return (long) major << MINOR_BITS | minor;
  }

  public static int major(long key) {
    return (int) (key >>> MINOR_BITS);
  }

  public static int minor(long key) {
    return (int) key & Integer.MAX_VALUE;
  }
}
