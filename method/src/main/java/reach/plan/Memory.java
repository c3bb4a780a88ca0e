package reach.plan;

import java.util.Arrays;
import java.util.stream.Stream;

/// Adds up what a query holds for each purpose, and reserves the sum before it is used.
public final class Memory {
  public enum Use {
    /// The round under way. Pages keep this under [#MAX_REPLY_BYTES].
    REPLIES,
    /// The sets of candidates and of barred segments.
    POOL,
    /// The picking sample, with its shortlist.
    SAMPLE,
    /// The shortlist before it, while the new one is read.
    LAST_SAMPLE,
    /// An earlier shortlist, which is kept for the segments that later ones drop.
    WIDEST_SAMPLE,
    /// The list of a draft that is being challenged.
    CHALLENGED,
    /// The segments that a screen is counting or ranking, or a small target's rows.
    SCREEN,
    /// The shortlist of a plan with a budget, and its rows. It outlasts an ordinary plan.
    PRICED,
    /// The last counts of such a plan's rivals, which outlast one too.
    COUNTED,
    /// The bitmaps of one race.
    RACE
  }

  static final long MAX_REPLY_BYTES = 140L << 20;

  /// Callers report every column, so only changes of this size are passed on.
  private static final long STEP_BYTES = 1 << 20;

  private final WorkLimit limit;
  private final long[] held = new long[Use.values().length];

  public Memory(WorkLimit limit) {
    this.limit = limit;
  }

  /// Ends a query that is no longer wanted.
  public void checkpoint() {
    limit.checkpoint();
  }

  /// See [WorkLimit#moveToBackground].
  public void moveToBackground() {
    limit.moveToBackground();
  }

  /// Reserves room for a new sample. Of the one so far, only the columns are left.
  public void beginSample(long bytes) {
    long last = heldFor(Use.SAMPLE);
    hold(Use.SAMPLE, 0);
    hold(Use.LAST_SAMPLE, last / 2);
    hold(Use.SAMPLE, bytes);
  }

  /// Adds to what is held for one purpose.
  public void grow(Use use, long bytes) {
    hold(use, heldFor(use) + bytes);
  }

  public void holdAtLeast(Use use, long bytes) {
    hold(use, Math.max(heldFor(use), bytes));
  }

  @SuppressWarnings("EnumOrdinal") // Only an index into this object's own array.
  private long heldFor(Use use) {
    return held[use.ordinal()];
  }

  /// Gives back all but the pool's sets and what a priced plan keeps.
  public void dropSamples() {
    Arrays.stream(Use.values())
        .filter(use -> use != Use.POOL && use != Use.PRICED && use != Use.COUNTED)
        .forEach(use -> hold(use, 0));
  }

  /// Gives back all but those, and the lists that a challenge may still search.
  public void dropUnchallenged() {
    Stream.of(Use.REPLIES, Use.SAMPLE, Use.LAST_SAMPLE, Use.SCREEN, Use.RACE)
        .forEach(use -> hold(use, 0));
  }

  /// Replaces what is held for one purpose. It may end a query that is no longer wanted.
  @SuppressWarnings("EnumOrdinal") // Only an index into this object's own array.
  public void hold(Use use, long bytes) {
    long rounded = Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES;
    if (rounded == held[use.ordinal()]) {
      return;
    }
    limit.checkpoint();
    long[] next = held.clone();
    next[use.ordinal()] = rounded;
    long total = Arrays.stream(next).sum();
    // Replies depend on the sharding, and the pool's sets on the segments' numbers. So both are
    // kept from deciding whether a plan is refused.
    if (total - next[Use.REPLIES.ordinal()] - next[Use.POOL.ordinal()]
        > WorkLimit.MAX_BYTES - MAX_REPLY_BYTES) {
      throw Unchecked.because("it would need over %d MiB".formatted(WorkLimit.MAX_BYTES >> 20));
    }
    held[use.ordinal()] = rounded;
    limit.holdBytes(Math.min(total, WorkLimit.MAX_BYTES));
  }
}
