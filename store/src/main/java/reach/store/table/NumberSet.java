package reach.store.table;

import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.HouseholdNumbers.bucket;
import static reach.store.HouseholdNumbers.ordinal;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/// Some households' numbers. However many they are, it takes a bit or two for each household of the
/// store at most. Immutable.
public final class NumberSet {
  private final BitSet[] ordinals = new BitSet[BUCKETS];

  public NumberSet(IntStream numbers) {
    Arrays.setAll(ordinals, _ -> new BitSet(0));
    numbers.forEach(number -> ordinals[bucket(number)].set(ordinal(number)));
  }

  public boolean isEmpty() {
    return Arrays.stream(ordinals).allMatch(BitSet::isEmpty);
  }

  /// False for a negative one, such as the mark of no household.
  public boolean contains(int number) {
    return number >= 0 && ordinals[bucket(number)].get(ordinal(number));
  }
}
