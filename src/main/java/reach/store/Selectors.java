package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import reach.question.Segments;

/// One request's selectors. Its questions name the same picks and target again and again, and a
/// shared selector finds their lists once. For one thread.
final class Selectors {
  private final Map<IntArrayList, Selector> byList = new HashMap<>();

  Selector of(Segments segments) {
    return segments instanceof Segments.Ranked(int[] numbers)
        ? byList.computeIfAbsent(IntArrayList.wrap(numbers), _ -> new Selector(segments))
        : new Selector(segments);
  }

  /// The selector of a list that may have repeats.
  Selector of(int[] numbers) {
    return of(new Segments.Ranked(new IntLinkedOpenHashSet(numbers).toIntArray()));
  }
}
