package reach.store.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sketch;
import reach.store.SnapshotReader;
import reach.store.Store;

/// Answers [reach.question.Question.Known].
final class KnownHouseholds {
  private KnownHouseholds() {}

  static Sketch among(Households listed, Store store, SnapshotReader reader) {
    List<Household> known = new ArrayList<>();
    Set<Household> pairless = new HashSet<>();
    for (Household household : listed.stream().toList()) {
      int number = reader.find(household.position(), household.placement());
      // An erased household keeps its number for good.
      if (number != SnapshotReader.ABSENT) {
        (reader.degree(number) > 0 ? known : pairless).add(household);
      }
    }
    if (!pairless.isEmpty()) {
      try {
        store.erased(reader.snapshot()).stream().filter(pairless::contains).forEach(known::add);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new Sketch.Listed(Households.of(known));
  }
}
