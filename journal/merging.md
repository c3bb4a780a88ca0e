# What ingest costs, and how many runs a store keeps

## The problem

At 2M pairs/s, ingest alone took 5 of 32 cores on wide data and about 8 on deep. A profile of all nodes gave about a third
to the stores, a fifth to the catalog, a tenth each to calls and to the JIT, and a tenth or more to the gateways. A pair is
indexed once and merged about seven times, on each of three replicas.

## Cheaper passes

| finding | change |
|---|---|
| Posting lists were four fifths of a merge. Most hold one or two households, so the time went on calls, a sort for each list and mispredicted branches. | Lists are decoded to (segment, household) keys, merged in cache-sized pieces without branches, and cut into lists again. The bytes written are the same. |
| Dropping repeats was two thirds or more of applying live batches: a chain of cache misses for each household in each run. | Each link of the chain is taken for 32 households before the next, and a chunk is decoded only as far as needed. |
| Looking up names was 60% of a gateway's share, and its three misses each missed the TLB too. | The index and the text are in huge pages. |

One store of a 300M-pair cluster, in ns of thread CPU a pair. Old and new ran side by side on a busy machine, where
reruns differed by a quarter, so trust the ratios.

| | apply | flush | compact | sum |
|---|---|---|---|---|
| wide, bulk | 68 → 55 | 73 → 46 | 129 → 109 | 269 → 210 |
| wide, live | 260 → 207 | 64 → 42 | 53 → 37 | 377 → 285 |
| deep, bulk | 66 → 60 | 75 → 48 | 100 → 67 | 241 → 175 |
| deep, live | 460 → 404 | 84 → 43 | 276 → 187 | 820 → 634 |

A bulk look-up among 20M names went from 196-226 to 130-139 ns. I had expected twice the gain from the merges. A fifth of
what is left is the kernel clearing new page cache, and prefetching overlaps fewer misses than I assumed.

Dropping repeats stays dear on deep data. That set has 150,000 households, each of which gets pairs twice a second, so
every run holds nearly every household and no filter helps.

Two designs were dropped on paper. Runs in memory without posting lists would save three passes, but an exact count
would then read them by rows, which costs planners about as much. Trusting a longer hash in the name index would save two
misses of three, but a hash long enough to be safe would add 500 MB at 40M names.

## How many runs

With 2B wide or 500M deep pairs and 2M pairs/s, an answer saw 14 or 15 runs, and 25 at the p99. Five to seven were files
(p99 10). To see which matter, stores in one process were merged by force, a step at a time:

| core-ms a plan | 1B wide | 500M deep |
|---|---|---|
| as found: 9 files and 9 runs in memory; 6 and 6 | 131 | 212 |
| one run in memory | 131 | 201 |
| and the files under 20M pairs as one | 133 | 175 |
| one file | 92 | 146 |

So runs in memory cost next to nothing, and a file 5 to 11 ms. Merging more eagerly by size would slow every bulk load,
which asks nothing. Instead each answer charges each file about what it cost to read apart, and files are merged once
their charges would have paid for it.

A simulation of one replica, taking 0.5M pairs/s from a start of 500M, gave these means. Cost is reading apart plus
merging, in millions of pairs merged a second.

| | files, by size only | with charges | cost, by size only | with charges |
|---|---|---|---|---|
| 100 answers/s, first 90 s | 6.5 | 5.6 | 9.2 | 9.1 |
| 100 answers/s, 20 minutes | 6.9 | 5.1 | 9.9 | 9.5 |
| 200 answers/s, first 90 s | 6.3 | 5.1 | 15.7 | 16.7 |
| 200 answers/s, 20 minutes | 6.9 | 4.3 | 18.0 | 14.7 |

At this rate of ingest it gains little, and it writes two to four times as much. The gain is for stores that are asked
much and grow slowly, as production's do: they end up with one file for each billion pairs.

All replicas grew at the same rate, so they also made each large merge at the same moment, on twelve cores for up to
10 s. Each now scales its thresholds by its own random factor.

## What is left on deep data

Ingest alone still takes 7 to 9 cores, and three loads of 500M pairs ran at 10.3M, 10.5M and 9.7M pairs/s. On 8 cores, with
300M pairs and 1M pairs/s, a profile of all nodes gave:

| part | share of CPU, live | bulk |
|---|---|---|
| applying; dropping repeats is 24 of the live 29 | 29% | 10% |
| flushing and merging | 16% | 22% |
| the gateways' requests, mostly looking up names in bulk | 8% | 22% |
| the optimising compiler | 11% | 8% |

Half of dropping repeats is waiting for memory. A household with three or four new pairs costs about eleven pages in each
large file: two of the table, two of the row's head and two for each pair. Three designs were dropped on paper.

- A filter of pairs in each file would need a new format and about 1.2 bytes a pair, and wide data has only 0.5 to spare.
- One filter of recent pairs in memory would skip the young runs, which are the cheap ones. At production's size the filter
  of households already skips them.
- Charging applies to a file's rent would about double it, and the simulation above shows how little more merging gains.
