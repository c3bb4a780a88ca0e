package reach.sketch;

import java.util.List;

/// A sketch by segment. A segment's *column* is its sampled households.
///
/// @param households those in any of the columns, in no order
/// @param columns for each segment that was asked for, its households' places in `households`
/// @param sampled the target's households in the sample, in a column or not; 0 unless asked for
public record Columns(Households households, Lists columns, long sampled) implements Sketch {
  /// Merges sketches of the same segments and of different households.
  public static Columns merge(List<Columns> parts) {
    int[] next = new int[parts.getFirst().columns.size()];
    for (Columns part : parts) {
      for (int column = 0; column < next.length; column++) {
        next[column] += part.columns.length(column);
      }
    }
    Lists merged = Lists.ofLengths(next);
    System.arraycopy(merged.starts(), 0, next, 0, next.length);
    int offset = 0;
    for (Columns part : parts) {
      append(part.columns, offset, merged.entries(), next);
      offset += part.households.size();
    }
    return new Columns(
        Households.concatenate(parts.stream().map(Columns::households).toList()),
        merged,
        parts.stream().mapToLong(Columns::sampled).sum());
  }

  private static void append(Lists part, int offset, int[] merged, int[] next) {
    int[] entries = part.entries();
    for (int column = 0; column < next.length; column++) {
      int shift = next[column] - part.start(column);
      for (int i = part.start(column); i < part.end(column); i++) {
        merged[i + shift] = entries[i] + offset;
      }
      next[column] += part.length(column);
    }
  }

  @Override
  public long weight() {
    return Sketch.weightOf(columns.entries().length, households.size());
  }
}
