# What a plan's reads cost

With [the one loop](one-loop.md), the groups spent about 60 core-ms on a standard plan of wide data. The aim was half that, and **it was missed:** reads got 1.1 to 1.25 times cheaper.
No answer, message or stored byte changed.

## How it was measured

The requests that 500 standard plans and 250 on new targets made of one group were recorded, on 200M pairs in five groups. Each build had its own class loader and copy of the store, in one process.
They took the benchmark's live changes and the requests in turn, with 16 MiB swept through the processor's caches between turns, and without reading ahead. A snapshot of 10,000 changes came for each plan.
Twenty plans ran at once, and each began eight snapshots behind. The second half of the plans was timed, by thread CPU. Every reply was equal, byte for byte, but for its count of scanned pairs.

The machine was a busy AMD EPYC guest. Separate runs differed by up to a third, and builds in one run by about 4%. So a single step below may be noise, though their sum is not.

## The roofline

A standard plan of wide data takes 681,000 pairs from one group, in 6,000 cached lists and rows and 350 others. It also takes 45,000 exact degrees, and sends 260,000 entries.

| calculated, for one group | ms |
|---|---|
| decoding alone, at 2 ns a pair | 1.4 |
| about 55,000 cache lines of entries, at 11 ns | 0.6 |
| filtering at 1.5 ns a pair; renumbering and packing at 3 ns an entry | 1.8 |
| 18,000 changes patched in, 20,000 looked up, and the degrees, at 10 to 35 ns | 1.5 |
| the uncached reads, at 40 lines each and 5 ns a pair | 0.7 |
| **the last four, which are this design's floor** | **4.6** |
| measured, before and after | 12.1, 9.8 |

The cache took 37% of the time, uncached reads 16%, the census 11%, and filtering and encoding 6% each. No method had over 7% by itself, before or after.

## Each change

Each row adds to those above. Times are ms a plan for one group, all from one run.

| | wide | new targets | deep | new targets |
|---|---|---|---|---|
| before | 12.1 | 15.7 | 7.3 | 5.8 |
| fetch an entry's log with its minors, walk it once, and copy between changes in bulk; copy columns less; pack eight values at a time | 10.8 | 15.2 | 6.8 | 5.6 |
| *filter a cached list before patching it* (`593d10f4`) | 10.7 | 15.2 | 7.0 | 5.5 |
| *test only a list's ends if there is no target* (`3882afd0`) | 10.7 | 15.0 | 6.9 | 5.5 |
| read degrees in stages, and undo a sparse target's in one pass | 10.1 | 14.1 | 6.7 | 5.4 |
| pass over changes of what is not cached, by a bit filter | 9.8 | 13.9 | 6.5 | 5.4 |

The two in italics gained too little for their code, and were removed. In another run, the second row's parts gave 9%, 2% and 2% on wide data, and 3%, 3% and nothing on deep.
Allocation fell from 8.1 MB a plan to 7.4 on wide data, and from 7.3 to 5.2 on deep.

A bit filter [lost before](live-reads.md#what-lost). This one keeps the keys' order, so a snapshot's sorted changes go through it from one end to the other.

## On a cluster, and at production's density

Six nodes on four cores held one group of 40M wide pairs, with 10 planners and 150,000 changes a second. Each run warmed up for 35 s and was timed for 20, and the builds alternated.
The query threads took 43, 56 and 49 core-ms a plan before, and 37 and 38 after. A third run of the new build was cut short. Other work shared the cores in the first three runs, and the compilers were still busy in all.
Two longer runs under profilers gave 44 and 37. Deep data was not run.

`./reach density --pairs 300M --groups 8 --plans 20 plans cold` gave 19.6 ms a group for both builds, once each. A cold plan read 89.7 MB before and 89.2 after, with the same waits for the disk.

## What lost

| variant | result |
|---|---|
| Test 64 households into a mask, and then pick them out | 2% slower. In a loop by itself, 2.3 to 2.8 ns a pair against 2.1. |
| Price a row twice as high in `Costs` | within 2% |
| Give entries a new base three times sooner | 5% better on deep data, and 5% worse on wide |
| Twice the room for an entry's log | no change |
| Fetch only an entry's first 16 lines ahead | up to 7% slower |
| Build directories five times sooner | no gain |
| Keep a long list if a 64th of it is wanted; or at random, by the share that is wanted | 4% better on wide data, and the same on deep. Where lists do not fit the cache, a read could take up to 64 times or twice the pairs (calculated). |
| Try a read whole before cutting it into pieces; skip pricing the rows of a large set; take gaps in one scalar pass | within 2% each |
| Unpack two or four values from one load | at best a tenth of 1.3 ns a value |

## Wrong guesses

- I expected filtering first to save a tenth on targets, which keep one pair in nine. But every line of the list must still be fetched and tested, and the copy was the cheap part.
- I took a store whose address depends on a load for the filter's bottleneck. Any scalar pass over a list cost 0.5 to 2 ns a pair here, however it was written.
- The cache matters less than its share suggests. With a sixth of the heap, caches an 18th the size and lighter ingest, a wide plan took 15 ms, of which decoding was a fifth.

## What is left

The rest must come from asking for less. The census is still 10% to 13%, for a histogram. Each of a group's replicas also logs every change in its own cache, and misses by itself:
those were 7% and 29% of the small cluster's query time. The Vector API and a packed copy on one replica were not tried with these requests.

# A second try, on larger data

On [100 machines](hundred-machines.md) with 2B pairs, two thirds of the queries' time went on lists and rows that were not cached. A plan wants a tenth as much of a list that is ten times as long, and so it is rarely kept.

Two real shard nodes ran different builds side by side. A throwaway gateway sent every request to both and compared the replies, which never differed. So they had the same requests, changes and neighbours.
Each row is one run of 25 to 40 s on wide data, by a profiler's samples. Two nodes on one build differed by up to 3%.

| variant | data | queries' CPU | verdict |
|---|---|---|---|
| Pool the scans' buffers, halve a reply's first buffer, and copy long stretches in merges (`635660ef`) | 200M | 1.5% less | Removed. At density the merges were a quarter slower. |
| Number and test a list's households in one loop, four at a time | 200M | 9% more | That loop took 1.8 times as long as two. |
| The optimising compiler's default flags | 200M | 4.5% less | The compiler took it all back, in the second minute. |
| Cache long lists in pieces of up to 1,024 pairs (`cbd0a4a1`) | 1B, a large node's cache | 8% and 10% less | |
| the same | 1B, a one-core node's cache | 6% more | |
| the same | 200M | 7% more | Removed. |

Pieces were chosen by replaying one store's reads of lists, at 1B pairs in nine groups, through a model: 3 µs a missed list and 5 ns a missed pair.

| modelled ms | a one-core node's cache | a large node's |
|---|---|---|
| no cache | 3,018 | 3,018 |
| whole lists, as now | 2,422 | 1,765 |
| whole lists, with a second chance before eviction | 2,553 | 1,769 |
| one growing range of each list | 2,210 | 1,352 |
| pieces | 2,221 | 1,205 |
| pieces, moved to the front when they are old | 2,165 | 1,294 |

The model promised a third off the lists' reads with the large cache, and the nodes gave a fifth. It left out the cost of logging changes for many more entries, and of joining pieces.
Most missed pairs belong to narrow targets, which read a quarter or more of thousands of lists once, and no cache of this size helps those.
Pieces may still win at production's density, where no long list is ever cached. That was not run.
