package reach.solver;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;
import java.util.Optional;
import reach.admission.HeapShares;
import reach.base.Deadline;
import reach.plan.Query;
import reach.plan.SizeTable;
import reach.plan.WorkLimit;
import reach.question.Segments;

/// The segments' sizes at pinned snapshots. A table that took much counting is kept for a while,
/// since a planner who pins a snapshot tends to ask about it again.
final class PastSizes {
  /// Counting afresh costs a look-up for each segment, which is cheap for this many.
  private static final int FEW_SEGMENTS = 200_000;

  /// Taking back this many snapshots is too quick for the result to be worth its memory.
  private static final int RECENT_SNAPSHOTS = 100;

  private final StandingSizes standing;
  private final Routes routes;
  private final Cache<Long, SizeTable> kept =
      Caffeine.newBuilder()
          .maximumWeight(HeapShares.PINNED_SIZES_BYTES)
          .weigher((Long _, SizeTable table) -> table.bytes())
          .expireAfterAccess(Duration.ofMinutes(10))
          .scheduler(Scheduler.systemScheduler())
          .build();

  PastSizes(StandingSizes standing, Routes routes) {
    this.standing = standing;
    this.routes = routes;
  }

  /// Surveys a snapshot that the standing sizes have reached.
  <A> Query.Job<A> survey(long snapshot, Query<A> query, WorkLimit limit, Deadline deadline) {
    return standing
        .read(
            (table, at) ->
                at.snapshot() == snapshot
                    ? Optional.of(query.survey(table))
                    : Optional.<Query.Job<A>>empty())
        .orElseGet(() -> query.survey(sizesFor(query, snapshot, limit, deadline)));
  }

  private SizeTable sizesFor(Query<?> query, long snapshot, WorkLimit limit, Deadline deadline) {
    SizeTable known = kept.getIfPresent(snapshot);
    if (known != null) {
      return known;
    }
    Segments.Pool asked = new Segments.Pool(query.segments());
    if (asked.numbers().getLongCardinality() <= FEW_SEGMENTS) {
      return countAfresh(asked, snapshot, deadline);
    }
    limit.holdBytes(
        standing.read((table, _) -> table.bytes() + SizeTable.surveyBytes(table.limit())));
    return countAll(snapshot, deadline);
  }

  /// Takes back the growth since the snapshot, or counts afresh if that is less work.
  private SizeTable countAll(long snapshot, Deadline deadline) {
    if (standing.has(2 * snapshot + 1)) {
      SizeTable table = countAfresh(new Segments.All(), snapshot, deadline);
      kept.put(snapshot, table);
      return table;
    }
    Sizes now = standing.copy();
    routes
        .gather(now.snapshot(), deadline)
        .addGrowth(snapshot, new Segments.All(), now.table()::subtract);
    if (now.snapshot() - snapshot > RECENT_SNAPSHOTS) {
      kept.put(snapshot, now.table());
    }
    return now.table();
  }

  private SizeTable countAfresh(Segments segments, long snapshot, Deadline deadline) {
    SizeTable table = new SizeTable();
    routes.gather(snapshot, deadline).addGrowth(0, segments, table::add);
    return table;
  }
}
