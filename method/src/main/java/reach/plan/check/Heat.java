package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import reach.plan.Best;
import reach.plan.check.Contenders.Entry;
import reach.question.Question;

/// One round of a [Race]: the answer to [Question.Shares], and what it shows of greedy's picks.
///
/// Greedy is sure to take a segment that is ahead of every segment it shares an open household
/// with. Their gains can only fall, and its own cannot until one of them is taken. Taking it early
/// changes no other pick. So one round settles many steps, even if the draft has them out of order.
final class Heat {
  /// A guess ignores a pick's overlap with a step if it is under this share, as few picks have
  /// more.
  private static final double LEAST_SHARE = 1 / 8.0;

  /// A guess looks at so many racers for each step, and at least [#LEAST_GUESSED]. The others are
  /// too far behind to repay the time.
  private static final int GUESSED_PER_STEP = 64;

  private static final int LEAST_GUESSED = 4_096;

  /// The draft, and then the others.
  final int[] racers;

  /// What each adds to the picks so far.
  final long[] gains;

  private final long[] shares;
  private final int drafted;
  private final IntComparator byName;

  /// The draft's steps that were not taken.
  private final IntArrayList doubtful = new IntArrayList();

  /// @param shares the groups' answers, added up
  Heat(Question.Shares question, long[] shares, IntComparator byName) {
    this.shares = shares;
    this.byName = byName;
    drafted = question.draft().length;
    racers =
        IntStream.concat(IntStream.of(question.draft()), IntStream.of(question.others())).toArray();
    gains = new long[racers.length];
    for (int step = 0; step <= drafted; step++) {
      add(step, 1);
    }
  }

  /// Takes the draft's steps that greedy is sure to take, and returns them with their gains.
  ///
  /// @param outsider once so many of the first steps are taken, no segment outside this heat comes
  ///   before it
  List<Entry> take(IntFunction<Entry> outsider, Comparator<Entry> order) {
    List<Entry> taken = new ArrayList<>();
    for (int step = 0; step < drafted; step++) {
      Entry pick = new Entry(racers[step], gains[step]);
      // Its own row shows all its overlaps only if no doubtful step has a part of it.
      if (pick.gain() > 0
          && share(step, step) == pick.gain()
          && order.compare(pick, outsider.apply(Math.min(step, firstDoubtful()))) < 0
          && leadsItsOverlaps(step)) {
        taken.add(pick);
        add(step, -1);
      } else {
        doubtful.add(step);
      }
    }
    return taken;
  }

  /// The first step that was not taken, or the draft's length.
  int firstDoubtful() {
    return doubtful.isEmpty() ? drafted : doubtful.getInt(0);
  }

  private boolean leadsItsOverlaps(int step) {
    return IntStream.range(0, racers.length)
        .noneMatch(place -> place != step && share(step, place) > 0 && compare(place, step) < 0);
  }

  /// Guesses greedy's next picks and their gains. The first is the best racer. A pick that holds
  /// some share of a doubtful step's households is thought to take that share of every racer's
  /// households there. It uses the heat up.
  List<Entry> guess(int length) {
    Best best = new Best(Math.max(LEAST_GUESSED, GUESSED_PER_STEP * length), this::compare);
    IntStream.range(0, racers.length).filter(place -> gains[place] > 0).forEach(best::offer);
    int[] places = best.take();
    IntArrays.quickSort(places, (a, b) -> byName.compare(racers[a], racers[b]));
    long[] left = IntStream.of(places).mapToLong(place -> gains[place]).toArray();
    List<Entry> guess = new ArrayList<>();
    while (guess.size() < Math.min(length, places.length)) {
      int first = firstLargest(left);
      if (left[first] <= 0) {
        break;
      }
      guess.add(new Entry(racers[places[first]], left[first]));
      for (int step : doubtful) {
        double part = (double) share(step, places[first]) / (double) Math.max(1, share(step, step));
        for (int i = 0; part >= LEAST_SHARE && i < places.length; i++) {
          long lost = (long) (Math.min(1, part) * (double) share(step, places[i]));
          shares[step * racers.length + places[i]] -= lost;
          left[i] -= lost;
        }
      }
      left[first] = 0;
    }
    return guess;
  }

  private static int firstLargest(long[] values) {
    int first = 0;
    for (int i = 1; i < values.length; i++) {
      first = values[i] > values[first] ? i : first;
    }
    return first;
  }

  private int compare(int left, int right) {
    return gains[left] == gains[right]
        ? byName.compare(racers[left], racers[right])
        : Long.compare(gains[right], gains[left]);
  }

  private long share(int step, int place) {
    return shares[step * racers.length + place];
  }

  private void add(int step, int sign) {
    for (int place = 0; place < racers.length; place++) {
      gains[place] += sign * share(step, place);
    }
  }
}
