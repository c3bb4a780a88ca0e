package reach.expiry;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ExpiryRule;
import reach.plan.Names;

/// Which segments each of some rules has. It goes by the names that have arrived so far.
final class Coverage {
  private final Names names;
  private final List<String> prefixes;
  private final Map<String, Integer> days;

  /// Those of the prefixes, ascending.
  private final int[] lengths;

  Coverage(List<ExpiryRule> rules, Names names) {
    this.names = names;
    prefixes = rules.stream().map(ExpiryRule::prefix).toList();
    days = rules.stream().collect(Collectors.toMap(ExpiryRule::prefix, ExpiryRule::days));
    lengths = prefixes.stream().mapToInt(String::length).distinct().sorted().toArray();
  }

  /// The segments under any rule. The caller must not change it.
  RoaringBitmap all() {
    return names.withPrefixes(prefixes);
  }

  /// The segments under a prefix, less those that a longer one's rule has.
  RoaringBitmap under(String prefix) {
    List<String> longer =
        prefixes.stream()
            .filter(other -> other.startsWith(prefix) && !other.equals(prefix))
            .toList();
    return RoaringBitmap.andNot(names.withPrefixes(List.of(prefix)), names.withPrefixes(longer));
  }

  /// The days of the rule with the longest prefix of an ID, or 0 if there is none.
  int daysOf(String id) {
    int found = 0;
    for (int i = lengths.length - 1; i >= 0 && found == 0; i--) {
      found = lengths[i] > id.length() ? 0 : days.getOrDefault(id.substring(0, lengths[i]), 0);
    }
    return found;
  }

  int daysOf(int segment) {
    return daysOf(names.name(segment));
  }

  /// Tells of a segment under some rule whether a pair of this age is due there. For one thread.
  IntPredicate dueAt(int ageDays) {
    if (days.values().stream().allMatch(each -> each > ageDays)) {
      return _ -> false;
    }
    var known = new Int2IntOpenHashMap();
    IntUnaryOperator find = this::daysOf;
    return segment -> known.computeIfAbsent(segment, find) <= ageDays;
  }
}
