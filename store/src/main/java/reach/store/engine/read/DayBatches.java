package reach.store.engine.read;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import reach.store.days.DayRecords;
import reach.store.days.KeyRanges;
import reach.store.engine.state.DayLayers;

/// Goes through the days of many lists, about one batch of pairs or of records at a time.
///
/// @param sizes about how many pairs a segment has in the range of households
/// @param layers asked anew for each batch, since a visitor may end a
///   [part][reach.store.engine.apply.Draft]
public record DayBatches(IntUnaryOperator sizes, Supplier<DayLayers> layers, int batchPairs) {
  /// @param segments ascending
  /// @param visitor gets ascending ranges that together are the whole, each with its records
  public void forEach(
      int[] segments, int first, int last, BiConsumer<KeyRanges, DayRecords> visitor) {
    for (int from = 0, to = 0; from < segments.length; from = to) {
      long pairs = 0;
      do {
        pairs += 1L + sizes.applyAsInt(segments[to++]);
      } while (to < segments.length && pairs + sizes.applyAsInt(segments[to]) < batchPairs);
      int[] some = Arrays.copyOfRange(segments, from, to);
      long width = Math.ceilDiv(last + 1L - first, Math.ceilDiv(pairs, batchPairs));
      for (long start = first; start <= last; start += width) {
        visit(new KeyRanges(some, (int) start, (int) Math.min(last, start + width - 1)), visitor);
      }
    }
  }

  /// A list that has shrunk may have any number of records, which its size does not show.
  private void visit(KeyRanges ranges, BiConsumer<KeyRanges, DayRecords> visitor) {
    layers
        .get()
        .read(ranges, 2 * batchPairs)
        .ifPresentOrElse(
            records -> visitor.accept(ranges, records),
            () -> ranges.halves().forEach(half -> visit(half, visitor)));
  }
}
