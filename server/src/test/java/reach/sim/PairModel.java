package reach.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reach.change.Change;
import reach.change.DetailColumn;
import reach.change.SliceFormat;
import reach.sketch.Households;
import reach.store.MemoryStore;
import reach.store.MemoryStore.Pair;

/// What some slices leave: pairs with their days, erased households, and segments' names.
final class PairModel {
  private final MemoryStore pairs = new MemoryStore();
  final Map<Integer, String> names = new TreeMap<>();

  void apply(byte[] slice) {
    List<Change> others = new ArrayList<>();
    for (Change change : SliceFormat.read(slice)) {
      if (change instanceof Change.Describe(DetailColumn column)) {
        for (int i = 0; i < column.size(); i++) {
          names.put(column.segments()[i], new String(column.value(i), UTF_8));
        }
      } else {
        others.add(change);
      }
    }
    pairs.apply(List.of(SliceFormat.write(others.toArray(Change[]::new))));
  }

  Map<Pair, Integer> days() {
    return pairs.days();
  }

  Households erased() {
    return pairs.erased(Long.MAX_VALUE);
  }

  /// Adds up over any groups that have each thing once.
  long checksum() {
    return days().entrySet().stream().mapToLong(each -> hash(each.getKey(), each.getValue())).sum()
        + erased().stream().mapToLong(each -> hash(new Pair(each, -1), 0)).sum()
        + names.entrySet().stream().mapToLong(each -> HashCommon.mix((long) each.hashCode())).sum();
  }

  private static long hash(Pair pair, int day) {
    return HashCommon.murmurHash3(pair.household().position() + 100_003L * pair.segment() + day);
  }
}
