package reach.generate.market;

import java.util.Arrays;

/// The households of some [Profiles], numbered from 0 in household order. That number is a
/// household's *position*.
public final class Population {
  private final int[] profiles;
  private final int size;

  /// @param profiles ascending
  Population(int[] profiles, int households) {
    this.profiles = profiles;
    int found = Arrays.binarySearch(profiles, households % Profiles.COUNT);
    size = households / Profiles.COUNT * profiles.length + (found < 0 ? -found - 1 : found);
  }

  /// The caller must not change the array.
  public int[] profiles() {
    return profiles;
  }

  public int size() {
    return size;
  }

  /// Its share of all households.
  public double share() {
    return (double) profiles.length / Profiles.COUNT;
  }

  public int household(int position) {
    return position / profiles.length * Profiles.COUNT + profiles[position % profiles.length];
  }

  /// @param index the place of the household's profile in [#profiles()]
  public int position(int household, int index) {
    return household / Profiles.COUNT * profiles.length + index;
  }
}
