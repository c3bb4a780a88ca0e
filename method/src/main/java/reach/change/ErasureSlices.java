package reach.change;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Slicing;

/// Sends each erased household to its own group alone.
public final class ErasureSlices {
  private ErasureSlices() {}

  /// One slice for each group.
  public static byte[][] of(List<Household> households, Slicing slicing) {
    byte[][] slices = new byte[slicing.slices()][0];
    households.stream()
        .collect(groupingBy(household -> slicing.sliceOf(household.placement())))
        .forEach(
            (group, own) ->
                slices[group] = SliceFormat.write(new Change.Erase(Households.of(own))));
    return slices;
  }
}
