package reach.solver;

import java.time.Duration;
import java.util.List;
import reach.api.PlanRequest;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.base.Scope;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// Asks plans of the cluster's own data, one at a time, until the first planner comes. A JVM
/// compiles only code that it has run, so this spares that planner the slow start, here and on the
/// shard nodes. See journal/cold-jvms.md.
public final class Rehearsal implements Loop.Step {
  private static final int MOST_PLANS = 100;

  /// Small data takes other paths than large, so a first load spreads the plans over its length.
  private static final long PAIRS_PER_PLAN = 1_000_000;

  private static final Duration MOST_TIME = Duration.ofSeconds(30);
  private static final Duration TIME_BEFORE_READY = Duration.ofSeconds(3);
  private static final int LISTED = 1_000;
  private static final int PICKS = 300;

  private final Solver solver;
  private int rehearsed;
  private Duration spent = Duration.ZERO;
  private volatile boolean ready;

  public Rehearsal(Solver solver) {
    this.solver = solver;
  }

  /// Whether the gateway may report ready. The first plans gain most, so it waits only for those.
  public boolean ready() {
    return ready;
  }

  @Override
  public Duration run() {
    if (!solver.ready()) {
      return Timing.URGENT_PERIOD;
    }
    long due = Math.min(MOST_PLANS, Math.ceilDiv(solver.pairs(), PAIRS_PER_PLAN));
    if (rehearsed >= due || solver.plansAsked() > rehearsed || spent.compareTo(MOST_TIME) > 0) {
      ready = true;
      return Timing.CHECK_PERIOD;
    }
    long start = System.nanoTime();
    try {
      rehearse(rehearsed++);
    } catch (Refusal _) {
      // A missing group, or a segment that has just been deleted, is no reason to stay unready.
      ready = true;
    } finally {
      spent = spent.plusNanos(System.nanoTime() - start);
    }
    if (spent.compareTo(TIME_BEFORE_READY) > 0) {
      ready = true;
    }
    return Duration.ZERO;
  }

  private void rehearse(int turn) {
    Deadline deadline = Deadline.after(Timing.ATTEMPT_TIMEOUT);
    List<String> largest =
        solver
            .search(new SearchRequest("", "", LISTED), Scope.ALL, Queries.NO_TOKEN, deadline)
            .segments()
            .stream()
            .map(SegmentList.Entry::id)
            .toList();
    if (!largest.isEmpty()) {
      solver.rehearse(question(turn, largest), deadline);
    }
  }

  /// Takes the usual kinds of question in turn, about ever smaller segments.
  private static PlanRequest question(int turn, List<String> largest) {
    String name = largest.get(turn * turn * largest.size() / (MOST_PLANS * MOST_PLANS));
    List<String> one = List.of(name);
    List<String> none = List.of();
    String prefix = name.substring(0, name.offsetByCodePoints(0, 1));
    int kind = turn % 7;
    Selection candidates =
        switch (kind) {
          case 1 -> new Selection(List.of(prefix), none);
          case 2 -> new Selection(none, largest);
          default -> null;
        };
    return new PlanRequest(
        PICKS,
        candidates,
        kind == 3 ? new Selection(none, largest.subList(0, largest.size() / 2)) : Selection.NONE,
        kind == 4 ? one : none,
        new Target(kind == 5 ? one : none, kind == 1 ? one : none, kind == 6 ? one : none),
        /* exact= */ false,
        /* compare= */ false,
        When.NOW);
  }
}
