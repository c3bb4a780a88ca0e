package reach.plan;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reach.api.ReachAnswer;
import reach.question.Question.Overlaps;
import reach.question.Segments;

/// A count that also finds each segment's part in the reach. For one thread, and one answer.
///
/// Every figure counts some of the reached households, on the sample that counts them all. So none
/// deviates more than the reach does. The target holds them all, so its size is at least as
/// precise.
final class Breakdown {
  private final ReachCounter counter;
  private final int[] segments;
  private final long targetBound;
  private final boolean targetIsKnown;

  /// These two are of the last sample that was asked for.
  private Supplier<long[]> overlaps = () -> new long[0];

  private Supplier<long[]> members = () -> new long[1];

  /// @param targetBound the most households that the target can have
  /// @param targetIsKnown whether it has exactly that many
  Breakdown(ReachCounter counter, int[] segments, long targetBound, boolean targetIsKnown) {
    this.counter = counter;
    this.segments = segments;
    this.targetBound = targetBound;
    this.targetIsKnown = targetIsKnown;
  }

  int labels() {
    return new Overlaps(counter.audience(), segments, counter.circle()).labels();
  }

  /// Has the next round count everything on a comb, and gives the segments' gains there.
  Supplier<long[]> gainsOn(Comb comb) {
    Supplier<long[]> tally =
        comb.sum(arc -> counter.source().overlaps(counter.audience(), segments, arc));
    overlaps = tally;
    if (!targetIsKnown) {
      members =
          comb.sum(arc -> counter.source().count(counter.audience(), new Segments.All(), arc));
    }
    return () -> {
      long[] counts = tally.get();
      return IntStream.range(0, segments.length)
          .mapToLong(i -> counts[Overlaps.first(i)])
          .toArray();
    };
  }

  /// @param counts what was made of the last [#gainsOn]
  ReachAnswer answer(long snapshot, Counts counts, long[] sizes, Names names) {
    long[] sampled = overlaps.get();
    long most = Math.min(targetBound, Arrays.stream(sizes).sum());
    long[] gains = counts.gainsWithin(sizes, most);
    long reach = Arrays.stream(gains).sum();
    List<ReachAnswer.Part> parts =
        IntStream.range(0, segments.length)
            .mapToObj(
                i -> {
                  long first = sampled[Overlaps.first(i)];
                  long later = counts.scaled(sampled[Overlaps.held(i)] - first);
                  long inTarget =
                      counter.audience().isEveryone()
                          ? sizes[i]
                          : Math.min(gains[i] + later, Math.min(sizes[i], reach));
                  long unique = share(gains[i], sampled[Overlaps.alone(i)], first);
                  return new ReachAnswer.Part(
                      names.name(segments[i]), sizes[i], inTarget, gains[i], unique, null, null);
                })
            .toList();
    List<Long> depth =
        IntStream.rangeClosed(1, Math.min(segments.length, Overlaps.MAX_DEPTH))
            .mapToObj(n -> share(reach, sampled[Overlaps.atLeast(n)], sampled[Overlaps.atLeast(1)]))
            .toList();
    return new ReachAnswer(
        snapshot,
        reach,
        Math.min(reach, counts.low()),
        Math.min(most, counts.high()),
        /* cost= */ null,
        /* costLow= */ null,
        /* costHigh= */ null,
        counts.exact(),
        /* unmatched= */ null,
        targetIsKnown
            ? targetBound
            : Math.clamp(counts.scaled(members.get()[0]), reach, targetBound),
        depth,
        parts,
        /* cluster= */ null);
  }

  /// Scales a part of a sample as its whole was scaled, so that it stays within that total.
  private static long share(long total, long part, long whole) {
    return whole == 0 ? 0 : Math.round(total * ((double) part / whole));
  }
}
