# The costs of lists and rows on a disk

## The problem

On a replica that outgrows memory, neither a plan nor a change may read more from the disk than with 0.8.0. At 6.1B pairs a plan read [1,121 pages against 996](reads-on-two-processors.md).
Higher costs for a look-up cured that, but made stores in memory scan more than `NearTieTest` and `WorkTest` allow, and were taken back.

A shard may choose by what fits its memory. Its choice already went by its caches, and all that differs in a reply is the count of scanned pairs, which the planner only reports.

## How it was measured

0.8.0 loaded 2.4B deep pairs with `./reach density --pairs 2400M --seed 6101 load`, and then took 13.5M scattered changes. That made 9 GB. One shard's requests in three sets of 100 plans were recorded: two of this release's planner, and one of 0.8.0's.
Each build replayed them as the step `cold` does, from an empty page cache, on one core of a busy EPYC. A control group held it to 1,600 MiB, which is in proportion to 6.1B pairs in 4 GiB, with a heap of 800 MB.
The pages are the kernel's count. No replay reached the limit, so they are pages read for the first time. All builds gave the same replies, but for the scanned pairs. *Before* is `a8670686`.

## Where the pages came from

A throwaway counter in `Run` noted each new page with the question that asked for it.

**Most were columns, read as thousands of short lists.** The costs were those of memory, where a row of 3,333 segments is worth 47 lists. From a disk it is worth about four, since every list takes a page.
And the rows at the circle's start serve every plan, while most lists serve one. 0.8.0 had the same fault.

**The excess over 0.8.0 had two parts.**

- Pieces are wider than their samples. With the same choice, a class's columns took 1 to 6 more pages a plan, or about 10 in all.
- Near the point where both ways cost the same CPU, their pages differ tenfold, and what happens to be cached decides. Replays of the same requests gave 494 to 711 pages before, and 572 to 627 with 0.8.0.
  Three classes made nearly all of that: `list`, `target-0.3%` and `places-50`. I did not find why the caches differ between replays, nor why 0.8.0 is more often on the better side.

## Options

These are the counter's pages for a plan in the second 50 of set B, without [warming whole runs](cold-replicas.md), and with a heap of 2 GB. Each is one run, unless it is a range.

| ns for a list; for a row | all pages stay | only the last 100 MB stay |
|---|---|---|
| 0.8.0: 800; 1,200 | 572 to 627 | 919 |
| before: the same | 494 to 711 | 678 |
| 2,500; 2,500 | 357 | 467 |
| 5,000; 5,000 | 475 | 507 |
| 10,000; 10,000 | 363 | 520 |
| **10,000; 40,000** | **351 to 360** | **459** |
| the same, and 12 ns for a pair and not 8 | 394 | 477 |
| 20,000; 60,000; 12 | 403 | 561 |

On set A, before the changes, undoing the caches' new parts gained nothing beyond the noise. It read 433 to 447 pages as it was, 424 without pieces, 433 with 0.8.0's room for rows, and 450 with both and no bitmaps.

## The choice

A page costs 10 µs, [as measured](dense-replicas.md#the-limit) for many reads at once. A list's look-up is charged one and a row's four, **times the share of the runs that does not fit the page cache.**
So a store that fits has exactly the earlier costs, and no threshold flips with a merge.

| pages a plan: the first 50; the next 50 | 0.8.0 | before | now |
|---|---|---|---|
| set A, three runs in turn | 1,850 to 1,936; 308 to 312 | 1,857 to 1,893; 276 to 357 | **1,687; 193 to 194** |
| set B, four runs in turn | 1,496 to 1,517; 542 to 568 | 1,500 to 1,522; 581 to 588 | **1,282 to 1,290; 400 to 413** |
| 0.8.0's requests, one run | 1,761; 292 | 1,766; 299 | **1,733; 165** |
| set B in 4 GiB, with a heap of 2 GB, one run | 1,591; 517 | 1,498; 597 | **1,284; 331** |
| the same in 14,000 MiB, barely outgrown | 1,591; 511 | 1,549; 637 | **1,326; 358** |

The constants were chosen on sets A and B. The first 50 plans include the warming of small runs.

**It scans a quarter to two fifths more pairs.** With the kernel's share, the CPU for a plan in the second 50 of set B was 21 to 31 ms, against 31 to 36 before and with 0.8.0.

## Changes

These are of the step `replica`, at 10,000 changes a second from a cold start, under the same limit.

| | 0.8.0 | before | now |
|---|---|---|---|
| blocks read for a change, alone, in 40 s | 0.8562 | | 0.8567 |
| beside plans, in 50 s | 0.8142, 0.8157 | 0.8147, 0.8158 | **0.8216, 0.8209** |
| plans a second meanwhile, with a third run of 60 s | 24, 23, 21 | 17, 25, 41 | 21, 18, 31 |

**Beside plans, a change reads 0.8% more than with 0.8.0.** Alone it reads the same, so the likely cause is that plans bring fewer lists into the page cache for it. That is 3,000 blocks in a run, and one pass of the plans reads about 18,000 fewer.
The plans a second are too noisy to rank. They repeat the same 100 plans, whose pages are then cached, so the higher costs may lose there.

## Not measured

- The store of 6.1B pairs was not built again.
- No plan's pages were counted by the kernel in a full page cache.
- The step `plans` gave a group 24 ms now, in 4 GiB and from the disk, and 14 before, with everything in memory and twice the heap. How much of that is the new choice is not known.
  The step asks 600 different arcs, so its rows are not shared between plans as a real shard's are.

## Wrong guess

I expected the pieces and the smaller cache of rows to explain the excess. Taking them out changed nothing.
