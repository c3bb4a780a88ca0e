package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Budgets;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Tariff;
import reach.plan.pick.RowPile;
import reach.plan.pick.Sample;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.wire.Radix;

/// Measures what each of many rivals holds of a sample of the households that some picks leave. It
/// reads their rows, which also tell copies apart. If those are too long, the shards also count.
record Screener(Context context, Tariff tariff, PriceBands bands, RivalCounter counter) {
  /// A cap may hide this share of the reach.
  private static final double HIDDEN = 0.003;

  /// A filter may have a segment for every so many pairs of the rows that it cuts.
  private static final int PAIRS_PER_FILTERED = 8;

  /// The shards count up to this many rivals.
  private static final int MOST_COUNTED = 2 * Question.Shares.MAX_LABELS;

  /// In a sample of this share of the households, even a single hit says something.
  private static final double AMPLE = 0.1;

  /// @param sampler of those households
  Sighting screen(PricedDraft draft, Sampler sampler, RoaringBitmap rivals, double wanted) {
    double rate = wanted > 0.5 ? 1 : wanted;
    Sighting rows = rows(draft, sampler, rivals, rate);
    return rows.cutShort() && !rivals.cardinalityExceeds(MOST_COUNTED)
        ? counted(rows, sampler, rivals, context.circle.atRate(rate))
        : rows;
  }

  /// The same, but from no more households than it has room for the rows of.
  Sighting rows(PricedDraft draft, Sampler sampler, RoaringBitmap rivals, double rate) {
    Budgets budgets = context.budgets;
    double pairs = sampler.households() * rate * draft.list().degree();
    boolean cut =
        !rivals.cardinalityExceeds(budgets.hugePool() + (long) pairs / PAIRS_PER_FILTERED);
    double share =
        cut ? (double) rivals.getLongCardinality() / (double) context.problem.pool().count() : 1;
    Sampler.Drawn drawn =
        sampler.rows(
            cut ? new Segments.Pool(rivals) : new Segments.All(),
            cap(draft),
            Math.sqrt(share) * draft.list().cutDegree(),
            rate,
            budgets.heldPairs() / 8 * 3L);
    context.noteChoiceOn(drawn.sample().arc());
    return ofRows(draft, drawn, rivals);
  }

  private int cap(PricedDraft draft) {
    int cap = context.firstCap(draft.list().degree());
    while (cap < Budgets.MAX_ROW
        && draft.list().sample.census().householdsOver(cap) > HIDDEN * draft.reach()) {
      cap = Context.raised(cap);
    }
    return cap;
  }

  private Sighting ofRows(PricedDraft draft, Sampler.Drawn drawn, RoaringBitmap rivals) {
    int[] marks = Marked.marksOf(drawn.parts());
    RowPile pile = new RowPile(context.memory, drawn.parts());
    drawn.parts().clear();
    // The rows are in the pile now, and the sample that the next one follows is the draft's.
    context.memory.hold(Memory.Use.LAST_SAMPLE, 2L * Integer.BYTES * marks.length);
    context.memory.hold(Memory.Use.SAMPLE, draft.list().bytes());
    double rate = drawn.sample().rate();
    int fewest = rate > AMPLE || pile.pairs() < AMPLE * context.budgets.cheapPairs() ? 1 : 2;
    RowPile.Turned turned = pile.turned(fewest, rivals::contains);
    Lists columns = turned.columns();
    context.memory.grow(Memory.Use.SCREEN, (long) Offers.BYTES_EACH * columns.size());
    int[] hits = new int[columns.size()];
    int[] kinds = new int[columns.size()];
    for (int place = 0; place < hits.length; place++) {
      hits[place] = columns.length(place);
      kinds[place] = Integer.MAX_VALUE;
      for (int i = columns.start(place); i < columns.end(place); i++) {
        kinds[place] = Math.min(kinds[place], Marked.hash(marks[columns.entries()[i]]));
      }
    }
    return new Sighting(
        offers(turned.segments(), hits, kinds, rate),
        rate,
        fewest,
        drawn.sample().cutShort(),
        Optional.of(some -> listOf(some, turned, drawn.sample())));
  }

  private Shortlist listOf(int[] some, RowPile.Turned turned, Sample sample) {
    var wanted = new IntOpenHashSet(some);
    int[] all = turned.segments();
    Lists columns = turned.columns();
    int[] places = IntStream.range(0, all.length).filter(at -> wanted.contains(all[at])).toArray();
    return Shortlist.of(
        context,
        sample,
        Arrays.stream(places).map(at -> all[at]).toArray(),
        Arrays.stream(places)
            .mapToObj(
                at -> Arrays.copyOfRange(columns.entries(), columns.start(at), columns.end(at)))
            .toArray(int[][]::new));
  }

  /// Adds the counts on a longer arc to what some rows showed.
  private Sighting counted(Sighting rows, Sampler sampler, RoaringBitmap all, Arc arc) {
    int[] rivals = all.toArray();
    context.memory.grow(Memory.Use.SCREEN, (long) Offers.BYTES_EACH * rivals.length);
    context.noteChoiceOn(arc);
    int[] hits = counter.hits(sampler, all, arc);
    int[] kinds = new int[rivals.length];
    int[] shown = rows.offers().segments();
    // Sorted, so that one pass finds each among the rivals.
    long[] keys = new long[shown.length];
    Arrays.setAll(keys, place -> (long) shown[place] << Integer.SIZE | place);
    int at = 0;
    for (long key : Radix.sortByHighHalf(keys, keys.length)) {
      while (rivals[at] != key >>> Integer.SIZE) {
        at++;
      }
      kinds[at] = rows.offers().kinds()[(int) key];
    }
    return new Sighting(
        offers(rivals, hits, kinds, arc.rate()),
        arc.rate(),
        1,
        /* cutShort= */ false,
        rows.columns());
  }

  private Offers offers(int[] segments, int[] hits, int[] kinds, double rate) {
    float[] households = new float[segments.length];
    for (int place = 0; place < segments.length; place++) {
      double likely = Sighting.likelyHits(hits[place], rate) / rate;
      households[place] =
          (float) (rate == 1 ? likely : Math.min(likely, bands.sizeAtMost(segments[place])));
    }
    return new Offers(
        segments, tariff.pricesOf(segments), households, kinds, context.problem.byName());
  }
}
