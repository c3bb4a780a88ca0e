package reach.store.query;

import static reach.question.Question.Overlaps.MAX_DEPTH;
import static reach.question.Question.Overlaps.alone;
import static reach.question.Question.Overlaps.atLeast;
import static reach.question.Question.Overlaps.first;
import static reach.question.Question.Overlaps.held;

import reach.question.Question;
import reach.question.Segments;

/// Answers [Question.Overlaps], in one pass over the segments' lists or the households' rows.
final class OverlapCounter {
  private static final int DEPTH_BITS = 4;
  private static final int DEPTH_MASK = (1 << DEPTH_BITS) - 1;

  private final int[] counts;

  private OverlapCounter(Question.Overlaps question) {
    counts = new int[question.labels()];
  }

  /// The counts by label.
  static int[] count(Question.Overlaps question, HouseholdSet members, Scanner scanner) {
    var counter = new OverlapCounter(question);
    int[] segments = question.segments();
    if (Costs.rowsAreCheaper(scanner, members, segments, 1)) {
      counter.readRows(segments, members, scanner);
    } else {
      scanner.inParts(members, segments, part -> counter.readLists(segments, part, scanner));
    }
    // Until now, each household counts under its own depth alone.
    for (int depth = MAX_DEPTH - 1; depth >= 1; depth--) {
      counter.counts[atLeast(depth)] += counter.counts[atLeast(depth + 1)];
    }
    return counter.counts;
  }

  private void readRows(int[] segments, HouseholdSet members, Scanner scanner) {
    scanner.rows(
        members,
        RowFilter.of(new Segments.Ranked(segments)),
        segments.length,
        (_, places, count) -> {
          int firstPlace = segments.length;
          for (int i = 0; i < count; i++) {
            firstPlace = Math.min(firstPlace, places[i]);
            counts[held(places[i])]++;
          }
          addHousehold(firstPlace, Math.min(count, MAX_DEPTH));
        });
  }

  private void readLists(int[] segments, HouseholdSet members, Scanner scanner) {
    // For each household, the place of its first segment above its depth so far.
    char[] seen = new char[members.buckets.indexes()];
    scanner.lists(
        segments,
        members,
        (place, indexes, from, to) -> {
          counts[held(place)] += to - from;
          for (int i = from; i < to; i++) {
            int state = seen[indexes[i]] == 0 ? place << DEPTH_BITS : seen[indexes[i]];
            seen[indexes[i]] = (char) ((state & DEPTH_MASK) < MAX_DEPTH ? state + 1 : state);
          }
        });
    for (char state : seen) {
      addHousehold(state >> DEPTH_BITS, state & DEPTH_MASK);
    }
  }

  private void addHousehold(int firstPlace, int depth) {
    if (depth > 0) {
      counts[atLeast(depth)]++;
      counts[first(firstPlace)]++;
      counts[alone(firstPlace)] += depth == 1 ? 1 : 0;
    }
  }
}
