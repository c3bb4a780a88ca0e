# Bitmaps and pieces in the cache

The aim was two thirds of 0.8.0's CPU for the same requests at 200M pairs, and two fifths at 2B. **Both are missed:** with [vector loops](vector-reads.md), reads now take 0.72 and 0.56 of it.
No stored byte and no message changed, and the caches have the same budget. Flat runs were measured again and not built.

## How it was measured

As for the vector loops: the planner's recorded requests to one group of five were replayed against each build in turn, in one process, during the benchmark's live changes, and timed by thread CPU. Every reply was equal, byte for byte, but for its count of scanned pairs.
A plan came for every 10,000 changes at 200M, and every 20,000 at 2B. Reading ahead was off, but for its own row. The tools are in `e0f369f8`, in the history.

The machine was a Xeon with AVX-512, and had two to four times as many busy threads as cores. So only ratios within a run are given. Differences under 3% are noise.

## Result

The seeds are new, except at 2B for new targets and for a one-core node's caches. Each figure is one run.

| times cheaper than 0.8.0 | vector loops | now |
|---|---|---|
| **wide 200M** | 1.12 | **1.38, 1.39, 1.39** |
| the same, new targets | 1.12 | 1.27 |
| the same, standard, with only AVX2 | | 1.33 |
| deep 200M | 1.09 | 1.25 |
| the same, 600 snapshots behind | 1.23 | 1.26 |
| small 200M | 1.12 | 1.34 |
| **wide 2B** | 1.54 | **1.79, 1.77, 1.78** |
| wide 2B, new targets | 1.43 | 2.11 |
| deep, 400M in each of 200 groups, with a one-core node's caches | 1.11 | 1.18 |

With a one-core node's caches, wide data gains only 1.11 over the vector loops at 200M, and 1.05 at 2B. Applying and merging took the same time in every run.

At the last row's density, requests opened 507 pages of runs a plan against 1,627. But the pages that were read for the first time rose by 1% to 2%, since a piece is a little wider than its sample. Those are counts; no real disk was timed.

Six nodes with one group of 40M pairs, ten planners and 300,000 changes a second broke no promise in 323 checked answers. Their profile was like the replay's.

## What the requests ask for

The profile was flat: no method had 8%. So the pairs of lists were counted by how dense their list is.

| a list has one household in | lists, about | share of the pairs at 200M | at 2B |
|---|---|---|---|
| 32 or fewer | 130 | 38% | 34% |
| 32 to 256 | 1,600 | 48% | 51% |
| more | the rest | 14% | 15% |

A plan reads about 2,300 lists and 2,500 rows of a group. At 2B, most lists are read for a few buckets at the circle's start, and so were never cached. The floor is still [about 3 and 4.4 ms](vector-reads.md#the-roofline-and-what-is-left), against 12 and 35 to 46 here.

## Each change

Each row is against the build before it.

| times cheaper | 200M | 2B |
|---|---|---|
| Lists with one household in 64 are bitmaps; sets are combined with vectors, and copied less | 1.10 | 1.05 |
| the same without the bitmaps, on fewer plans | 1.01 | 1.02 |
| A reader's patched list becomes the entry's base | 1.04 | 0.99 |
| Replies are packed with vectors, into a kept buffer; a census reads whole buckets | 1.05 | 1.03 |
| Bitmaps only from one household in 24 | 1.00 | 1.10 |
| That, with smaller logs where changes are rare, and the pieces' code unused | 0.97 | 1.12 |
| Pieces | 1.03 | 1.06 |
| Only batches that were not cached start the reading ahead; the wall time was the same | 1.05 | not run |

**Bitmaps.** A pair's changes add and remove it in turn, so flipping a bit for each leads to any recent snapshot. A bitmap needs no log and no patch, and targets and counts take it a word at a time.
Such a read no longer checks that a change fits the pair. The read that filled the bitmap did, and so do look-ups, merges and scrubs.

**Pieces.** A long list of which little is wanted is cached in aligned ranges of 128 to 256 pairs. One of which a quarter is wanted is still cached whole.

**Packing** writes the same bytes. Alone, an entry takes 1.0 to 1.1 ns to write against 2.2 to 2.6, and 1.3 to read against 1.8 to 2.2. With AVX2 it is 1.3 to 1.4, and 1.4 to 1.5.

The caches' policies were chosen by replaying the 2B trace through a model, with 2.5 µs a missed list and 5.5 ns a missed pair. It put lists at 17.0 ms a plan before, 13.3 with bitmaps and 10.6 with pieces.
A second chance before eviction gave 10.3, and keeping a list whole once its parts had cost as much was no better than 10.6. Neither was built. Caches seven times as large gave 4.3.

## What lost

| variant | 200M | 2B |
|---|---|---|
| Every list in pieces (`879f74af`). Long counts pushed the samples out. | 0.96 to 1.04 | 0.78 to 0.87 |
| Narrow records to ints while the last changes are inserted (the same commit) | 1.00 | 0.99 to 1.03 |
| Undo degrees by a filter and a bisection, and not by a window (the same commit) | slower | |
| Bitmaps from one household in 256 | 0.76 | 0.67 |
| Patch with vectors; share degrees between a sketch and its census; more bitmaps (`396fd6d6`) | 1.03 together | |

I expected pieces to replace whole lists, and the narrowing to save a twentieth. Reading runs without merging, and a stamped memtable, were not built: by the profile, each could save under a tenth at 2B and a twentieth at 200M.

## Flat runs

The earlier prototype has flat runs, a stamped memtable and no cache. On today's requests, with other seeds, it was **1.88 times cheaper than 0.8.0 at 200M, and 3.65 at 2B.** So it would meet both aims, and no cache here can meet the second. But:

- At 200M, appending took 243 ns a change in place of about 90, and merging 256 against 137. With 16,000 changes for each plan that a replica answers, that is 4.3 ms a plan, and the reads save 3.9 over today's (calculated). At 2B they would save about 15.
- It took 4.95 bytes a pair against 3.84 at 200M, and 4.74 against 3.79 at 2B.
- A new codec within today's pages would not do. Decoding, checking and searching runs were 30% of the vector loops' time at 2B, and 10% at 200M. The rest of its gain comes from not merging, the memtable, having no cache to keep, and tighter loops over the answers.

So it is a new read path and a new memtable, and not a codec. It pays on large stores, and must first cost ingest no more.

## What is left

At 200M, logging changes, merging spans and patching take about a fifth for every 10,000 changes a plan. Each of a group's replicas pays that, whatever its share of the plans, and misses by itself.
Sending a group's plans to one replica while it has room could save a sixth (calculated). At 2B, misses are still half, and packed entries would hold three to four times the pairs.
