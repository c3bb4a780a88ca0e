package reach.sketch;

import java.util.Arrays;
import java.util.List;

/// A degree-capped sketch by household. A household's *row* is its segments, and its *degree* their
/// number.
///
/// A row over the cap is left out whole. Keeping a part of it would need an order on segments that
/// every cluster shares, and shards know only numbers, which differ from cluster to cluster.
///
/// @param households those in any of the segments that were asked for, in no order
/// @param rows each household's segments, in no order
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Rows(Households households, Lists rows, int[] degrees) implements Sketch {
  /// Merges sketches of different households.
  public static Rows merge(List<Rows> parts) {
    return new Rows(
        Households.concatenate(parts.stream().map(Rows::households).toList()),
        Lists.concatenate(parts.stream().map(Rows::rows).toList()),
        parts.stream().flatMapToInt(part -> Arrays.stream(part.degrees)).toArray());
  }

  /// The rows at these places, in that order.
  public Rows select(int[] places) {
    return new Rows(
        households.select(places),
        rows.select(places),
        Arrays.stream(places).map(place -> degrees[place]).toArray());
  }

  /// Whether the cap left this household's row out.
  public boolean isCapped(int household) {
    return rows.length(household) < degrees[household];
  }

  @Override
  public long weight() {
    return Sketch.weightOf(rows.entries().length, households.size());
  }
}
