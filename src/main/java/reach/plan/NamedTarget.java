package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Target;
import reach.names.Names;
import reach.question.Audience;

/// A request's target, with its segments' numbers.
record NamedTarget(Named allOf, Named anyOf, Named noneOf) {
  NamedTarget(Target target, Names names) {
    this(
        new Named(target.allOf(), names),
        new Named(target.anyOf(), names),
        new Named(target.noneOf(), names));
  }

  RoaringBitmap segments() {
    RoaringBitmap all = RoaringBitmap.bitmapOf(allOf.numbers());
    all.add(anyOf.numbers());
    all.add(noneOf.numbers());
    return all;
  }

  Audience audience(SizeTable sizes) {
    int[] smallestFirst = allOf.numbers();
    IntArrays.quickSort(smallestFirst, (a, b) -> Integer.compare(sizes.sizeOf(a), sizes.sizeOf(b)));
    return new Audience(smallestFirst, anyOf.numbers(), noneOf.numbers());
  }

  /// The target's households if its segments were independent. A poor guess costs only time.
  double guessHouseholds(SizeTable sizes) {
    double share = anyOf.numbers().length == 0 ? 1 : 1 - shareInNone(anyOf, sizes);
    for (double ofAll : shares(allOf, sizes)) {
      share *= ofAll;
    }
    return share * shareInNone(noneOf, sizes) * sizes.population();
  }

  private static double shareInNone(Named segments, SizeTable sizes) {
    return Arrays.stream(shares(segments, sizes)).reduce(1, (none, share) -> none * (1 - share));
  }

  /// Ascending, so that rounding does not depend on the order of a list.
  private static double[] shares(Named segments, SizeTable sizes) {
    return Arrays.stream(segments.numbers())
        .mapToDouble(segment -> sizes.sizeOf(segment) / Math.max(1.0, sizes.population()))
        .sorted()
        .toArray();
  }

  /// The most households that the target can have; infinite if no segment limits it.
  double maxHouseholds(SizeTable sizes) {
    int[] any = anyOf.numbers();
    double max =
        any.length == 0
            ? Double.POSITIVE_INFINITY
            : Arrays.stream(any).mapToDouble(sizes::sizeOf).sum();
    return Arrays.stream(allOf.numbers()).mapToDouble(sizes::sizeOf).reduce(max, Math::min);
  }
}
