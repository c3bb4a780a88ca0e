package reach.plan.check;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Source;
import reach.plan.Stretch;
import reach.plan.check.Contenders.Entry;
import reach.question.Audience;
import reach.question.Question;
import reach.sketch.Greedy;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.sketch.Sketch;

/// Fetches the open households of the best contenders, and follows greedy on them here. For one
/// thread, and one run.
///
/// Where each pick decides the next, as among overlapping bands, a [Heat] settles only a step or
/// two. This settles any number, at the cost of moving the pairs.
final class Sprint {
  /// Fetching a pair and picking on it costs as much as counting this many on the shards.
  static final double PAIR_COST = 5;

  /// Greedy's gains are floats, which hold no larger whole number.
  private static final int MAX_PAIRS = 1 << 24;

  /// A column's start and end, and what greedy keeps of it.
  private static final int BYTES_PER_COLUMN = 48;

  private final Context context;

  /// Ascending, each with a bound on its gain.
  private final List<Entry> racers;

  private final long pairs;
  private int households;

  /// @param picks greedy's, among the racers
  /// @param gainsLeft what each racer adds after those
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Result(List<Entry> picks, int[] gainsLeft) {}

  /// @param racers their bounds add up to at most [#mostPairs]
  Sprint(Context context, List<Entry> racers) {
    this.context = context;
    this.racers = racers;
    pairs = racers.stream().mapToLong(Entry::gain).sum();
  }

  static int mostPairs(Context context) {
    return Math.min(MAX_PAIRS, context.budgets.heldPairs());
  }

  int[] segments() {
    return Entry.segmentsOf(racers);
  }

  /// What it costs beyond a count of the same segments, in pairs.
  double extraCost() {
    return PAIR_COST * (double) pairs;
  }

  /// Follows greedy for up to `steps`, while its picks are wanted. It reads small pages, which suit
  /// a long job.
  Result run(Source source, Audience open, int steps, Predicate<Entry> wanted) {
    int pages = (int) (weight() / context.budgets.pageWeight()) + 1;
    return pick(read(source, open, pages), steps, wanted);
  }

  /// Follows greedy for up to `steps`, in as few rounds as it can.
  Result draft(Audience open, int steps) {
    return pick(read(context.source, open, 1), steps, _ -> true);
  }

  private long weight() {
    return Sketch.weightOf(pairs, Math.min(pairs, (long) context.problem.targetBound()));
  }

  private Result pick(Lists columns, int steps, Predicate<Entry> wanted) {
    int[] segments = segments();
    context.memory.checkpoint();
    Greedy.Start start =
        Greedy.pickWhile(
            columns,
            households,
            steps,
            (a, b) -> context.problem.byName().compare(segments[a], segments[b]),
            (place, gain) -> wanted.test(new Entry(segments[place], gain)));
    context.memory.hold(Memory.Use.SAMPLE, 0);
    List<Entry> picks =
        start.picks().stream()
            .map(pick -> new Entry(segments[pick.column()], pick.households().length))
            .toList();
    return new Result(picks, start.gainsLeft());
  }

  /// The bounds say how much room each column needs, so pages go straight into one array.
  private Lists read(Source source, Audience open, int parts) {
    int[] segments = segments();
    long bytes = Integer.BYTES * pairs + (long) BYTES_PER_COLUMN * segments.length;
    context.memory.hold(Memory.Use.SAMPLE, bytes);
    Lists room = Lists.ofLengths(racers.stream().mapToInt(racer -> (int) racer.gain()).toArray());
    int[] ends = Arrays.copyOf(room.starts(), segments.length);
    List<Stretch> pages =
        new Stretch(context.circle, (on, max) -> new Question.ColumnsOf(open, segments, on, max))
            .split(parts);
    for (Stretch page : pages) {
      source.read(
          page,
          (double) weight() / pages.size(),
          /* close= */ true,
          (_, sheaf) -> {
            sheaf.sketches().forEach(part -> append(part, room, ends));
            return true;
          });
    }
    context.memory.hold(Memory.Use.REPLIES, 0);
    // Greedy marks each household, and lists it under the pick that covers it.
    context.memory.hold(Memory.Use.SAMPLE, bytes + (1L + Integer.BYTES) * households);
    return closedUp(room, ends);
  }

  private void append(Marked part, Lists room, int[] ends) {
    int[] from = part.lists().entries();
    int[] to = room.entries();
    for (int place = 0; place < ends.length; place++) {
      int at = ends[place];
      if (at + part.lists().length(place) > room.end(place)) {
        throw new IllegalStateException("a racer has more households than its bound");
      }
      for (int i = part.lists().start(place), end = part.lists().end(place); i < end; i++) {
        to[at++] = households + from[i];
      }
      ends[place] = at;
    }
    households += part.marks().length;
  }

  /// Moves the columns together, over the room that they did not need.
  private static Lists closedUp(Lists room, int[] ends) {
    int[] starts = new int[ends.length + 1];
    for (int place = 0; place < ends.length; place++) {
      int length = ends[place] - room.start(place);
      System.arraycopy(room.entries(), room.start(place), room.entries(), starts[place], length);
      starts[place + 1] = starts[place] + length;
    }
    return new Lists(starts, room.entries());
  }
}
