package reach.manifest;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// A sample of a load's or a batch's digests whose form is unknown. The catalog keeps it, since the
/// batches and the commit may each pass through another gateway. Every list is cut to its smallest
/// items, so the order of the batches does not matter. The names are a stored format.
///
/// @param inHex the keys of digests that came in hexadecimal, ascending
/// @param inBase64 likewise. A digest has one key in both forms.
/// @param suspects digests whose other form was in a segment that the load had not named yet
/// @param examples any of the digests, whose other form may come while the load is open
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record LoadDigests(
    long[] inHex, long[] inBase64, List<String> suspects, List<String> examples) {
  /// The length that stands for all digests in Base64, which is that of SHA-256. The settings have
  /// it as a look-alike once some were added, and list it once both forms are allowed.
  public static final int BASE64 = 44;

  private static final int MOST = 256;

  /// Every batch has these, and each takes as much room as several keys.
  private static final int MOST_EXAMPLES = 64;

  /// Unlike that of the text, this order is not that of a sorted source. Java fixes the hash.
  private static final Comparator<String> SHUFFLED =
      Comparator.comparingInt(String::hashCode).thenComparing(Comparator.naturalOrder());

  public static LoadDigests of(
      LongStream inHex, LongStream inBase64, Stream<String> suspects, Stream<String> examples) {
    return new LoadDigests(
        smallest(inHex), smallest(inBase64), first(suspects, MOST), first(examples, MOST_EXAMPLES));
  }

  private static List<String> first(Stream<String> digests, int most) {
    return digests.sorted(SHUFFLED).distinct().limit(most).toList();
  }

  private static long[] smallest(LongStream keys) {
    return keys.sorted().distinct().limit(MOST).toArray();
  }

  LoadDigests union(LoadDigests other) {
    return of(
        LongStream.concat(Arrays.stream(inHex), Arrays.stream(other.inHex)),
        LongStream.concat(Arrays.stream(inBase64), Arrays.stream(other.inBase64)),
        Stream.concat(suspects.stream(), other.suspects.stream()),
        Stream.concat(examples.stream(), other.examples.stream()));
  }

  boolean hasOneInBothForms() {
    return Arrays.stream(inHex).anyMatch(key -> Arrays.binarySearch(inBase64, key) >= 0);
  }

  /// Why both forms of a digest are refused, and what to do.
  public static String countsTwice(String digest, String length) {
    return ("%s would be stored both in Base64 and in hexadecimal, and so count twice; write every source in one way, or have an operator name the form"
            + " that is stored with `reach digests --length %s --form hex` (or `base64`, or `base64url`), to which the other is then converted")
        .formatted(digest, length);
  }
}
