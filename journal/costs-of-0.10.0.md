# What the fixes of 0.10.0 cost

One machine with 32 cores ran 24 nodes, 80 planners and 2M changes a second, on 200M pairs. Each run loaded afresh, warmed up for 30 s, and was measured for 20 s. No run had a refusal.

## Wide data, alternately

Seed 51002. The new build is `25e80dbd`. The first run of 0.9.0 had a busy host.

| build | p99 wait, s | median, s | plans a second | p99 of the first 30 s | mean scanned | core-ms a plan | cores for ingest alone | worst of 64 |
|---|---|---|---|---|---|---|---|---|
| 0.9.0 | 1.40 | 0.66 | 114.6 | 2.5 | 4.6M | 160 | 6.5 | 98.87% |
| new | 1.50 | 0.83 | 94.7 | 2.8 | 6.3M | 199 | 6.3 | 98.94% |
| 0.9.0 | 1.04 | 0.61 | 126.8 | 2.7 | 4.6M | 147 | 6.4 | 98.79% |
| new | 1.57 | 0.78 | 99.8 | 3.3 | 6.5M | 182 | 7.0 | 98.79% |
| 0.9.0 | 1.05 | 0.63 | 126.7 | 2.8 | 4.7M | 144 | 6.4 | 98.83% |
| new | 1.66 | 0.81 | 95.2 | 3.6 | 6.7M | 190 | 6.9 | 99.03% |

So the fixes take a quarter of the plans a second, and add half to the p99. The worst error of a reach rose from 0.44% to 0.85%. The longest wait was 6.2 s.

## On the way

Seed 51001, single runs, with no answer checked. Each cell has the plans a second and the p99.

| shape | 0.9.0 | the first [exit](one-exit.md) | `144831f6` |
|---|---|---|---|
| wide | 137, 1.1 s | 89, 2.3 s | |
| deep | 118, 1.2 s | 20 and 17, 11 s | 83, 1.8 s |
| crowd | 51, 4.2 s | 13, 17 s | 27, 8.0 s |
| flat | | | 40, 4.5 s |
| wide, with budgets | 12.5, 15 s | 10.5, 16 s | |

The first exit looked cheap in one idle process. Under a feed, its followers read the sizes of millions of segments in every round.

Nothing was timed at 2B pairs, or on many machines. The longest wait on `crowd` was 10.5 s, so data that is three times as dear may pass 30 s.

## The independent tests

| of | finds | what became of them |
|---|---|---|
| 0.9.0's core | 1 | Fixed: a loss of every replica. |
| 0.9.0's clients and connectors | 5 | Fixed. |
| 0.9.0's tools for operators | 7 | Fixed, two in part. |
| the fixes to folders, feeds and blocks | 3 | Fixed. Two rolls from a regrouped 0.9.0 gave 2,678 right answers. |
| the fixes to voters, subjects and erasures | 3 | Fixed, one in part. |
| the fixes to plans | 3 | Fixed, two in part. |
| the fixes to memory and regrouping | 1 | Fixed. |
| the fixes to IDs, and to the clients' finds | 6 | Fixed, two in part. |
| the fixes of all those finds | 4 | Three are fixed, and no one has tried those fixes. One is open. |

## Tests that changed

- The limits of work in `WorkTest` rose by up to 1.98 times, and one in `NearTieTest` from 3.0M to 3.4M pairs. No limit of quality changed. A second reader checked those, but not two later rises of 8% for [smaller saved segments](fair-samples.md).
- Tests of level 8's live behaviour went, since this build cannot write it. `ThinLinkTest` then ran at level 9 for the first time, and [found a fault](bugs/a-spool-competes-for-a-slow-link.md).
- A second reader found three tests that had become less strict: `FreshCountTest`, `FollowerLevelsIT` and one in `StreamScenarioTest`. Each was made strict again, though `FreshCountTest` now tests the guard alone.
- `ChangesIT` failed in the first full run. Its harness restores from a copy of the place without the saved erasures, and that copy now had their receipts, so the restore rightly refused it. The copy leaves those out too.
