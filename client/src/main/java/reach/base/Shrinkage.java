package reach.base;

/// Refuses a replacement that is so much smaller than what it replaces that a part of its export is
/// probably missing.
public final class Shrinkage {
  public static final String WAIVER_OF_COMMIT =
      "commit the load, which stays open, with allow_shrink=true";

  /// Smaller segments often change by more than a third.
  private static final long FEWEST_PAIRS = 10_000;

  private static final long FEWEST_MERGED = 30;

  private Shrinkage() {}

  /// Refuses far fewer pairs in many rows, at nearly any size. That is what masks leave, and any
  /// other change that gives many households one ID.
  ///
  /// @param rows without those that have expired
  public static void checkMerging(long rows, long distinctPairs, long pairsBefore, String waiver) {
    if (pairsBefore >= FEWEST_MERGED && 2 * distinctPairs < Math.min(rows, pairsBefore)) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s rows hold only %s distinct pairs, and would replace %s, so the households may be masked or cut short; if they are right, %s"
              .formatted(
                  Words.grouped(rows),
                  Words.grouped(distinctPairs),
                  Words.grouped(pairsBefore),
                  waiver));
    }
  }

  public static boolean isTooMuch(long distinctPairs, long pairsBefore) {
    return pairsBefore >= FEWEST_PAIRS && 3 * distinctPairs < 2 * pairsBefore;
  }

  /// @param waiver how the user says that it is meant
  public static void check(long distinctPairs, long pairsBefore, String waiver) {
    refuse(distinctPairs, pairsBefore, "", waiver);
  }

  /// Judges one segment, whose export can fail while the others' succeed.
  public static void checkSegment(String id, long distinctPairs, long pairsBefore, String waiver) {
    refuse(distinctPairs, pairsBefore, " of the segment " + Words.quoted(id, id.length()), waiver);
  }

  private static void refuse(long distinctPairs, long pairsBefore, String whose, String waiver) {
    if (isTooMuch(distinctPairs, pairsBefore)) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s distinct rows would replace %s pairs%s, which is under two thirds, so a part of the export may be missing or have expired; if it is whole, %s"
              .formatted(Words.grouped(distinctPairs), Words.grouped(pairsBefore), whose, waiver));
    }
  }
}
