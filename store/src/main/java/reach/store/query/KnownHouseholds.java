package reach.store.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reach.question.Question;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sketch;
import reach.store.SnapshotReader;
import reach.store.Store;

/// Answers [Question.Known], [Question.Erased] and [Question.Held].
final class KnownHouseholds {
  private KnownHouseholds() {}

  static Sketch among(Households listed, Store store, SnapshotReader reader) {
    Map<Boolean, List<Household>> byPairs = byHavingPairs(listed, reader);
    List<Household> known = new ArrayList<>(byPairs.getOrDefault(true, List.of()));
    known.addAll(erased(byPairs.getOrDefault(false, List.of()), store, reader));
    return new Sketch.Listed(Households.of(known));
  }

  static Sketch erasedAmong(Households listed, Store store, SnapshotReader reader) {
    List<Household> pairless = byHavingPairs(listed, reader).getOrDefault(false, List.of());
    return new Sketch.Listed(Households.of(erased(pairless, store, reader)));
  }

  static Sketch heldAmong(Question.Held question, Scanner scanner) {
    Map<Integer, Household> byNumber = new TreeMap<>();
    question.listed().stream()
        .forEach(
            each -> byNumber.put(scanner.reader.find(each.position(), each.placement()), each));
    byNumber.remove(SnapshotReader.ABSENT);
    int[] numbers = byNumber.keySet().stream().mapToInt(Integer::intValue).toArray();
    RowFilter filter = RowFilter.of(question.segments());
    List<Household> held = new ArrayList<>();
    scanner.rows(
        numbers,
        (place, segments, from, to) -> {
          if (filter.keep(Arrays.copyOfRange(segments, from, to), to - from) > 0) {
            held.add(byNumber.get(numbers[place]));
          }
        });
    return new Sketch.Listed(Households.of(held));
  }

  /// Leaves out those that have no number. An erased household keeps its number for good.
  private static Map<Boolean, List<Household>> byHavingPairs(
      Households listed, SnapshotReader reader) {
    Map<Boolean, List<Household>> byPairs = new HashMap<>();
    for (Household household : listed.stream().toList()) {
      int number = reader.find(household.position(), household.placement());
      if (number != SnapshotReader.ABSENT) {
        byPairs.computeIfAbsent(reader.degree(number) > 0, _ -> new ArrayList<>()).add(household);
      }
    }
    return byPairs;
  }

  private static List<Household> erased(
      List<Household> pairless, Store store, SnapshotReader reader) {
    if (pairless.isEmpty()) {
      return List.of();
    }
    try {
      return store.erased(reader.snapshot(), new HashSet<>(pairless)::contains).stream().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
