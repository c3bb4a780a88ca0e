package reach.sketch;

import static reach.base.Checks.require;

import com.dynatrace.hash4j.hashing.Hashing;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A sample of households: those whose sampling hash, `position - start` around the circle, is
/// below the threshold `length`.
public record Arc(long start, long length) {
  /// The number of positions.
  public static final long CIRCLE = 1L << 62;

  /// The whole circle, from its first position.
  public static final Arc ALL = new Arc(0, CIRCLE);

  public Arc {
    require(start >= 0 && start < CIRCLE, "an arc must start on the circle");
    require(length >= 0 && length <= CIRCLE, "an arc must fit on the circle");
  }

  /// The whole circle, turned by a seed.
  public static Arc whole(long seed) {
    return new Arc(Hashing.komihash5_0().hashLongToLong(seed) >>> 2, CIRCLE);
  }

  /// The share of all households that it samples.
  public double rate() {
    return (double) length / CIRCLE;
  }

  public boolean isWhole() {
    return length == CIRCLE;
  }

  /// The arc from the same start that samples `rate` of all households, or all of them.
  public Arc atRate(double rate) {
    return withLength(rate >= 1 ? CIRCLE : Math.max(1, (long) (rate * CIRCLE)));
  }

  public Arc withLength(long newLength) {
    return new Arc(start, newLength);
  }

  /// The arc of the same length that starts `distance` further on.
  public Arc turned(long distance) {
    return new Arc((start + distance) & (CIRCLE - 1), length);
  }

  public boolean holds(long position) {
    return hashOf(position) < length;
  }

  /// One of `count` nearly equal arcs that together make this one.
  public Arc part(long index, long count) {
    long each = length / count;
    return turned(index * each).withLength(index == count - 1 ? length - index * each : each);
  }

  /// The sampling hash of a household at this position.
  public long hashOf(long position) {
    return (position - start) & (CIRCLE - 1);
  }

  public void write(WireWriter out) {
    out.writeLong(start);
    out.writeLong(length);
  }

  public static Arc read(WireReader in) {
    return new Arc(in.readLong(), in.readLong());
  }
}
