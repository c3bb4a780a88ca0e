package reach.base;

/// Refuses a replacement that is so much smaller than what it replaces that a part of its export is
/// probably missing.
public final class Shrinkage {
  /// Smaller segments often change by more than a third.
  private static final long FEWEST_PAIRS = 10_000;

  private Shrinkage() {}

  /// @param waiver how the user says that it is meant
  public static void check(long distinctPairs, long pairsBefore, String waiver) {
    if (pairsBefore >= FEWEST_PAIRS && 3 * distinctPairs < 2 * pairsBefore) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s distinct rows would replace %s pairs, which is under two thirds, so a part of the export may be missing; if it is whole, %s"
              .formatted(Words.grouped(distinctPairs), Words.grouped(pairsBefore), waiver));
    }
  }
}
