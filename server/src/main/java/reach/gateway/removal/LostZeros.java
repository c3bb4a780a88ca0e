package reach.gateway.removal;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reach.sketch.Household;

/// Guesses what an erasure's numbers were, if a tool has taken off their leading zeros.
final class LostZeros {
  private static final int SAMPLED_OF_A_LENGTH = 250;
  private static final int MOST_DIGITS = 20;

  /// Beyond the width of the longest number, since that may have lost some too.
  private static final int MOST_ZEROS = 4;

  private LostZeros() {}

  /// For each of a sample of the numbers, the households that it would be with zeros in front.
  ///
  /// @param missed distinct IDs, which had no pair as they are written
  /// @param listed all that are erased, which are no guesses
  static List<List<Household>> guessesFor(List<String> missed, List<String> listed) {
    Set<String> erased =
        listed.stream().filter(id -> id.startsWith("0")).collect(Collectors.toSet());
    NavigableMap<Integer, List<String>> byLength =
        missed.stream()
            .filter(LostZeros::isBareNumber)
            .collect(groupingBy(String::length, TreeMap::new, Collectors.toList()));
    return byLength.values().stream()
        .map(numbers -> numbers.subList(0, Math.min(numbers.size(), SAMPLED_OF_A_LENGTH)))
        .flatMap(Collection::stream)
        .map(number -> padded(number, byLength.lastKey(), erased))
        .toList();
  }

  private static boolean isBareNumber(String id) {
    return id.length() < MOST_DIGITS
        && !id.startsWith("0")
        && id.chars().allMatch(next -> next >= '0' && next <= '9');
  }

  private static List<Household> padded(String number, int longest, Set<String> erased) {
    return IntStream.rangeClosed(1, longest + MOST_ZEROS - number.length())
        .mapToObj(zeros -> "0".repeat(zeros) + number)
        .filter(id -> !erased.contains(id))
        .map(Household::of)
        .toList();
  }
}
