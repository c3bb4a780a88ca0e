# Several snapshots by one entry and one poll

## The problem

On 24 nodes, 2M changes a second took 9 to 11 of 32 cores before any plan was made, and 20 with 200 groups. They came as 40 batches a second. The goal was 4 cores.
**It was missed:** the stores alone need about 2.7, and no change below makes them cheaper.

## The roofline

An overlapped cache miss took 9 to 12 ns on this machine, an AMD EPYC guest. The first three rows were measured in one process, on the benchmark's wide data at full size: one group of four, of 200M pairs, and 4.5M names.

| part | each | cores at 2M a second | floor, calculated |
|---|---|---|---|
| applying, three times | 306 ns | 1.8 | 1.1: twelve misses, and 70 ns of sorting and merging |
| flushing and merging, three times | 145 to 180 ns | 0.9 | 0.5: each change written five times in two orders, at 8.5 ns |
| reading a batch | 257 to 370 ns | 0.5 to 0.7 | 0.25: three misses, and 80 ns of scanning and hashing |
| three solvers' sizes | 30 ns | 0.2 | 0.1 |
| calls, entries and files for each snapshot | about 40 ms | 1.6 | none, if snapshots are few |
| an idle cluster, and the compilers in the first minutes | | 0.6 and 0.7 to 1.1, on 14 nodes | none |

So the stores are within twice their floor while three replicas each apply every change. What a snapshot costs is the part with room in it.

## How the cluster was measured

Fourteen nodes shared four cores of a busy machine: five voters, four log nodes, two gateways and four shard nodes. A switch in a study build turned each change off and on in one running cluster,
in turns. Cores are the nodes' thread CPU, less the compilers'. Only the cores are to be trusted, since the waits are mostly for a processor. **No run compared before and after on 32 cores.**

## Sharing an entry

| design | why not |
|---|---|
| Entries 50 or 100 ms apart | A prototype took 40 small batches a second from 1.92 cores to 1.36 and 1.25. But it holds a lone producer to 20 or 10 batches a second. |
| Each gateway rests between blocks | The prototype took 1.15 and 0.86 cores with 20 and 10 blocks a second, for median waits of 92 and 166 ms. With three gateways, 10 blocks a second mean rests of 300 ms, and more gateways mean longer ones. |
| Gateways pass batches to one writer | Not built. It would save about 0.5 cores more (calculated), but a batch that times out on the way could be applied twice. |
| One snapshot from several blocks | It changes the stored log. |
| Replicas and solvers poll lazily until a plan waits | Under planners one always waits, so only the figure for ingest alone would fall. |
| **An entry waits for as many blocks as have lately been open at once** | Chosen. |

A producer that waits for each answer never has two commits open, so it never raises that number. Batches that come on a schedule overlap now and then, and each overlap raises it
by one, until entries take the full 120 ms. There are as many snapshots as before, but they travel together.

| 40M pairs in 4 groups, 40 batches a second of 6,000 rows | without | with |
|---|---|---|
| cores | 2.69, 2.68, 2.75 | 2.15, 1.99, 1.83 |
| thread switches a second | 19,700, 18,200, 20,600 | 14,400, 14,500, 14,100 |
| acknowledgement p99, ms | 373, 314, 248 | 308, 203, 151 |
| with two planners, a plan's mean wait for its snapshot, ms | 106, 55 | 138, 43, 73 |
| the same, for the sizes | 326, 171 | 270, 28, 121 |

The runs with planners were saturated, and shared their cores with a build. They show no harm, and prove no gain. With cores to spare, an acknowledgement must come later than before, and a plan that
arrives just after an entry waits for four snapshots to be applied instead of one. On 32 cores with 80 planners, the acknowledgement's p99 was 261 ms with this change, where earlier builds had about 200.

Blocks under 64 KiB gain nothing, and a busy producer of such blocks takes the gain from the others. That is the price of never delaying it.

On 32 cores, with 80 planners on the small shape, `7ed9ce7c` and `50cb6d29` ran in turn. Ingest alone fell from 11.3, 10.2 and 9.3 cores to 9.1, 7.3 and 7.7, by all the changes here together.
But the acknowledgement's p99 rose from 335, 273 and 241 ms to 738, 308 and 271, and it should be under 300. So the longest wait is now 70 ms, as the prototype had four fifths of its gain at 50. That step was not timed by itself.

## Many groups on a node

With 64 groups, each shard node had 48 replicas. They took 10 batches a second of 4,200 rows, since at 40 the cores were saturated either way.

| cores | all nodes | shard nodes | their flushing and merging |
|---|---|---|---|
| with both changes | 1.74, 1.84, 1.89 | 0.89, 0.93, 0.97 | 0.13, 0.11, 0.14 |
| each replica polls for itself | 1.84, 2.14, 1.91 | 0.89, 1.05, 0.89 | 0.13, 0.17, 0.11 |
| every flush has all stores asked for merges, and files are added up every 200 ms | 1.82, 2.04, 2.16 | 0.98, 1.06, 1.17 | 0.23, 0.20, 0.29 |

Sharing took a node from 480 polls of the log a second (calculated) to 45. It gained in each turn, but by 1% to 14%, which is near the noise. A replica's thread still wakes twice for each reply, and
spends about 190 µs on a slice of 65 changes. Reading a block's band from the disk once, in place of once for each replica, was not timed by itself. Those reads had been 5% of a log node with 32 groups.

## Reading a batch

Finding the segments' names was half of it. Five builds took turns in one thread, in one run, on the benchmark's batches against 4.5M names.

| | ns a row, from CSV to slices |
|---|---|
| each name copied, and checked by CRC32C | 257 |
| the unused half of its hash as the checksum, and no second search of the index | 234 |
| compared in place by `MemorySegment.mismatch` | 210 |
| compared in place by words | 193 |
| and the prefetch's addresses computed in a loop of their own | 185 |

A CRC of 20 to 35 bytes took 21 ns by itself. The hash misses one damage in 2^32, where the CRC never missed a single bit.

## What did not help the stores

| ns to apply a change, builds taking turns, one run each | before | after |
|---|---|---|
| four snapshots in a row, in place of each with cold caches | 316 | 305 |
| four joined into one, which bounds what looking them up together could gain. It was not built. | 305 | 281 |
| runs written in pieces of 2 MiB, so that they could be mapped as huge pages. I did not check that they were. | 306, 308 | 306 |
| each key hashed once for all the Bloom filters | 306, 308 | 302 |

## Wrong guesses

- That cold caches made applying dear between snapshots. Its lines are random, so they miss either way.
- That shared polls would share. The first replica to apply a reply could poll again before the others had woken. The rest between polls now counts from the reply.
- That a saturated cluster can show a gain. It batches more as it falls behind, and took 2.6 to 2.7 cores whatever was switched off.
- That applying takes 4.3 cores under planners. The benchmark counted the queries' read-ahead threads in that.
- That creating a block's file is dear. It was up to 45% of a log node's writing, but nearly all in this file system's search for an inode that was not lately deleted.

## What is left

- Each keyed batch first asks for a fence, which is an HTTP request and a read of the catalog: five calls.
- A batch with a new name takes an entry of its own for that. Holding it too would double the added wait.
- Each batch is still three synced files and three marks.
- With many groups, one thread could apply a whole band, and a relay could poll a node once for all its groups. Relays made 270 polls a second on each node.
- Only [sharing the look-ups](look-up-once.md) would lower the stores' floor, and in memory it lost.
