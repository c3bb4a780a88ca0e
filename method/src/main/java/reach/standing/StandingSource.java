package reach.standing;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reach.plan.Source;
import reach.plan.SourceCache;
import reach.question.Audience;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Households;
import reach.sketch.NumberFilter;
import reach.sketch.Rows;

/// One query's reads, answered from a standing sketch where it can be and otherwise by the shards.
///
/// A broad target is cut from the sketch of everyone by set algebra. A narrow one would need that
/// sketch's cells many times deeper, so it gets its own once it is used again. Until then it takes
/// what the sketch of everyone happens to hold, and adds nothing to it.
final class StandingSource implements Source {
  /// A target with this share of the population is broad.
  private static final double BROAD = 0.2;

  private static final int FEW_LENGTHS = 100;

  /// About what a read from the shards takes, in nanoseconds and with the network: for each group,
  /// for each group's part of a column, for each row, and for each pair in those.
  private static final double CALL_COST = 1.5e6;

  private static final double LIST_COST = 1_000;
  private static final double ROW_COST = 5_000;
  private static final double COLUMN_PAIR_COST = 35;
  private static final double ROW_PAIR_COST = 25;

  private final StandingSketches owner;
  private final StandingSketches.Lease lease;
  private final WatchedSource shards;
  private final SourceCache.Scope scope;
  private final Opener opener;
  private final Filler filler;
  private final boolean mayFill;

  /// Whether each sample's first columns came from a sketch. The others then come the same way,
  /// since a reader of both kinds of page must match all their households.
  private final Map<Arc, Boolean> servedHere = new HashMap<>();

  /// A sketch, and the slots in it that a read is about.
  private record Selection(SketchView view, long depth, Mask mask) {}

  StandingSource(
      StandingSketches owner,
      StandingSketches.Lease lease,
      Source shards,
      SourceCache.Scope scope) {
    this.owner = owner;
    this.lease = lease;
    this.shards = new WatchedSource(shards);
    this.scope = scope;
    Audience target = scope.target();
    double population = (double) owner.sizes.read(new int[0]).population();
    boolean broad = !target.isSelective() || scope.households() >= BROAD * population;
    boolean own =
        (target.isSelective() && owner.sketchOf(target, lease) != null)
            || (!broad && scope.worthKeeping() && owner.isUsedAgain(target));
    mayFill = scope.worthKeeping() && (broad || own);
    opener =
        own
            ? new Opener(
                owner, lease, this.shards, scope.reserve(), target, scope.households(), population)
            : new Opener(
                owner,
                lease,
                this.shards,
                scope.reserve(),
                Audience.EVERYONE,
                population,
                population);
    filler = new Filler(owner, this.shards, scope.pageWeight());
  }

  /// Takes the steps since this query's snapshot back out of the solver's sizes.
  @Override
  public long[] sizes(int[] segments) {
    SizeReader.Reading now = owner.sizes.read(segments);
    Optional<List<Arrival>> later = owner.stepsAfter(lease);
    if (later.isEmpty()
        || now.snapshot() > lease.snapshot + later.get().size()
        || Arrays.stream(now.sizes()).anyMatch(size -> size == Integer.MAX_VALUE)) {
      return counted(shards.sizes(segments));
    }
    Int2IntOpenHashMap growth = new Int2IntOpenHashMap(segments.length);
    Arrays.stream(segments).forEach(segment -> growth.put(segment, 0));
    NumberFilter filter = new NumberFilter(segments);
    Tally.BlockVisitor add =
        (changed, changes) -> {
          for (int i = 0; i < changed.length; i++) {
            if (filter.likely(changed[i]) == 1 && growth.containsKey(changed[i])) {
              growth.addTo(changed[i], changes[i]);
            }
          }
        };
    for (Arrival arrival : later.get()) {
      if (arrival.step.snapshot() <= now.snapshot()) {
        arrival.step.parts().forEach(part -> part.forEachBlock(add));
      }
    }
    long[] sizes = new long[segments.length];
    Arrays.setAll(sizes, i -> (long) now.sizes()[i] - growth.get(segments[i]));
    return counted(sizes);
  }

  @Override
  public void columns(ColumnRead read, ColumnReader reader) {
    if (read.segments().length == 0) {
      return;
    }
    boolean held =
        !Boolean.FALSE.equals(servedHere.get(read.arc())) && columnsFromCells(read, reader);
    servedHere.putIfAbsent(read.arc(), held);
    if (!held) {
      shards.columns(read, reader);
    }
    count();
  }

  /// Says whether it answered.
  private boolean columnsFromCells(ColumnRead read, ColumnReader reader) {
    double cost =
        scope.groups() * (CALL_COST + LIST_COST * read.segments().length)
            + COLUMN_PAIR_COST * Arrays.stream(read.lengths()).sum();
    Selection found = select(read.audience(), read.arc(), mayFill, cost).orElse(null);
    if (found == null) {
      return false;
    }
    @Nullable VersionedSet[] cells = cells(found.view, read.segments(), found.depth, mayFill);
    if (!isMostlyHeld(cells) && !servedHere.containsKey(read.arc())) {
      return false;
    }
    new ColumnPages(found.view, found.mask, cells, read, reader, scope).run(shards);
    return true;
  }

  @Override
  public void rows(RowRead read, Predicate<Rows> reader) {
    long end = Math.max(endOf(read.arc()), endOf(read.listed()));
    double cost =
        scope.groups() * CALL_COST
            + (read.households() + read.listed().size())
                * (ROW_COST + ROW_PAIR_COST * read.meanDegree());
    Selection found =
        opener
            .open(Depths.atLeast(end), mayFill ? cost : 0)
            .flatMap(view -> select(view, read.audience(), read.arc(), mayFill))
            .orElse(null);
    if (found == null || !rows(found, read, reader)) {
      shards.rows(read, reader);
    }
    count();
  }

  /// Says whether it answered.
  private boolean rows(Selection found, RowRead read, Predicate<Rows> reader) {
    SketchView view = found.view;
    int[] onArc = found.mask.slots();
    int[] order = view.table().households().select(onArc).orderOn(read.arc());
    int[] slots =
        IntStream.concat(
                Arrays.stream(order).map(place -> onArc[place]),
                Arrays.stream(view.table().findAll(read.listed(), view.members())))
            .toArray();
    if (Arrays.stream(slots).anyMatch(slot -> slot == HouseholdTable.NONE)) {
      return false;
    }
    @Nullable VersionedSet[] rows = view.rows(slots);
    int[] missing = SketchView.missing(rows);
    if (mayFill && missing.length > 0) {
      int[] wanted = SketchView.select(slots, missing);
      filler.rows(view, wanted);
      patch(rows, missing, view.rows(wanted));
    }
    if (!isMostlyHeld(rows)) {
      return false;
    }
    new RowPages(view, slots, rows, read, reader, scope).run(shards);
    return true;
  }

  /// Lengths are asked for to spare reading columns, or on a far deeper sample than the plan's. So
  /// they deepen no sketch, and fill many cells only while memory is plentiful.
  @Override
  public long[] lengths(Audience audience, int[] segments, Arc arc) {
    boolean fill = mayFill && (segments.length <= FEW_LENGTHS || owner.isHalfEmpty());
    return counted(
        opener
            .open(Depths.atLeast(endOf(arc)), 0)
            .flatMap(view -> select(view, audience, arc, fill))
            .flatMap(
                found ->
                    allCells(found.view, segments, found.depth, fill)
                        .map(cells -> Arrays.stream(cells).mapToLong(found.mask::count).toArray()))
            .orElseGet(() -> shards.lengths(audience, segments, arc)));
  }

  /// A plan's picks are worth filling. A whole pool is so only while memory is plentiful.
  @Override
  public long[] count(Audience audience, Segments segments, Arc arc) {
    if (arc.length() == 0) {
      return new long[segments instanceof Segments.Ranked(int[] numbers) ? numbers.length : 1];
    }
    double cost = 2 * scope.groups() * CALL_COST;
    return counted(
        select(audience, arc, mayFill && segments instanceof Segments.Ranked, cost)
            .flatMap(found -> count(found, segments))
            .orElseGet(() -> shards.count(audience, segments, arc)));
  }

  private Optional<long[]> count(Selection found, Segments segments) {
    return switch (segments) {
      case Segments.All() -> Optional.of(new long[] {found.mask.size()});
      case Segments.Ranked(int[] numbers) -> firstCovers(found, numbers, mayFill);
      case Segments.Pool pool ->
          firstCovers(found, pool.numbers().toArray(), mayFill && owner.isHalfEmpty())
              .map(covers -> new long[] {Arrays.stream(covers).sum()});
    };
  }

  private Optional<long[]> firstCovers(Selection found, int[] segments, boolean fill) {
    return allCells(found.view, segments, found.depth, fill)
        .map(cells -> Arrays.stream(cells).mapToLong(found.mask::remove).toArray());
  }

  private Optional<Selection> select(Audience audience, Arc arc, boolean fill, double cost) {
    return opener
        .open(Depths.atLeast(endOf(arc)), fill ? cost : 0)
        .flatMap(view -> select(view, audience, arc, fill));
  }

  /// An audience's slots on an arc, unless a cell that defines it is missing.
  private Optional<Selection> select(SketchView view, Audience audience, Arc arc, boolean fill) {
    scope.reserve().accept(view.table().slots() / 2);
    long depth = endOf(arc);
    if (depth > view.sketch().depth()) {
      return Optional.empty();
    }
    Mask mask =
        new Mask(view.table().between(depth - arc.length(), depth, view.members()), view.version());
    // A target's own sketch leaves only the segments that the read added to be taken out.
    Audience held = view.sketch().rule.audience;
    List<int[]> clauses = held.isEveryone() ? audience.clauses() : List.of();
    int[] barred = audience.noneOf();
    int[] segments =
        IntStream.concat(
                clauses.stream().flatMapToInt(Arrays::stream),
                Arrays.stream(barred, held.noneOf().length, barred.length))
            .toArray();
    return allCells(view, segments, depth, fill)
        .map(
            cells -> {
              int next = 0;
              for (int[] clause : clauses) {
                mask.retain(Arrays.copyOfRange(cells, next, next + clause.length));
                next += clause.length;
              }
              Arrays.stream(cells, next, cells.length).forEach(mask::remove);
              return new Selection(view, depth, mask);
            });
  }

  /// The hash at which an arc ends. It is past the circle if the arc goes round its start.
  private long endOf(Arc arc) {
    return arc.length() == 0 ? 0 : lease.circle.hashOf(arc.start()) + arc.length();
  }

  private long endOf(Households households) {
    return Arrays.stream(households.positions()).map(lease.circle::hashOf).max().orElse(-1) + 1;
  }

  /// The cells that are held after a fill, with nulls for the others.
  private @Nullable VersionedSet[] cells(
      SketchView view, int[] segments, long depth, boolean fill) {
    @Nullable VersionedSet[] cells = view.cells(segments, depth);
    int[] missing = SketchView.missing(cells);
    if (fill && missing.length > 0) {
      int[] wanted = SketchView.select(segments, missing);
      filler.cells(view, Arrays.stream(wanted).distinct().toArray(), Depths.ofCell(depth));
      patch(cells, missing, view.cells(wanted, depth));
    }
    return cells;
  }

  private Optional<VersionedSet[]> allCells(
      SketchView view, int[] segments, long depth, boolean fill) {
    VersionedSet[] held =
        Arrays.stream(cells(view, segments, depth, fill))
            .filter(Objects::nonNull)
            .toArray(VersionedSet[]::new);
    return held.length == segments.length ? Optional.of(held) : Optional.empty();
  }

  private static void patch(
      @Nullable VersionedSet[] sets, int[] places, @Nullable VersionedSet[] found) {
    for (int i = 0; i < places.length; i++) {
      sets[places[i]] = found[i];
    }
  }

  /// With less than this, joining the shards' part to the held one costs more than it spares.
  private static boolean isMostlyHeld(@Nullable VersionedSet[] sets) {
    return 4L * SketchView.missing(sets).length <= 3L * sets.length;
  }

  private long[] counted(long[] result) {
    count();
    return result;
  }

  private void count() {
    (shards.wasAsked() ? owner.misses : owner.hits).increment();
  }
}
