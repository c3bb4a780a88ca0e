package reach.store.engine;

import static reach.base.Checks.require;

import java.io.IOException;
import reach.question.Question;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;
import reach.store.table.NumberSet;

/// Answers a [Question.PastPairs].
final class PastPairs {
  private PastPairs() {}

  /// A store would drop an erased household's pairs anyway. They are left out here so that they are
  /// not written to the log's disks again.
  static byte[] slice(Question.PastPairs asked, long snapshot, LsmStore store) throws IOException {
    require(asked.earlier() <= snapshot, "past pairs must be those of an earlier snapshot");
    // Households keep their numbers only while a reader is open.
    try (SnapshotReader reader = store.read(asked.earlier())) {
      var erased = new NumberSet(store.erasedAt(snapshot));
      var pairs = new PairsByDay(reader, household -> !erased.contains(household));
      store.readDays(
          asked.earlier(),
          asked.segments(),
          HouseholdNumbers.BUCKETS * asked.part() / asked.parts(),
          HouseholdNumbers.BUCKETS * (asked.part() + 1) / asked.parts(),
          pairs.sink());
      return pairs.toSlice(asked.load());
    }
  }
}
