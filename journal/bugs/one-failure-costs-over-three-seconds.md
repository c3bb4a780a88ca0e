# One failure can cost more than 3 s

This bug is open. Two of its three causes are eased, but [the standard run](../fault-tests.md#the-final-runs) still fails.

**Found by** the fault harness, in seeds 1, 124 and 301 of [the check of 0.5.0](../fault-tests.md#the-check-of-050), and again in [that of 0.6.0](../fault-tests.md#the-check-of-060).

**How it showed.** With one node killed or paused, the longest waits were 9.5 s against a limit of 4.6, 15.1 s against 4.3, and 8.4 s against 4.5.

**Causes.** Each long wait that we traced was a plan on saturated cores. None was a timeout or an election.

| cause | evidence |
|---|---|
| Cold JVMs | In seeds 124 and 301 the call was among the first, and the next pause cost 1.6 and 2.8 s. In seed 124, compiling still took two fifths of the cores after 40 s of plans. |
| Planners pile up at one gateway | They ask again at once, so they collect at the slower one, which is often the one that has just restarted. It ran four plans at once, while the other had no queue. |
| Dear plans | Plans over 200 segments of nearly one size try many near ties, and take up to four times as long as others. They were the longest call in all seven failures of seed 1. They get dearer as a run adds pairs: on data like that of its end, `Detours` took two fifths of a gateway's samples. |

The harness's limit is 3 s over the p99 of calls that fit between faults. Those gaps last 2 s, so the limit is at most 5 s whatever the load. It was not changed.

**What was tried.**

| try | result |
|---|---|
| Up to 8 plans at once while many wait and half of their memory is free | Kept. A lone gateway answered about 45 plans a second where it had answered 30, and its median fell from 2.7 to 1.9 s. Its longest waits did not fall, since dear plans share the cores with more others. Seed 1 still fails. |
| Up to 16 | Stopped early. The first plans took up to 7.8 s, and nothing suggested a gain over 8. |
| Only the quick compiler, which bounds what compiler settings can give | Seed 124's first plans took 5.7 s and not 15.1. That still fails, and it [halves a warm gateway's speed](../cold-jvms.md). |
| A rehearsal: each gateway and shard node plans on made-up pairs while it starts | Undone. [Side by side](../fault-tests.md#with-and-without-the-rehearsal) it did nothing for the standard run, and restarts of all nodes took up to 27 s longer. Seed 124's longest first plan fell from 17.8 and 17.3 s to 7.4 and 5.8, which still fails. We had guessed that it would need over 30 s of all cores, as real plans do. One thread needs about 4 s, probably since it shares no profile's counters. |
| The optimiser only for the planner, the store and their libraries | Alone, seed 1's first plans fell from 16.1 to 9.7 s, and seed 124's to 14.9. With the rehearsal there was no gain: 9.8 s in seed 124, and 5.7 in seed 301. It would leave the network's code slower for good. |
| With the rehearsal: less inlining; two compiler threads; those at a lower priority | No gain in seed 124: 8.0, 7.3 and 8.7 s. |
| With the rehearsal: 12 plans at once | Worse: 11.2 s in seed 124, and 7.4 in seed 301. The time in the queue moved into the rounds. |
| Other numbers of plans at once, in turns on one warm cluster with 80 planners | The longest waits were 3.0 to 3.3 s with today's 4 to 8, 2.6 to 3.5 with 2 to 8, and 3.0 to 3.9 with 4 to 16. With 2 to 4 they were 2.2 to 3.0 s, for an eighth fewer plans. Not kept, since the standard run is short of plans a second. |
| Tries of near ties walk the shortlist's rows and share their first steps, each race is ranked once, and `Ceiling` sums in a plain loop | Kept. 300 plans had the same picks, and `Detours` took about half as long. Seed 1 [failed once, with 5.3 s](../fault-tests.md#with-cheaper-tries-of-near-ties), where it had failed five times with up to 8.8. |
| Walking the rows in batches, so that cache misses overlap | No gain that the profile could show. |
| Skipping the tries where `Ceiling` shows that no choice is far better | Not built. Its 2.5% and a plan's overfit would leave almost none of the promised 5%. |
| Compiler threads at a lower priority; JVMs sized for two cores; no profiles of branches | With no fault, seed 124's first plans took up to 16.3, 13.7 and 14.0 s, against 14.9. With the first, the shards' queries used twice the CPU and were no quicker. |
| Two compiler threads; delaying profiled code while the optimiser is busy | No gain, but these two trials shared their cores. |
| An [ahead-of-time cache](../cold-jvms.md#the-cache-with-linked-classes-and-profiles) with linked classes and the planner's profiles | Kept. After every node was killed, the first plan came 5 to 8 s sooner. The longest waits just after the recovery were no shorter: 1.5 to 2.7 s, against 2.0 to 2.3. |
| Passing waiting plans to an idle gateway | Not built. In seed 1's last failure neither was idle: their median waits were 2.0 and 3.7 s. It cannot help while a gateway is the node that is out, and would let a paused gateway hold up the other's planners. |

**What is left.** Compiling takes about two fifths of the cores in seed 124, much of it for calls between nodes, which the rehearsal did not make. Following and flushing 216 replicas takes much of the rest.
In seed 1, 80 planners who ask at once wait 80 over the plans a second on average. At the 18 to 36 a second that we saw, that alone is 2.2 to 4.4 s. So it needs more plans a second.
Hedges are not the cause: one gateway made 127 in 5,210 rounds to 4 groups, through five pauses.

These are single runs, and other work on the machine's other cores changed their speed, so small differences mean nothing.

**Cost.** With over 20 plans waiting, up to 8 run on a machine that ran 4 to 7. Cheap ones then wait less, and the dearest run longer. While it tries near ties, a plan reserves 8 more bytes for each sampled household.

**Tests.** `QuerySchedulerTest.aGatewayThatGetsItsNeighboursPlannersRunsTheirPlansToo` and `NearEqualTest.triesOfNearTiesDoNotEachCopyTheShortlist` cover the changes. `ColdStartIT.aGatewayThatIsReadyHasRunThePlanner` shows that a ready gateway is cold, and is expected to fail.
