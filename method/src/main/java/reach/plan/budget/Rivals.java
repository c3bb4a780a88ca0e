package reach.plan.budget;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reach.plan.Prices;

/// The segments that a [PricedFollower] keeps count of.
///
/// @param segments ascending
/// @param sizes their households in the target, exactly
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Rivals(int[] segments, int[] prices, int[] sizes) {
  static final int BYTES_EACH = 12;

  /// Those of some counted segments that pass a bar, and some others.
  ///
  /// @param kept ascending
  static Rivals passing(List<Bar> bars, int[] segments, int[] sizes, Prices prices, int[] kept) {
    int[] places =
        IntStream.range(0, segments.length)
            .filter(
                place ->
                    Bar.isPassed(bars, sizes[place], prices.of(segments[place]))
                        || Arrays.binarySearch(kept, segments[place]) >= 0)
            .toArray();
    int[] some = Arrays.stream(places).map(place -> segments[place]).toArray();
    return new Rivals(
        some,
        Arrays.stream(some).map(prices::of).toArray(),
        Arrays.stream(places).map(place -> sizes[place]).toArray());
  }

  int count() {
    return segments.length;
  }

  int[] at(int[] places) {
    return Arrays.stream(places).map(place -> segments[place]).toArray();
  }

  int placeOf(int rival) {
    return Arrays.binarySearch(segments, rival);
  }
}
