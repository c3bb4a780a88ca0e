package reach.manifest;

/// Where the log goes on when the next numbers may have named other data: in a new cluster, in a
/// restored one, and after a loss. It lands on an empty snapshot, a random way ahead, so a pin of
/// the other data names a number that this log never had.
public final class Skip {
  /// More snapshots than a catalog can lose, or a replica can be behind.
  public static final long SHORTEST = 1L << 32;

  /// This many numbers before a new cluster's first skip lands can be pinned, and are empty. So a
  /// client can count back from any snapshot, as it could when they began at 1.
  public static final long RUN_UP = 100_000;

  private static final long WIDEST_CHOICE = 1L << 44;

  /// JavaScript cannot hold a larger number.
  private static final long LIMIT = 1L << 53;

  private Skip() {}

  /// Every voter finds the same, and yet it is random, since a cluster's name is. It uses at most
  /// an eighth of the numbers that are left.
  public static long from(long snapshot, String cluster, long salt) {
    long choices = Math.clamp((LIMIT - snapshot) / 8, 1, WIDEST_CHOICE);
    long random = mix(snapshot ^ mix(salt));
    for (int i = 0; i < cluster.length(); i++) {
      random = mix(random ^ cluster.charAt(i));
    }
    return snapshot + SHORTEST + Math.floorMod(random, choices);
  }

  /// SplitMix64. It is part of the stored format, since a log must replay to the same numbers.
  private static long mix(long value) {
    long z = value + 0x9e3779b97f4a7c15L;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
