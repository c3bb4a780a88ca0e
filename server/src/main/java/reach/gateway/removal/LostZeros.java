package reach.gateway.removal;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.api.DigestText;

/// Guesses what an erasure's numbers or digests were, if a tool has taken off their leading zeros.
final class LostZeros {
  private static final int SAMPLED_OF_A_LENGTH = 250;
  private static final Pattern NUMBER = Pattern.compile("[1-9]\\d{0,26}");
  private static final Pattern LONG_HEX = Pattern.compile("(?!0)\\p{XDigit}{28,127}");

  /// Beyond the width of the longest number, since that may have lost some too.
  private static final int MOST_ZEROS = 4;

  private LostZeros() {}

  /// For each of a sample of the IDs, what it would be with zeros in front.
  ///
  /// @param missed distinct IDs, which had no pair as they are written
  /// @param listed all that are erased, which are no guesses
  static List<List<String>> guessesFor(List<String> missed, List<String> listed) {
    Set<String> erased = listed.stream().filter(id -> id.startsWith("0")).collect(toSet());
    List<String> numbers = sampleOf(missed.stream().filter(NUMBER.asMatchPredicate()));
    int widest = numbers.stream().mapToInt(String::length).max().orElse(0) + MOST_ZEROS;
    int longest =
        listed.stream().filter(NUMBER.asMatchPredicate()).mapToInt(String::length).max().orElse(0);
    List<String> digests = sampleOf(missed.stream().filter(LostZeros::isShortDigest));
    return Stream.concat(
            numbers.stream().map(id -> padded(id, widthsOf(id, widest, longest))),
            digests.stream().map(id -> padded(id, digestLengthsOf(id))))
        .map(guesses -> guesses.filter(id -> !erased.contains(id)).toList())
        .toList();
  }

  /// @param longest of the list's numbers, which may have lost none
  private static IntStream widthsOf(String number, int widest, int longest) {
    return IntStream.concat(
        IntStream.rangeClosed(number.length() + 1, widest),
        IntStream.of(longest).filter(width -> width > widest));
  }

  private static List<String> sampleOf(Stream<String> ids) {
    return ids.collect(groupingBy(String::length, TreeMap::new, toList())).values().stream()
        .flatMap(ofLength -> ofLength.stream().limit(SAMPLED_OF_A_LENGTH))
        .toList();
  }

  private static boolean isShortDigest(String id) {
    return digestLengthsOf(id).findAny().isPresent() && LONG_HEX.matcher(id).matches();
  }

  private static IntStream digestLengthsOf(String id) {
    return IntStream.rangeClosed(id.length() + 1, id.length() + MOST_ZEROS)
        .filter(DigestText.LENGTHS::contains);
  }

  private static Stream<String> padded(String id, IntStream lengths) {
    return lengths.mapToObj(length -> "0".repeat(length - id.length()) + id);
  }
}
