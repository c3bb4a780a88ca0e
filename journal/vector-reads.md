# Vector loops in the read path

[Three rounds of tuning](read-cost.md) had left reads at their design's limit. The aim was two thirds of 0.8.0's CPU at 200M pairs, and two fifths at 2B.
This step changes no stored byte and no message, and **it does not reach either:** it takes about five sixths at 200M, and two thirds at 2B, of wide data.

## How it was measured

The requests that the real planner made of one group of five were recorded; that group stood for the others. Each build had its own class loader and copy of the store, in one process with a shard node's compiler flags.
They took the benchmark's live changes and the requests in turn, without reading ahead: 7M changes first, and then 20,000 for each plan. Twelve plans ran at once, each eight snapshots behind.
The second half of the plans, 50 to 130 of them, was timed by thread CPU. Every reply was equal, byte for byte, but for its count of scanned pairs.

The tool is `a97a06d3`. It is in the history, and not in the tree.

The machine was a Xeon with AVX-512, and had two to five times as many busy threads as cores. Times in separate runs differed by up to a half, so only ratios within a run are given. Most are of one run; the one that was repeated agreed within 2%.

## Where the time went

| % of 0.8.0's samples, wide data | 200M | 2B | 2B, new targets |
|---|---|---|---|
| decoding blocks | 8 | 21 | 27 |
| merging runs and memtables | 10 | 11 | 12 |
| checking signs, and narrowing records to ints | 2 | 6 | 7 |
| numbering and testing households | 12 | 15 | 14 |
| the cache: logging, fetching and patching | 23 | 5 | under 5 |
| searching the memtables | 6 | 5 | 4 |
| encoding replies | 6 | under 3 | under 3 |

## Each change by itself

| times cheaper than 0.8.0 | 200M | 2B |
|---|---|---|
| Decode blocks with vectors | | 1.09 |
| Insert changes, check signs and narrow with vectors | | 1.11 |
| Number and test households with vectors | 1.06, with two gathers | 1.13 |
| Read in one piece, where a tree has many removals | | 1.09 |
| **all** | **1.20 to 1.22** | **1.53** |
| all, on new targets | | 1.44 |
| all, with only AVX2 | | 1.23 |
| all, on deep data with a new seed | 1.09 | |
| the same, 600 snapshots behind | 1.15 | |

**Decoding.** A block keeps its gaps' lengths apart, in unary. Compressing a vector of lane numbers by those bits lists the places of the ones, and each place gives a gap's width and where its bits start.
So sixteen gaps are cut from one load, and added up in four steps. A block that spans over 2^30 values is left to the scalar loop. Merges and scrubs decode this way too.

**Testing households** gathers from the target's bitmap, which is now ints. Alone, in ns a pair:

| pairs in a list | 32 | 256 | 8,192 |
|---|---|---|---|
| scalar | 2.9 | 3.2 | 3.4 |
| gather each bucket's shift, and then the bit | 1.6 | 1.8 | 1.6 |
| **select the shift from one load, if the buckets are near** | 1.4 | 1.3 | 1.0 |
| two gathers, and compress in a second pass | 1.5 | 1.8 | 1.6 |
| as the chosen one, but gather from longs | 1.7 | 1.7 | 1.3 |
| the same two with AVX2: ints; longs | 2.4; 5.7 | 2.6; 3.3 | 2.1; 2.6 |

**One piece.** A tree with many removals is read in pieces, to bound the heap. Even when one piece sufficed, its pairs were copied and merged once more with the memtables' few changes. The piece now starts with those changes.

## What it costs

- Until the loops are compiled they are far slower than scalar ones. A new process took 0.2 to 0.3 s more CPU for its first 20 plans, and 0.5 s more for its first changes.
- After that, applying took the same time within the 0.1 s that was measured. Flushes and merges took 1% to 18% less.
- Only x86 with AVX2 uses the vectors. NEON has no gather or compression, and SVE was not at hand to measure. Nothing was run on ARM.
- The JVM prints a warning if it starts with the module, so only nodes get it, [once they run](cold-jvms.md#the-cache-with-linked-classes-and-profiles). To time it in `reach density`, add `--add-modules=jdk.incubator.vector` to `REACH_JAVA_OPTIONS`.

## What lost

| variant | result |
|---|---|
| Decode only the gaps with vectors, and add them up one by one | 1.04 at 200M. It could not find a range's ends without a pass. |
| Patch cached lists with vectors (`0a5debee`) | 1% at 200M, which is noise. Removed. |
| No cache, now that decoding is cheaper | 1.85 times dearer at 200M, and 1.33 times at 2B |
| Keep a long list only if half of it is wanted | no change at 2B |

I expected vectors to decode in 0.6 ns a pair. Finding the ones takes as long as cutting the gaps, and with the widening to records it is only about twice as quick as the scalar loop.

## The roofline, and what is left

A standard plan scans 1.2M pairs of one group at 200M, and 3.5M at 2B. At this machine's 0.56 ns to stream and test a pair, 0.7 ms for scattered lines, and 1.7 ms for bit updates and sent entries, that is 3.1 and 4.4 ms (calculated).
In its quickest runs 0.8.0 took 25 and 45 ms, so the new path is still about seven times the roofline. What is left is spread wide:

| % of the new path's samples | 200M | 2B | what could remove it |
|---|---|---|---|
| decoding, and copying and checking blocks | 7 | 22 | flat runs |
| searching runs | 3 | 7 | flat runs, with a directory |
| the cache | 26 | 7 | flat runs, which need none |
| testing households | 7 | 11 | slots in place of numbers |
| merging | 7 | 9 | filtering each run without merging |
| searching the memtables | 5 | 6 | a memtable stamped with snapshots |
| encoding replies | 7 | 2 | one packed stream of gaps |

Reads from a real disk, and production's density, were not measured; the same pages are read as before.

The last three were not built. Each could save at most its row, and has a price while the runs and the cache stay as they are.
Without merging, reads no longer check that a pair's records add up, and lists come unsorted, which needs the new replies. A prototype's stamped memtable took four times the heap, which only deleting the cache repays.
So they belong with flat runs, which can keep the filter, and the decoder for old runs.
[Bitmaps and pieces](bitmaps-and-pieces.md) came next.
