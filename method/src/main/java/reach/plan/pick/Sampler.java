package reach.plan.pick;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.SegmentLists;
import reach.plan.Source;
import reach.plan.Stretch;
import reach.question.Audience;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Marked;
import reach.sketch.Sketch;

/// Draws sketches of the target's households that some fixed picks leave open. Each stands alone,
/// and its round also brings a census and the fixed picks' counts.
///
/// A sketch that outgrows its budget ends at the last page that fits. It is then a fair sample of a
/// shorter arc.
///
/// @param households a guess at the open ones
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Sampler(Context context, int[] fixed, double households) {
  /// A census of more households would cost the groups more than a sketch, and say little more.
  private static final double MAX_CENSUS = 500_000;

  /// The groups get a longer list in the order in which they store it.
  private static final int LONG_LIST = 16_384;

  /// A page is not asked for if it would not fit even with this share of the last one's pairs.
  private static final double LIGHT_PAGE = 0.8;

  /// A pair is held in its column, and in the replies or in greedy's copy.
  static final int BYTES_PER_PAIR = 8;

  /// A household's mark and slice, and its labels while greedy runs.
  static final int BYTES_PER_HOUSEHOLD = 8;

  /// A sample, and its sketch in parts.
  public record Drawn(Sample sample, List<Marked> parts) {}

  /// For a plan's first sketch.
  public static Sampler of(Context context) {
    return new Sampler(context, context.problem.include(), context.problem.guessHouseholds());
  }

  /// For another sketch of the same households.
  public static Sampler like(Context context, Sample last) {
    return new Sampler(context, last.fixed(), last.open());
  }

  /// For the households that a draft's first picks leave.
  public static Sampler after(Context context, Draft draft, int steps) {
    Sample last = draft.sample();
    int count = last.fixed().length + steps;
    long covered = Arrays.stream(draft.covers(), last.fixed().length, count).sum();
    // The picks may cover all of their own sample, and still not the next.
    double missed = Math.sqrt((double) covered * (1 - last.rate()));
    return new Sampler(
        context,
        SegmentLists.first(draft.picks(), count),
        Math.max(0, last.open() - (double) covered / last.rate()) + missed / last.rate());
  }

  public Audience audience() {
    return context.problem.audience().without(fixed);
  }

  /// The pairs that some segments have among the open households, if each has its fair share.
  public double guessPairs(int[] segments) {
    long sizes = Arrays.stream(segments).mapToLong(s -> (long) context.sizeAtMost(s)).sum();
    return (double) sizes * Math.min(1, households / (double) context.problem.population());
  }

  /// Some segments' columns, on at least this share of the households if that fits the budget.
  ///
  /// @param budget in pairs
  public Shortlist columns(int[] wanted, double rate, long budget) {
    return columns(wanted, rate, budget, null);
  }

  /// The same, but if an earlier list has them all, only the households past its arc are read.
  public Shortlist columns(int[] wanted, double rate, long budget, @Nullable Shortlist earlier) {
    int[] segments = SegmentLists.without(wanted, fixed);
    return segments.length <= LONG_LIST
        ? read(segments, rate, budget, earlier)
        : read(Arrays.stream(segments).sorted().toArray(), rate, budget, earlier).only(segments);
  }

  private Shortlist read(int[] segments, double rate, long budget, @Nullable Shortlist earlier) {
    Pile pile = new Pile(budget);
    Arc arc = Threshold.atLeast(rate).on(context.circle);
    if (earlier != null
        && Arrays.equals(earlier.sample.fixed(), fixed)
        && earlier.sample.capped() == 0
        && earlier.sample.arc().length() < arc.length()
        && earlier.unlisted(segments).length == 0) {
      pile.startWith(earlier.only(segments));
    }
    double pairs = guessPairs(segments) * arc.rate();
    Audience open = audience();
    Drawn drawn =
        draw(arc, pairs, pile, (on, most) -> new Question.ColumnsOf(open, segments, on, most));
    return Shortlist.merge(context, drawn.sample, segments, drawn.parts);
  }

  /// The same for rows that are cut to some segments.
  ///
  /// @param degree a guess at their length
  public Drawn rows(Segments among, int cap, double degree, double rate, long budget) {
    Arc arc = Threshold.atLeast(rate).on(context.circle);
    Audience open = audience();
    return draw(
        arc,
        households * arc.rate() * degree,
        new Pile(budget),
        (on, most) -> new Question.RowsOf(open, on, Guide.EVERY_ROW, among, cap, most));
  }

  /// @param pairs a guess at the sketch's
  private Drawn draw(
      Arc arc, double pairs, Pile pile, BiFunction<Arc, Integer, Question> question) {
    double censused = Math.min(1, MAX_CENSUS / (households * arc.rate()));
    double weight = pairs + Sketch.HOUSEHOLD_WEIGHT * Math.min(pairs, households * arc.rate());
    Arc unread = arc.turned(pile.length).withLength(arc.length() - pile.length);
    // A query that finds no room waits, and should do so before it holds any of the sketch.
    context.memory.beginSample((long) (BYTES_PER_PAIR * Math.min(pairs, (double) pile.budget)));
    context.source.read(
        new Stretch(unread, question, on -> tallies(on, censused)),
        weight * unread.rate() / arc.rate(),
        audience().isEveryone(),
        pile);
    context.memory.hold(Memory.Use.SAMPLE, pile.bytes());
    Arc read = arc.withLength(pile.length);
    context.noteChoiceOn(read);
    byte[] slices = new byte[Math.toIntExact(pile.households)];
    long capped = 0;
    int next = 0;
    for (Marked part : pile.parts) {
      for (int mark : part.marks()) {
        slices[next++] = (byte) Marked.slice(mark);
        capped += Marked.isCapped(mark) ? 1 : 0;
      }
    }
    Census census = new Census(pile.degrees, arc.withLength(pile.censusLength).rate());
    return new Drawn(
        new Sample(
            read,
            fixed,
            fixed.length > context.problem.include().length,
            pile.covers,
            census,
            slices,
            capped,
            !read.equals(arc)),
        pile.parts);
  }

  /// The count comes first, since it leaves the open households for the census and the sketch.
  private List<Question> tallies(Arc arc, double censused) {
    Arc part = censused == 1 ? arc : arc.withLength((long) (censused * (double) arc.length()));
    Question census = new Question.Census(audience(), part);
    return fixed.length == 0
        ? List.of(census)
        : List.of(
            new Question.Count(context.problem.audience(), new Segments.Ranked(fixed), arc),
            census);
  }

  /// The pages that fit so far. The first always does.
  private final class Pile implements Source.Reader {
    private final List<Marked> parts = new ArrayList<>();
    private final long[] degrees = new long[Question.Census.LABELS];
    private final long[] covers = new long[fixed.length];
    private final long budget;
    private long pairs;
    private long households;
    private long length;
    private long censusLength;

    Pile(long budget) {
      this.budget = budget;
    }

    void startWith(Shortlist list) {
      Sample sample = list.sample;
      parts.add(list.asSketch());
      Arrays.setAll(degrees, label -> sample.census().counts()[label]);
      Arrays.setAll(covers, place -> sample.fixedCovers()[place]);
      pairs = list.pairs();
      households = sample.numbered();
      length = sample.arc().length();
      censusLength = sample.isCounted() ? length : (long) (sample.census().rate() * Arc.CIRCLE);
    }

    long bytes() {
      return BYTES_PER_PAIR * pairs + BYTES_PER_HOUSEHOLD * households;
    }

    @Override
    public boolean take(Source.Page page, Source.Sheaf sheaf) {
      List<Marked> more = sheaf.sketches();
      long added = more.stream().mapToLong(part -> part.lists().entries().length).sum();
      if (length > 0 && pairs + added > budget) {
        return false;
      }
      pairs += added;
      households += more.stream().mapToLong(part -> part.marks().length).sum();
      context.memory.holdAtLeast(Memory.Use.SAMPLE, bytes());
      parts.addAll(more);
      sheaf.addTally(page.tallies().size() - 1, degrees);
      if (fixed.length > 0) {
        sheaf.addTally(0, covers);
      }
      length += ((Stretch) page).arc().length();
      censusLength += ((Question.Census) page.tallies().getLast()).arc().length();
      return (double) pairs + LIGHT_PAGE * (double) added <= (double) budget;
    }
  }
}
