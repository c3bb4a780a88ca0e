package reach.store.engine.mend;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.table.TablesFormat.Bucket;

/// Which household has which number. Unlike a store's table, it may have holes and nonsense.
final class Numbering {
  private final NavigableMap<Integer, Household> byNumber = new TreeMap<>();
  private final Map<Household, Integer> numbers = new HashMap<>();
  private final Map<Integer, BitSet> taken = new HashMap<>();

  static int bucketOf(Household household) {
    return HouseholdNumbers.bucketAt(household.position());
  }

  void put(int number, Household household) {
    byNumber.put(number, household);
    numbers.put(household, number);
    takenIn(HouseholdNumbers.bucket(number)).set(HouseholdNumbers.ordinal(number));
  }

  void putAll(Bucket bucket) {
    int ordinal = -1;
    for (Household each : bucket.households().stream().toList()) {
      ordinal = bucket.free().nextClearBit(ordinal + 1);
      put(HouseholdNumbers.of(bucket.number(), ordinal), each);
    }
  }

  /// Gives it the lowest free number, unless it has one.
  void add(Household household) {
    if (!numbers.containsKey(household)) {
      int bucket = bucketOf(household);
      put(HouseholdNumbers.of(bucket, takenIn(bucket).nextClearBit(0)), household);
    }
  }

  private BitSet takenIn(int bucket) {
    return taken.computeIfAbsent(bucket, _ -> new BitSet());
  }

  Optional<Household> householdOf(int number) {
    return Optional.ofNullable(byNumber.get(number));
  }

  Optional<Integer> numberOf(Household household) {
    return Optional.ofNullable(numbers.get(household));
  }

  /// In the order of their numbers.
  Collection<Household> households() {
    return byNumber.values();
  }

  /// Whether every household that both have has the same number in both.
  boolean agreesWith(Numbering other) {
    return numbers.entrySet().stream()
        .allMatch(each -> other.numberOf(each.getKey()).map(each.getValue()::equals).orElse(true));
  }

  Bucket bucket(int bucket) {
    var free = (BitSet) takenIn(bucket).clone();
    int end = free.length();
    free.flip(0, end);
    var listed = byNumber.subMap(HouseholdNumbers.of(bucket, 0), HouseholdNumbers.of(bucket, end));
    return new Bucket(bucket, free, Households.of(List.copyOf(listed.values())));
  }
}
