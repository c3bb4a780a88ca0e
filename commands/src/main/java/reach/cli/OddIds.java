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

  private static final String LONGEST =
      "that are the longest addresses, which may have been cut to a width";

  /// @param trait follows "IDs"
  record Sample(String trait, List<String> ids) {}

  private final Map<String, Set<String>> samples = new HashMap<>();

  private int longestAddress;

  synchronized void add(String id) {
    if (id.indexOf('@') > 0 && id.length() >= longestAddress) {
      if (id.length() > longestAddress) {
        longestAddress = id.length();
        samples.remove(LONGEST);
      }
      sample(LONGEST, id);
    }
    if (id.chars().anyMatch(next -> next > '~')) {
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

  synchronized List<Sample> samples() {
    return samples.entrySet().stream()
        .map(each -> new Sample(each.getKey(), List.copyOf(each.getValue())))
        .sorted(Comparator.comparing(Sample::trait))
        .toList();
  }
}
