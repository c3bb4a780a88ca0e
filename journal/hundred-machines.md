# The one-loop planner on separate machines

## The questions

On one machine every node shares 32 cores, a loopback network and one page cache. So those runs leave two questions.

1. **Do separate one-core nodes keep the speed, also through faults and power cuts?** A node there cannot borrow a core for its compiler, its collector or a burst of queries, and each round waits for the slowest group.
   Only a power cut on a machine of its own tests that acknowledged changes were synced. The test is 100 machines with 2B pairs, which is the smallest cluster that takes 2M changes a second on one core a node. Release 0.5.0 ran on the same number.
2. **Do replicas that outgrow memory keep the 30 s, from the end of the load and after a restart of all?** A control group on one machine limits the memory, but other work shares its cores and its disk.
   The test is one group of three replicas with 800M pairs and 83,000 changes a second, with the fewest other nodes that serve it.

[The manual](../docs/scale.md) has the method and the figures. The 100 ran `0e3c8113`, for 35 core-hours, and the ten ran `f80924d2`, for 4. The older build was not run on the same machines, so small differences from it mean nothing.

## What the 100 showed

[0.5.0](figures-on-many-machines-0.5.0.md#on-100-machines) had answered 45 plans a second with a p99 of 4.9 s, on catalogs without score bands. This build answered 80, with 3.6 s. The goal of 1 s needs about 270.

| ms | all plans | the slowest hundredth |
|---|---|---|
| rounds to the shards | 570, for 3.1 | 1,700 |
| solving | 200 | 1,900 |
| waiting for the sizes | 150 | 340 |
| reading the snapshot, and the queue | 55 | 120 |

Gateways and shard nodes were both two thirds busy, and the slowest of each were saturated. A plan scanned 10M pairs, three times as many as at 200M, and cost the shards about 220 core-ms.
Two thirds of that read lists and rows that were not cached. [Caching lists in pieces](read-cost.md#a-second-try-on-larger-data) did not help.

| what we saw | cause | since |
|---|---|---|
| The slowest plans scanned 55M to 140M pairs. | Races among score bands grow with the data. | [They ask for less.](asking-for-less.md) |
| Pinned repeats took up to 16 s. | Shards merged the same change logs again and again. | [They decode less.](old-pins.md) |
| Acknowledgements took 0.7 to 1 s at the median. | Three senders that each add and remove overtake each other. That was reproduced on one machine, and not confirmed on many. | Nothing. |
| After the power cut, plans waited 64 to 82 s. | The catalog took 14 s and the names 12 s. Gateways then waited 22 s for sizes, while the producers' backlog arrived at twice the usual rate. | [Sizes are counted sooner.](outage.md) A gateway's lag still holds no producer back. |

## What the ten showed

After the load and after a cold start, the 30 s held with room to spare. The three replicas were saturated: 57% of a core went on queries, and 16% on changes. They read 32 MB a second.

**A crash under load broke it.** Each gateway had 33M names to read and sort, on the core that also served 20 planners. A plan that finds names unsorted scanned them all for each list of prefixes, and so left little time to sort them.
With one gateway on one core and 28M names, those scans were 59% of the core for ten seconds.

| one run each, on one machine | longest wait, s |
|---|---|
| before | 40 |
| **a search sorts the chunks that it needs, for everyone** | 27 |
| that, with three times the batches | 29 |
| that, and batches wait for the names before they are parsed | 30 |

The last gained nothing, and its three lines were not committed. The fix has not run on the ten machines.

## Wrong guesses and slips

- I expected cold replicas to be what slows a dense cluster's start. They sat idle while the gateways were busy.
- My first profile of the 100 was timed by the clock, and caught the pinned repeats instead of the plans. That is how their cost was found.
- I began comparing the 100's answers with exact greedy beside other work, with a heap of 48 GB. That ran the machine out of memory for some minutes, and stalled a fault run.
