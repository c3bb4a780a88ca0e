package reach.change;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;

/// Sends each erased household to its own group alone.
public final class ErasureSlices {
  private ErasureSlices() {}

  /// One slice for each group.
  public static byte[][] of(List<String> householdIds, Sharding sharding) {
    return ofFingerprints(householdIds.stream().map(Household::of).toList(), sharding);
  }

  /// The same, for households whose IDs are not known.
  public static byte[][] ofFingerprints(List<Household> households, Sharding sharding) {
    byte[][] slices = new byte[sharding.groups()][0];
    households.stream()
        .collect(groupingBy(household -> sharding.groupOf(household.placement())))
        .forEach((group, own) -> slices[group] = SliceFormat.write(erase(own)));
    return slices;
  }

  private static Change erase(List<Household> households) {
    return new Change.Erase(
        new Households(
            households.stream().mapToLong(Household::position).toArray(),
            households.stream().mapToInt(Household::placement).toArray()));
  }
}
