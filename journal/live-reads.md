# Reads under ingest

## The problem

With 24 nodes on one machine, 200M deep pairs and 2M changes a second, a plan cost the shards' query threads 580 core-ms. That is 90 ns a pair, where decoding takes 3.
[The first tuning](shard-path.md) had no ingest beside it. With ingest, each plan has its own snapshot, which ages while the plan runs.

| share of one node's query threads | |
|---|---|
| merging runs, memtables and later changes | 28% |
| opening a reader: merging its own later changes, or reading them from the change log | 19% |
| searching arrays in memory | 19% |
| decoding blocks | 13% |
| undoing sizes and degrees | 12% |

## How it was measured

The requests that 200 of the benchmark's plans made of one group were recorded, and replayed against that group's store while it applied the benchmark's live changes. Twelve plans took turns, and three
snapshots arrived for each plan. A snapshot was the group's share of 50,000 changes. The first hundred plans warmed the JVM and the caches, and the second hundred were timed. Times are the thread CPU of
answering, in ms a plan, for one group of 200M pairs in five. The sketches and tallies had the same hash in every variant.

The machine was busy, and equal runs in separate processes differed by up to a third. So most variants ran in one process and took turns every four requests. They then differed by about a twentieth.

## Result

| data, mix | snapshots behind at a plan's start | `a1c83b5` | now |
|---|---|---|---|
| deep, standard | 5 | 38 | 16 |
| deep, new targets | 5 | 21 | 12 |
| wide, standard | 5 | 33 | 22 |
| wide, new targets | 5 | 58 | 36 |
| flat, standard | 5 | 78 | 43 |
| flat, new targets | 5 | 43 | 30 |
| deep, standard, one group in 50 | 5 | 9.6 | 5.2 |
| wide, standard, one group in 200, with the requests of one in five | 5 | 3.6 | 3.0 |
| deep, standard, separate processes | 80 | 78 | 25 |
| wide, the same | 80 | 74 | 21 |
| flat, the same | 80 | 150 | 49 |

Eighty snapshots are two seconds. The last three rows have a node's heap of 2 GiB each. In one large heap the old code's spans all fit, and it took 50 and 42 on deep and wide.

Six nodes on six cores had 50M deep pairs, 16 planners and 400,000 changes a second. Their query threads took about 150 core-ms a plan at `a1c83b5`, and about 50 with all but the last change below. That is one run each, on saturated
cores, and the newer build had other changes too.

The aim was a fifth, and it was missed. No one loop has the rest. On deep data, reading what the caches lack takes about a fifth in all, and patching, encoding and logging changes about a tenth each.

## Each change

Each row adds to those above, and its two figures ran side by side unless it says otherwise. Flat and deep have the standard mix, and wide has new targets.

| change | deep | wide | flat |
|---|---|---|---|
| Recent snapshots merge in aligned spans of 4, 16 and 64, and four times as many changes are recent (separate runs) | 43 to 30 | 59 to 54 | 77 to 57 |
| Cache lists and rows across snapshots, find later changes only when needed, and cut batches by the newest sizes (separate runs) | 30 to 24 | 54 to 40 | 57 to 51 |
| Search arrays in memory through a directory | 22.5 to 20.5 | 52 to 47 | 53 to 53 |
| Cut cached lists at an interpolated place, read both ends of an arc in one batch, and pack replies two values at a time | 20.5 to 18.5 | 47 to 46 | 53 to 43 |
| New `Costs`, which count cached lists | 19.4 to 18.4 | 41 to 31 | |
| Decode only a block's range, and fetch a cached range's lines together | 19.4 to 19.3 | 35 to 34 | 44 to 44 |
| Undo neighbouring degrees in one pass, 80 snapshots behind; wide has the standard mix | 26 to 23 | 29 to 26 | |

`Costs` now has 800 ns for a list, 1,200 for a row and 8 for a pair; or 200 and 3 if cached. Two other sets that favour lists more were within a tenth.

## The cache

The old cache held rows by snapshot, so under ingest it served one plan. Three ways to outlive a snapshot were considered, and only the last was built.

| option | against it |
|---|---|
| Keep the view that was current at each snapshot | Memtables copy each change about seven times as they merge, so five seconds of views would hold 225 MB (calculated). Reads would still search every run. |
| Stamp each record of a memtable with its snapshot | Every merge on the write path gets dearer, and reads would still search every run. |
| An entry logs its own changes | Every change is looked up in the cache. That took about 2% of a core at 400,000 changes a second, and a quarter of the query threads' time at four plans a second. |

Entries live in one array, since a cache of small arrays would keep filling the old generation.

## What lost

| variant | result |
|---|---|
| Spans that double, for fewer layers | 23 to 30 on deep, 80 behind. They no longer fit their sixteenth of the heap, and were merged again. |
| Caches twice as large | 19.4 to 19.1 on deep, and 41 to 34 on wide. Not worth another sixteenth of the heap. |
| A bit filter before the cache's hash table, for logging changes | no change on any shape |
| Caching empty lists, for small groups | no change at 50 or 200 groups |
| Finer directories, built sooner | no change |

## Wrong guesses

- I expected the cache to give seven times. A hit still misses the processor's cache several times, and a fifth of the time is reads that no earlier plan made.
- I first warmed up with the plans that were then timed. A cache that outlives snapshots would have made every new target a warm one.
- Shared spans do not always win by themselves. Where the old ones all fitted the heap, the new were a tenth slower, because a reader has more layers to search.

## Not measured

Stores that outgrow the page cache, pins of minutes ago, and more than a few query threads on one store's lock. At 200 groups a request takes about half a millisecond, of which merging spans and undoing take a quarter to a third.
