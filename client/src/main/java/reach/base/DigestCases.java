package reach.base;

/// The case in which households that are digests or UUIDs are written, for each length. IDs of two
/// lengths cannot name one household, so an email's digest and a device's UUID may differ in case.
///
/// @param bits two for every four characters beyond [#SHORTEST]: [#LOWER], [#UPPER], both, or
///   neither for a length that has not been seen. This is a stored format.
public record DigestCases(long bits) {
  public static final DigestCases NONE = new DigestCases(0);

  /// The hexadecimal digits of MD5 or a UUID. Other digests have more.
  static final int SHORTEST = 32;

  static final int LOWER = 1;
  static final int UPPER = 2;

  static final int BOTH = LOWER | UPPER;
  private static final long EACH_LENGTH = 0x5555_5555_5555_5555L;

  static long bitsOf(int length, int letterCase) {
    return (long) letterCase << Math.min(Long.SIZE - 2, (length - SHORTEST) / 4 * 2);
  }

  /// Whether it has each of the other's lengths, in the same case.
  public boolean includes(DigestCases other) {
    return (bits & other.lengths()) == other.bits;
  }

  /// Adds the lengths that are new, and refuses one that is known in another case.
  public DigestCases with(DigestCases later) {
    long differing = (bits ^ later.bits) & lengths() & later.lengths();
    if (differing != 0) {
      int kept = (int) (bits >>> (Long.numberOfTrailingZeros(differing) & ~1)) & BOTH;
      throw new Refusal(
          Reason.MALFORMED,
          "the households are digests or UUIDs in another case than the cluster's, so each would count twice; "
              + (kept == LOWER
                  ? "put them in lower case, as `reach load --fold-case` does"
                  : "put them in upper case, as `reach load --upper-case` does")
              + ", or keep them apart with verbatim_ids=true or --verbatim-ids");
    }
    return orElse(later);
  }

  /// Adds the lengths that are new, and refuses nothing. A length that has both cases adds nothing,
  /// since no other sender could be held to that.
  public DigestCases orElse(DigestCases later) {
    long mixed = (later.bits & later.bits >>> 1 & EACH_LENGTH) * BOTH;
    return new DigestCases(bits | (later.bits & ~mixed & ~lengths()));
  }

  /// Leaves out the lengths for which the other has another case.
  public DigestCases agreeingWith(DigestCases other) {
    var differing = new DigestCases((bits ^ other.bits) & other.lengths());
    return new DigestCases(bits & ~differing.lengths());
  }

  /// Leaves out the lengths that the other has.
  public DigestCases without(DigestCases other) {
    return new DigestCases(bits & ~other.lengths());
  }

  /// Keeps only the lengths that the other has.
  public DigestCases only(DigestCases other) {
    return new DigestCases(bits & other.lengths());
  }

  /// Whether it has a case for each of the other's lengths.
  public boolean hasLengthsOf(DigestCases other) {
    return (other.bits & ~lengths()) == 0;
  }

  /// Both bits of each length that has a case.
  private long lengths() {
    return ((bits | bits >>> 1) & EACH_LENGTH) * BOTH;
  }
}
