package reach.base;

import java.util.List;
import java.util.stream.IntStream;

/// The cases in which some digests or UUIDs are written, for each length. IDs of two lengths cannot
/// be two spellings of one, so an email's digest and a device's UUID may differ in case.
///
/// @param bits two for every four characters beyond [#SHORTEST]: [#LOWER], [#UPPER], both, or
///   neither for a length that has not been seen. This is a stored format.
public record DigestCases(long bits) {
  public static final DigestCases NONE = new DigestCases(0);

  /// The hexadecimal digits of MD5 or a UUID. Other digests have more.
  public static final int SHORTEST = 32;

  /// The last length with bits of its own, which stands for all longer ones too.
  public static final int LONGEST = 156;

  public static final int LOWER = 1;
  public static final int UPPER = 2;
  public static final int BOTH = LOWER | UPPER;

  /// The length that stands for an ID's: the multiple of four at or below it.
  public static int rounded(int length) {
    return Math.min(LONGEST, length & ~3);
  }

  /// Where the two bits of a length are.
  public static int shiftOf(int length) {
    return (rounded(length) - SHORTEST) / 2;
  }

  /// [#LOWER], [#UPPER], [#BOTH] or 0.
  public int at(int length) {
    return (int) (bits >>> shiftOf(length)) & BOTH;
  }

  /// Those that have a case, shortest first.
  public List<Integer> lengths() {
    return IntStream.iterate(SHORTEST, length -> length <= LONGEST, length -> length + 4)
        .filter(length -> at(length) != 0)
        .boxed()
        .toList();
  }

  public DigestCases union(DigestCases other) {
    return new DigestCases(bits | other.bits);
  }

  /// Those of MD5, SHA-1 and the four sizes of SHA-2 and SHA-3. One email has a digest of each. IDs
  /// of other lengths, such as UUIDs, are not different hashes of the same thing.
  public static boolean isHashLength(int length) {
    return switch (length) {
      case 32, 40, 56, 64, 96, 128 -> true;
      default -> false;
    };
  }
}
