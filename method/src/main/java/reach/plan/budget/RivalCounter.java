package reach.plan.budget;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.SegmentLists;
import reach.plan.pick.Sampler;
import reach.question.Audience;
import reach.question.Question;
import reach.sketch.Arc;

/// Has the shards count very many segments' households. Where the last counts hold but for the
/// households of a few more picks, only those are counted. For one plan.
final class RivalCounter {
  /// @param hits for each rival, ascending
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Counted(Sampler sampler, RoaringBitmap rivals, Arc arc, int[] hits) {}

  private final Context context;
  private @Nullable Counted last;

  RivalCounter(Context context) {
    this.context = context;
  }

  /// Each rival's households among a sampler's, on an arc. The caller must not change them.
  int[] hits(Sampler sampler, RoaringBitmap rivals, Arc arc) {
    int[] segments = rivals.toArray();
    if (last != null && isMostOf(last, sampler, rivals, arc)) {
      int[] picks = SegmentLists.without(sampler.fixed(), last.sampler.fixed());
      int[] hits =
          picks.length == 0
              ? new int[segments.length]
              : sums(last.sampler.audience().within(picks), segments, arc);
      int[] earlier = last.rivals.toArray();
      for (int place = 0, at = 0; place < segments.length; place++) {
        while (earlier[at] != segments[place]) {
          at++;
        }
        hits[place] = last.hits[at] - hits[place];
      }
      return hits;
    }
    context.memory.hold(Memory.Use.COUNTED, 2L * Integer.BYTES * segments.length);
    last = new Counted(sampler, rivals.clone(), arc, sums(sampler.audience(), segments, arc));
    return last.hits;
  }

  private static boolean isMostOf(Counted earlier, Sampler sampler, RoaringBitmap rivals, Arc arc) {
    return arc.equals(earlier.arc)
        && sampler.context().problem.audience().equals(earlier.sampler.context().problem.audience())
        && SegmentLists.without(earlier.sampler.fixed(), sampler.fixed()).length == 0
        && 2 * sampler.households() > earlier.sampler.households()
        && earlier.rivals.contains(rivals);
  }

  private int[] sums(Audience audience, int[] segments, Arc arc) {
    Function<int[], long[]> ofPage =
        some ->
            audience.isEveryone() && arc.isWhole()
                ? context.source.sizes(some).get()
                : context.source.shares(
                    new Question.Shares(audience, new int[0], some, arc),
                    1,
                    /* background= */ false);
    int[] sums = new int[segments.length];
    int page = Question.Shares.mostWithoutADraft();
    for (int from = 0; from < segments.length; from += page) {
      long[] counts =
          ofPage.apply(Arrays.copyOfRange(segments, from, Math.min(segments.length, from + page)));
      for (int i = 0; i < counts.length; i++) {
        sums[from + i] = (int) counts[i];
      }
    }
    return sums;
  }
}
