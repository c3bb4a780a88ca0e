# Goals asked for picks that could not help

**Found by** an independent test of [the earlier fix to goals](goals-said-what-was-not-so.md).

**How it showed.** Five segments covered half of a target. `--goal 80%` said "raise -k" with `-k 3` and `-k 5`, and "widen the pool" with `-k 9`. The page did the same.

**Cause.** Any plan that fell short with `k` picks blamed `k`.

**Fix.** The search raises `k` tenfold until the goal is reached, the pool has no more to add, or `k` is 10,000. It blames `k` only in the first case. The answer is still the nearest plan within the question's own limits.

**Cost.** A goal that is out of reach with all its picks takes up to four longer plans, each filled as the first is. From the default of 300, it takes at most two. It takes none if every candidate was picked.

**Tests.** `PlanLoopsTest.picksAreBlamedOnlyIfMoreWouldReachTheGoal` and `PageIT.aGoalAsksForMoreSegmentsOnlyIfThoseWouldReachIt`.
