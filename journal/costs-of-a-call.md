# What is neither solving nor reading

## The problem

In the main job, calls, compilers, collectors and ingest took more cores than the solver and the shards' queries together. I profiled 15 nodes on six cores of a busy Xeon with async-profiler, kernel included: 40M wide pairs, 14 planners, and 400,000 changes a second in 40 batches.

| | thousandths of a core | switches a second | the largest parts |
|---|---|---|---|
| voters | 550, and 232 when idle | 4,500 | Raft and gRPC 200, calls 146, JSON 55 |
| log nodes | 453 | 4,100 | calls 178, files 120, virtual threads 74 |
| gateways, less solving | 680 | 3,200 | parsing 240, calls 130, HTTP 137 |
| shard nodes, less queries | 1,230 | 2,900 | applying 727, flushes and merges 141, calls 136, collector 121 |

**The profile is flat.** An I/O thread takes 130 to 200 µs for each wake-up, and most of that is ordinary code with cold caches. No step of applying is over a tenth of it. So the gains are many and small, and the largest is [ticks](ticks.md).

## Changes

| change | by itself |
|---|---|
| A virtual thread's timed wait uses the node's timer. The JDK's woke a thread to begin the wait, and again to cancel it. | Switches of virtual threads' carriers fell from 1,112 to 630 a second on log nodes, and from 754 to 460 on voters, in one pair of turns. Their CPU fell by a tenth. |
| A reply's trailer has its own array, and frames are not joined before they are read. | Over three copies of every byte fewer, and half the large arrays. That is 0.2 cores in the main job (calculated from the profile, not timed). |
| Shard nodes unload no classes when they mark. | The pause that ends marking took 6 ms, against 33 and 40 on two replicas beside it. On a gateway all pauses together did not fall, so it keeps the default. Loading classes then set off two full collections at each start, as it already did on voters, so all nodes now have a higher threshold for that. |
| Voters and log nodes keep the usual code cache, which the quick compiler had cut to 48 MB. | Its growth had set off full collections of 350 and 380 ms on a voter, where an election begins after 400. With both thresholds raised, no node made one in a run of 100 s. |
| Filters are kept in chunks of 2 MB. | Three shard nodes had made five full collections in 270 s, of 0.2 to 0.8 s, with half their heaps free. Two later runs of about two minutes had none, with smaller stores, so the cause is not proved. |
| Sparse pages of sizes are saved by their entries, not their places. | It was two thirds of saving, with 200 groups. Not timed again. |
| Short words of a CSV row are compared in a loop. | They were 8% of parsing. Not timed again. |

## Not adopted

| idea | why not |
|---|---|
| Standby voters probe their links only while the leader misses a node | It would save about 0.2 cores on 24 nodes (calculated). But a leader that is cut off would hand over 2 s later, or else be compared with one sample. |
| No optimising compiler for Netty, Jetty and the like | They are a fifth of its time, for two minutes. Slower code would cost about half as much, for good (calculated). No method was compiled again and again. |
| Regions of 8 MB | In one minute side by side, a gateway paused for 0.8 s against 1.1, but a shard node for 2.0 against 1.0 and 1.3. Their loads may have differed. |
| Sorting by household only, and then by insertion | 2% of applying (calculated). |
| One entry of the catalog for several batches' new names | 0.08 cores (calculated), for 25 ms more on each acknowledgement. |
| A hub waits for all its calls at once | It wakes about three times for 14 calls, not 14. |

## What is left

- **Idle cores.** On six cores none was idle, so this could not be studied there. [The earlier explanation](plans-at-once.md#why-five-cores-are-idle) stands, unproved.
- **A gateway's collector** fails to evacuate in nearly every pause, because large arrays fill what the young generation leaves. It was paused 2.4% of the time.
- **Reading ahead** in a scan makes as many switches as all other threads of queries.
