# What a change costs a replica

## The problem

With 24 nodes on 32 cores and 2M changes a second, ingest alone took 17 cores. Applying took 3.9 of them, or 650 ns for each change at each replica. The aim was a third of that.
**It was missed.** A store of 20M pairs gained a tenth, and one of 200M gained nearly half.

## How it was measured

Times are thread CPU in ns for each change: applying, flushing and merging, without the collector's pauses of 12 to 27. The machine was a busy 32-core AMD EPYC guest. Equal
runs on different cores differed by a quarter, so the builds ran in one thread and took turns, a snapshot each. Differences under 3% are still noise.

Each store was loaded by segment, and then took the benchmark's scattered changes in snapshots of 4,000. The small stores are a twelfth of 200M pairs, with a third of a node's heap.

| | before | after |
|---|---|---|
| deep, 17M to 28M pairs | 647 | 587 |
| wide, 16M to 28M | 840 | 747 |
| deep, 200M, with a node's heap | 1,345 | 736 |
| deep, 200M, with a third of it | 1,477 | 1,061 |
| deep, 17M, in snapshots of 250 | 958 | 882 |
| loading 120M deep pairs by segment | 264 | 246 |

Six real nodes on six cores took 500,000 deep changes a second, after a load of 50M pairs. Following the log cost 570 a change at each replica, flushing and merging 90, and the checked answers were right.
The old build was not run beside them.

## The limit

A cache miss that waits for another took 200 to 600 ns there. Overlapped ones took 15 to 25 each, even within one page, and nearly all were overlapped already. So a change costs its
cache lines. These are for the small deep store, with the lines calculated:

| step | lines at random | ns |
|---|---|---|
| the filters of 3.3 runs and the memtable, and adding to the last | 5 | 85 |
| reading a block, for the 17% of changes that are repeats | 3 | 140 |
| finding the household, and its degree | 2.5 | 65 |
| the segment's size | 1 | 25 |
| sorting, merging in memory, the change log and the rest | | 165 |
| flushing and merging | | 70 |

The random lines alone come to about 230 ns, which is over a third of the old cost. Snapshots of 64,000 changes cost no less than those of 16,000, which was 455.

## What each change gained

| change | where | before | after |
|---|---|---|---|
| A run too large for a whole filter gets a sparser one. It had none. | 200M, applying; separate processes | 1,259 | 765 |
| A look-up fetches just its own cache lines, and stops decoding at its record. | deep; wide | 667; 812 | 632; 771 |
| Filters of any size in place of halves, and seeking empty segments less often | 200M | 865 | 802 |
| Filters take 16 bits a record when there is room. | deep; wide, applying | 498; 532 | 480; 509 |
| A filter over its share loses the end of its key range, and is not built again. | 200M with a third of the heap, merging | 193 | 83 |
| A block's gaps and lengths are encoded in one loop. | a record, in a loop by itself | 6.9 | 3.8 |
| Filters are built in pieces of 32,768 records, not 131,072. | loading | 263 | 246 |

The second row also has the first's cheaper way to set a pair's bits. Saving the sizes a page at a time was not timed by itself. Asking for each had been over a quarter of flushing on a node.

## Merging at different times

One profile of the cluster showed merges taking 2.0 cores, or 330 ns a change. Over 80 s on six nodes they took about 50. The profile had probably caught all replicas in the same large merge.
Each store now scales its memtables by a random factor from 0.8 to 1.2, so replicas drift apart. A node also runs no more merges than it has cores. **Neither has a measured gain.**

## Losers

| idea | result |
|---|---|
| Folding filters in half (`f3a0c41`) | It left up to half the budget unused. |
| One array for 32 buckets of households (`117bd5e`) | 686 against 671 |
| With it, loops of fewer instructions, so that more misses overlap (`80cf4ea`) | 663 against 671 |
| Finding pages and memtable records through a directory | 581 against 587, and 729 against 704 on wide data |
| A merge that sorts four records at a time | 1.3 ns a record against 1.7 for one that also cancels twins, so under 5 a change |
| Bitmaps for lists that hold a tenth of the households | Not built. Under 1% of changes go to such lists, and repeats are mostly in far shorter ones. |
| One filter for the whole store, ahead of the others | Not built. It would save about 45 (calculated), for twice the memory. |
| Every pair in a hash table | Not built. It would save about 160 (calculated), but at 3 to 5 bytes a pair only the smallest stores would fit. |

## Wrong guesses

- I expected batching and overlapping to give most of the gain. The misses were overlapped already, and their number was what counted.
- I took the slow loops for a processor with speculative store bypass turned off. It was on, and the loops had too many instructions.
- I expected dropping and rebuilding a filter to be rare. A growing store at its budget did it over and over.

## What is left

All three replicas look up the same changes, and that is half their work. One could send the net changes to the others, but they would then wait for it.
