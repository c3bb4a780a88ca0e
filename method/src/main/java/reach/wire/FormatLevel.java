package reach.wire;

import java.util.concurrent.atomic.AtomicInteger;
import reach.base.Reason;
import reach.base.Refusal;

/// Says which version of each message and stored format this process writes.
///
/// A cluster has one level, which only `reach upgrade` raises. Every build in it writes that
/// level's formats, so two releases can run side by side, and a node can go back to the older with
/// its files. Nodes hear of a rise at different times, so readers go by a format's own version and
/// never by the level. See "Changing a format" in docs/upgrading.md.
///
/// It belongs to the process, as the encoders that ask it are static.
public final class FormatLevel {
  /// That of release 0.7.0. Earlier releases had none, and run beside no other.
  public static final int FIRST = 7;

  /// That of release 0.8.0. What it changed is written only from this level on.
  public static final int SECOND = 8;

  /// That of release 0.9.0. What it changed is written only from this level on.
  public static final int THIRD = 9;

  /// That of release 0.10.0. What it changed is written only from this level on.
  public static final int FOURTH = 10;

  /// The lowest that this build can write.
  public static final int OLDEST = 9;

  /// The highest that this build can read and write.
  public static final int NEWEST = 10;

  private static final AtomicInteger COMMITTED = new AtomicInteger();

  private FormatLevel() {}

  /// The level to write at. It never falls.
  public static int current() {
    return Math.max(OLDEST, committed());
  }

  /// The highest level that the cluster is known to have reached, or 0.
  public static int committed() {
    return COMMITTED.get();
  }

  /// Takes in a level that the cluster has reached. Refuses one that this build lacks.
  public static void learn(int level) {
    if (level > NEWEST) {
      throw new Refusal(
          Reason.MISMATCH,
          "the cluster has been upgraded to format level %d, and this release has only level %d; run the newer release"
              .formatted(level, NEWEST));
    }
    COMMITTED.accumulateAndGet(level, Math::max);
  }
}
