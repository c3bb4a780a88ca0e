package reach.store.query;

import reach.question.Question.Census;
import reach.store.HouseholdNumbers;

/// Answers a [Census].
final class CensusCounter {
  /// If a set has one household in this many, it is quicker to read the degrees of all.
  private static final int SPARSEST = 4;

  private static final int AT_ONCE = 1 << 12;

  private CensusCounter() {}

  /// The counts by label.
  static int[] count(HouseholdSet members, Scanner scanner) {
    int[] counts = new int[Census.LABELS];
    Buckets buckets = members.buckets;
    if ((long) members.size() * SPARSEST < (long) buckets.words() * Long.SIZE) {
      members.forEachBatch(
          households -> {
            scanner.checkpoint();
            for (int degree : scanner.degrees(households)) {
              add(degree, 1, counts);
            }
          });
    } else {
      buckets.chosen().stream().forEach(bucket -> addBucket(bucket, members, scanner, counts));
    }
    return counts;
  }

  private static void addBucket(int bucket, HouseholdSet members, Scanner scanner, int[] counts) {
    int numbers = scanner.reader.numbersIn(bucket);
    for (int ordinal = 0; ordinal < numbers; ordinal += AT_ONCE) {
      scanner.checkpoint();
      int first = HouseholdNumbers.of(bucket, ordinal);
      int[] degrees = scanner.reader.degreesFrom(first, Math.min(AT_ONCE, numbers - ordinal));
      int index = members.buckets.indexOf(first);
      for (int i = 0; i < degrees.length; i++) {
        add(degrees[i], members.bit(index + i), counts);
      }
    }
  }

  /// A household with no pair does not count.
  ///
  /// @param member 1 or 0
  private static void add(int degree, int member, int[] counts) {
    counts[Census.label(Math.max(1, degree))] += member & (-degree >>> 31);
  }
}
