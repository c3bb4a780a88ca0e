package reach.store.details;

import java.util.Arrays;
import reach.change.Detail;

/// A cursor over versions, by ascending key and then newest first. It starts before the first. For
/// one thread.
abstract class Versions {
  /// Above every key.
  static final long END = Long.MAX_VALUE;

  long key = -1;
  long snapshot;

  /// The value is `length` of these bytes from `offset` on. They are never overwritten.
  byte[] bytes = {};

  int offset;
  int length;

  /// Each detail has a range of keys, so a scan of the names reads no price.
  static long keyOf(Detail detail, int segment) {
    return (long) detail.code() << Integer.SIZE | segment;
  }

  /// Moves to the next version, or to [#END].
  abstract void next();

  /// Moves on to the first version whose key is at least this, unless it is there already.
  abstract void seek(long wanted);

  final byte[] value() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }
}
