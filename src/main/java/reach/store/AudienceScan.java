package reach.store;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import reach.question.Audience;
import reach.sketch.Arc;

/// Walks along an arc a piece at a time, and finds an audience's households in each piece. A piece
/// bounds the memory that a question takes, whatever the size of the store. For one thread.
final class AudienceScan {
  private static final int MAX_GROWTH = 600;

  /// Fewer households say too little of how dense the next piece will be.
  private static final double MIN_HOUSEHOLDS = 32;

  /// A household must be in at least `needed` of the segments.
  private record Condition(Selector segments, int needed) {}

  private final List<Condition> conditions = new ArrayList<>();
  private final Selector excluded;
  private final int households;
  private final Arc arc;
  private final Audience audience;
  private final @Nullable Crowd known;
  private long done;

  /// The position at which the current piece ends.
  private long end;

  /// The members' share of each piece so far, times its length.
  private double memberLength;

  final List<RunScan> runs;

  /// The audience's households in the current piece.
  final Members members;

  /// @param known the audience's households, if they were found before
  AudienceScan(
      RunSet.View view,
      long snapshot,
      Audience audience,
      Arc arc,
      Selectors selectors,
      @Nullable Crowd known) {
    this.audience = audience;
    this.known = known;
    this.arc = arc;
    households = view.households;
    runs =
        view.runs.stream()
            .filter(run -> run.span.tagAt(snapshot) >= 0 && run.pairs > 0)
            .map(
                run -> new RunScan(run, snapshot, known == null ? null : known.ordinals().get(run)))
            .toList();
    int[] allOf = audience.allOf();
    if (allOf.length > 0) {
      conditions.add(new Condition(selectors.of(Arrays.copyOf(allOf, 1)), 1));
    }
    if (allOf.length > 1) {
      Selector rest = selectors.of(Arrays.copyOfRange(allOf, 1, allOf.length));
      conditions.add(new Condition(rest, allOf.length - 1));
    }
    if (audience.anyOf().length > 0) {
      conditions.add(new Condition(selectors.of(audience.anyOf()), 1));
    }
    excluded = selectors.of(audience.noneOf());
    if (audience.isEveryone()) {
      members = Members.EVERYONE;
    } else {
      members = known != null ? known.members() : Members.of(households, conditions.isEmpty());
    }
  }

  /// What a finished scan found.
  Crowd crowd() {
    Map<Run, IntArrayList> ordinals = new HashMap<>();
    for (RunScan scan : runs) {
      scan.allSelected().ifPresent(selected -> ordinals.put(scan.run, selected));
    }
    return new Crowd(
        audience, arc, members.withShare(memberLength / (double) Math.max(1, done)), ordinals);
  }

  /// How much of the arc the pieces so far cover.
  long done() {
    return done;
  }

  boolean finished() {
    return done == arc.length();
  }

  long scannedPairs() {
    return runs.stream().mapToLong(run -> run.scannedPairs).sum();
  }

  /// The rate of a first piece that holds about this many stored pairs.
  double rateOf(double pairs) {
    return Math.max(pairs / storedPairs(), MIN_HOUSEHOLDS / (households + 1));
  }

  private double storedPairs() {
    double stored = 1;
    for (RunScan scan : runs) {
      stored += (double) scan.run.pairs;
    }
    return stored;
  }

  int households() {
    return households;
  }

  /// About how many pairs the segments have in the whole store, if the arc is long enough for their
  /// lists to be found anyway.
  OptionalDouble pairsOf(Selector selector) {
    long listed = 0;
    long among = 0;
    for (RunScan scan : runs) {
      if (scan.repaysFinding(selector, arc.rate())) {
        listed += selector.listsIn(scan.run).pairs();
        among += scan.run.pairs;
      }
    }
    double scale = storedPairs() / (double) among;
    return scale < 2 ? OptionalDouble.of((double) listed * scale) : OptionalDouble.empty();
  }

  /// Moves to the next piece: `firstRate` of the circle if it is the first, and otherwise `growth`
  /// times all the pieces before it.
  void advance(double firstRate, double growth) {
    double wanted = done == 0 ? firstRate * Arc.CIRCLE : done * Math.min(MAX_GROWTH, growth);
    long start = arc.turned(done).start();
    long left = arc.length() - done;
    // A sliver left over would cost as many look-ups as a whole piece.
    long length = wanted * 1.25 >= (double) left ? left : Math.max(1, (long) wanted);
    length = Math.min(length, Arc.CIRCLE - start);
    for (RunScan run : runs) {
      run.range(start, start + length);
    }
    done += length;
    end = start + length;
    if (members != Members.EVERYONE && known == null) {
      members.startRange((double) length / Arc.CIRCLE * households, conditions.isEmpty());
      findMembers();
    }
    memberLength += members.share() * (double) length;
  }

  /// Tells each run where in the current piece the first `length` of the arc ends.
  void cutAt(long length) {
    runs.forEach(run -> run.cutAt(end - (done - length)));
  }

  void scan(Selector selector, RunScan.Sink sink) {
    runs.forEach(run -> run.scan(members, selector, sink));
  }

  private void findMembers() {
    if (!conditions.isEmpty()) {
      IntArrayList found = addAll(conditions.getFirst().segments);
      conditions.subList(1, conditions.size()).forEach(condition -> narrow(found, condition));
    }
    scan(excluded, (HouseholdSink) (_, household, _) -> members.set(household, false));
  }

  /// Makes members of the households in any of the segments, and lists them.
  private IntArrayList addAll(Selector segments) {
    IntArrayList found = new IntArrayList();
    List<IntArrayList> ordinals = new ArrayList<>();
    for (RunScan run : runs) {
      IntArrayList first = new IntArrayList();
      HouseholdSink add =
          (ordinal, household, _) -> {
            if (members.set(household, true)) {
              found.add(household);
              first.add(ordinal);
            }
          };
      run.scan(Members.EVERYONE, segments, add);
      ordinals.add(first);
    }
    if ((long) found.size() * FewHouseholds.LOOK_UP_COST
        < runs.stream().mapToLong(RunScan::households).sum()) {
      FewHouseholds.select(runs, ordinals, found);
    }
    return found;
  }

  private void narrow(IntArrayList found, Condition condition) {
    Int2IntOpenHashMap hits = new Int2IntOpenHashMap(found.size() / 2);
    scan(condition.segments, (HouseholdSink) (_, household, count) -> hits.addTo(household, count));
    for (int household : found) {
      if (hits.get(household) < condition.needed) {
        members.set(household, false);
      }
    }
  }

  /// Receives how many selected segments a household is in, in parts that add up.
  private interface HouseholdSink extends RunScan.Sink {
    void accept(int ordinal, int household, int segments);

    @Override
    default void row(RunScan scan, int ordinal, int[] labels, int count) {
      accept(ordinal, scan.household(ordinal), count);
    }

    @Override
    default void postings(RunScan scan, int label, int[] ordinals, int count) {
      for (int i = 0; i < count; i++) {
        accept(ordinals[i], scan.household(ordinals[i]), 1);
      }
    }
  }
}
