# What ingest costs beside its changes

## The problem

On 24 nodes, 2M changes a second took 8.5 to 9.5 of 32 cores before any plan was made. The goal was 4. **It is still missed, and three replicas that each apply every change cannot meet it:** the stores alone take 2.4 to 3 cores in one process, and more in a cluster.

## Where it goes

Fifteen nodes shared four cores of a busy AMD EPYC guest: five voters, four log nodes, two gateways and four shard nodes, with 60M wide pairs in two groups. Figures are thread CPU in thousandths of a core, less the compilers'.

| | voters | log nodes | gateways | shard nodes |
|---|---|---|---|---|
| idle, with 66 groups | 289 | 76 | 41 | 238 |
| 40 batches a second of 5,000 rows | 774 | 604 | 486 | 720 |
| the same, of 15,000 rows | 690 | 568 | 541 | 1,262 |

So a batch costs about 45 ms whatever its size, of which a third is the idle cluster's. The profiles are flat. A quarter is in the kernel, and the rest is ordinary code in threads that wake with cold caches, at over 100 µs for each switch.
The floor is therefore the number of wake-ups. A keyed batch made 12 calls, an entry of the catalog about 35, and the voters' probes 300 a second on 24 nodes (calculated).

## Fewer and cheaper wake-ups

| change | by itself |
|---|---|
| A read asks two other voters for their terms, and all four only after 10 ms. Terms and call-backs are answered on the I/O thread. Standby voters no longer ping the nodes that their probe calls. | the voters' call threads: 343 to 226, in one pair of runs, the second of which also tried the flags below |
| Voters and log nodes get huge pages. | a follower 72 against 92, and a log node 186 against 204, side by side in one cluster. The followers may have had unequal shares of the reads. |
| A gateway holds batches for each other, by [the catalog's rule](shared-entries.md). | at 100 batches a second of 4,500 rows: 31 blocks a second against 45, and log nodes 447 against 620. Both runs were saturated, and had the other changes too. |

All of this entry's changes but the last, with those made to calls at the same time, ran in turn with the build before them, at 40 batches a second of 8,000 rows:

| | before | after |
|---|---|---|
| all nodes | 2,770, 2,750 | 2,688, 2,733, 2,565 |
| voters | 768, 758 | 659, 690, 623 |
| log nodes | 605, 588 | 575, 570, 550 |
| acknowledgement p99, ms | 1,477, 389 | 418, 370, 285 |

**That is only 4%.** The four cores were full, with the compilers and the generator, and a saturated cluster spends a saving on smaller batches of work. A third run of the old build was lost when the machine ran out of memory.

## Many groups on a node

With 66 groups each shard node had 50 replicas, as with 200 groups on 24 nodes. Applying was only a third of those nodes' time. The rest was mostly paid for each replica and reply:

- A relay polled for each group. The first placement gives many groups the same three holders, so a section is now those groups, and its relay reads them where they are.
- A replica woke once to rest and once for the reply. Now only the first rests, and the others join its poll.
- Its flusher woke five times a second to look at the clock.
- It added up all the node's households before each poll, and several times for each snapshot.

| 20 batches a second of 10,000 rows, one run each | before | after |
|---|---|---|
| shard nodes | 1,451 | 1,194 |
| of that, the stream's threads and the handlers of calls | 224 | 96 |
| flushing | 182 | 103 |
| following the log | 673 | 688 |
| acknowledgement p50 and p99, ms | 533, 918 | 108, 336 |

The first run was saturated, and so had fewer and larger replies. That hides part of the gain. A node still makes one poll for each band of the log, and each replica syncs three times for a flush.

## Cache misses

[An earlier attempt](change-cost.md) found that shorter loops gain nothing. Its figures are those of deep data, whose few households stay in the cache. This loop read a cold index of 750,000 households:

| the loop that misses | ns a miss |
|---|---|
| computes its addresses, in 1,024 arrays or in one | 22, 23 |
| is given them, in 1,024 arrays | 15 |
| is given them, in one array | 9 |
| is given them sorted by array | 9 to 13 |

So instructions between the misses are what counts. One array cannot grow a bucket at a time, and sorting would take back most of the difference, so the second row was built.
Four builds took turns in one thread, with one group of four of 200M wide pairs, in one run. Each row includes those above it.

| ns to apply | a scattered change | a pair of a load by segment |
|---|---|---|
| before | 319 | 152 |
| households' addresses computed apart | 309 | 144 |
| one loop offers the known households' pairs, and sizes are fetched and counted by segment | 303 | 130 |
| keys hashed once for all filters, and the memtable filter's words found apart | 296 | 129 |

Flushing and merging took 140 to 200 ns more for a change in those runs, which each probably had one merge of the whole store, and about 55 for a loaded pair.

Every gateway adds every change to its sizes. Finding the few changes that cross a cutoff in loops of their own took `FollowerBenchmark` from 45, 44 and 54 ns to 28, 37 and 33 with 4.5M segments, and from 28, 31 and 36 to 26, 24 and 24 with 40M.

## Not adopted

| idea | why not |
|---|---|
| The optimising compiler on a voter | 99 against 92 after a minute, and a tenth of a core compiling. |
| A young generation of 4 MB on a voter, so that it stays cached | 87 against 72. |
| Netty's pooled allocator, with no checks for leaks | 100 against 104 on a log node, which is noise. |
| Followers probe their links less often | About 0.25 cores (calculated). But a leader would be compared with old figures, and might step down when a gateway dies. |
| A client reuses a recent fence | Unsafe. A change must begin with a fresh mark, or it does not bar an abandoned one. |
| A client keeps its batches to one gateway, or gateways pass them to one | With 13 snapshots a second in place of 30, voters, log nodes and gateways took 1,498 against 1,542. The runs were saturated, so the gain may be larger: up to 0.5 cores (calculated). A one-core gateway would then spend most of its time on the feed. |
| A second thread that finds a load's households ahead | One replica applies 4.7M loaded pairs a second, so four groups would limit a load at 19M. |

## Several senders that add and remove

On 100 one-core machines, acknowledgements had a median of 0.7 to 1 s, where release 0.5.0 had a p99 of 0.46 s. Three machines sent the feed, and each batch both added and removed pairs. By [the rule of fences](../docs/api.md#fences) such a batch is overtaken if any other
sender commits while it is under way, which at 40 a second is nearly always. It is then written, rejected, queued for a turn, refused, fenced and written again. The log nodes wrote 2.3 times the feed's bytes, which fits.

Three nodes on four saturated cores showed the same at 36 batches a second of 5,000 rows. The median was 133 ms from one sender, and 575 and 1,583 ms from three.

`9cb8127a` had a gateway that had lately seen an overtaken batch ask the catalog before it wrote the next one's block. With three senders, the medians were 877 and 719 ms with it, and 575 and 1,583 without. With two senders of 7 batches a second they were alike.
So it was taken out. It may still gain where blocks are ten times larger and cross a slow network. The real cure is fences that tell segments apart, so that senders with segments of their own never bar each other. That was not built.

## Loading

A load of 200M pairs costs about 200 core-seconds for its pairs, 180 for compiling fifteen cold JVMs, 50 for the generator and 35 for the fixed costs above (calculated from the small cluster). That is 14.5 s on 32 cores with none idle, or
under 14M pairs a second. **The goal of 15M is therefore out of reach from a cold start,** and these changes take about a twentieth off (calculated). The window of bulk batches also needs 4 to 8 s to open fully (calculated). That was left, since four cores could not show a gain.
