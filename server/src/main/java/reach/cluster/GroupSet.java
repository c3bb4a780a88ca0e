package reach.cluster;

import java.util.stream.IntStream;
import reach.sketch.Sharding;

/// Groups that together have every shard once. A cluster is founded with one set, and each
/// regrouping makes another, whose groups have numbers of their own.
///
/// @param serial 0 for the founding set
/// @param logNodes how many the cluster had when the set was made; 0 for the founding set
/// @param since the first snapshot that queries ask it for
public record GroupSet(int serial, Sharding sharding, int logNodes, long since) {
  /// Keeps a group's number within nine digits.
  public static final int MAX_SERIAL = 9_999;

  public static GroupSet founding(Sharding sharding) {
    return new GroupSet(0, sharding, 0, 0);
  }

  public static int serialOf(int group) {
    return group / Sharding.NUMBERS_PER_SET;
  }

  public int first() {
    return serial * Sharding.NUMBERS_PER_SET;
  }

  public int size() {
    return sharding.groups();
  }

  public Section section() {
    return new Section(first(), first() + size());
  }

  public IntStream groups() {
    return IntStream.range(first(), first() + size());
  }

  public boolean has(int group) {
    return group >= first() && group < first() + size();
  }

  /// See [Sharding#describe].
  public String describe(Section some) {
    return sharding.describe(some.first() - first(), some.end() - first());
  }

  public GroupSet servingSince(long snapshot) {
    return new GroupSet(serial, sharding, logNodes, snapshot);
  }
}
