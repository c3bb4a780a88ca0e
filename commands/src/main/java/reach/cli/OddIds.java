package reach.cli;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Samples those IDs of a list that have a trait which a tool may have given them. Such IDs are
/// also found in sound lists, so only the cluster can tell: it knows some of them, or none.
/// Thread-safe.
final class OddIds {
  private static final int SAMPLED = 1_000;

  /// Shorter numbers are seldom padded with zeros.
  private static final int FEWEST_DIGITS = 6;

  private static final String LONGEST =
      "that are the longest addresses, which may have been cut to a width";

  /// @param trait follows "IDs"
  record Sample(String trait, List<String> ids) {}

  private final Map<String, Set<String>> samples = new HashMap<>();
  private final Map<Integer, Long> numbersByDigits = new HashMap<>();

  private int longestAddress;

  synchronized void add(String id) {
    if (id.indexOf('@') > 0 && id.length() >= longestAddress) {
      if (id.length() > longestAddress) {
        longestAddress = id.length();
        samples.remove(LONGEST);
      }
      sample(LONGEST, id);
    }
    if (id.chars().allMatch(next -> next >= '0' && next <= '9')) {
      numbersByDigits.merge(id.length(), 1L, Long::sum);
      sample(shorterThan(id.length() + 1), id);
    } else if (id.chars().anyMatch(next -> next > '~')) {
      sample("with a character beyond ASCII, which another encoding may have garbled", id);
    } else if (id.indexOf('@') > 0 && id.chars().anyMatch(Character::isUpperCase)) {
      sample("that are addresses with capitals", id);
    }
  }

  private void sample(String trait, String id) {
    Set<String> ids = samples.computeIfAbsent(trait, _ -> new LinkedHashSet<>());
    if (ids.size() < SAMPLED) {
      ids.add(id);
    }
  }

  private static String shorterThan(int digits) {
    return "with one digit fewer than the usual %d, which may have lost a leading zero"
        .formatted(digits);
  }

  synchronized List<Sample> samples() {
    Map<String, Set<String>> odd = new HashMap<>(samples);
    int usual =
        numbersByDigits.entrySet().stream()
            .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry::getKey))
            .map(Map.Entry::getKey)
            .orElse(0);
    numbersByDigits.keySet().stream()
        .filter(digits -> digits + 1 != usual || usual < FEWEST_DIGITS)
        .forEach(digits -> odd.remove(shorterThan(digits + 1)));
    return odd.entrySet().stream()
        .map(each -> new Sample(each.getKey(), List.copyOf(each.getValue())))
        .sorted(Comparator.comparing(Sample::trait))
        .toList();
  }
}
