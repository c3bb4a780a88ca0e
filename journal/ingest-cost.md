# The cost of ingest outside the store

On 24 nodes with 200M deep pairs, 2M changes a second took 17 of 32 cores, although they came in only 40 batches a second. An
acknowledgement's p99 was 575 ms, and plans waited for their snapshot and for the sizes. I aimed for a third of the CPU outside the
store, and did not get near it. The waits did fall.

## Where it goes

I expected one bug in the catalog, such as a spinning heartbeat. There is none. Profiles with native frames are flat: no function of a
voter takes over 6%. A batch makes about 55 calls and two Raft entries, one for its new names and one for its block. Each passes through several
threads, which wake with cold caches. On a busy machine an entry cost the leader about 5 ms.

There were more entries than batches explain. Every read was an entry too. And nearly every step has a new segment, so a solver made such a read,
and then asked two voters for the names, before it could apply the step.

## Changes

These are runs of `./reach bench --shape deep --pairs 200M` with 80 planners, 24 nodes and 600 shards, on 32 idle cores of an AMD EPYC. Each had
40 s of warm-up and a window of 30 s. The stages are one gateway's means. "Calls" is this entry's changes to the catalog and to reading batches.

| one run each | catalog, cores | snapshot, ms | sizes, ms | gateways paused | longest pause, ms | acknowledgement p50, p99, ms | plans/s |
|---|---|---|---|---|---|---|---|
| before | 1.78 | 25 | 117 | 21% | 372 | 149, 532 | 15.8 |
| before, again | 1.82 | 26 | 384 | 17% | 253 | 137, 313 | 18.0 |
| calls | 1.61 | 14 | 730 | 16% | 238 | 124, 344 | 15.0 |
| G1 | 1.75 | 26 | 226 | 9% | 101 | 147, 379 | 17.2 |
| calls and G1 | 1.61 | 13 | 109 | 10% | 105 | 111, 277 | 19.0 |
| both, and fewer threads | 1.48 | 12 | 178 | 11% | 77 | 112, 228 | 19.3 |

Plans a second differ by no more than the two runs before do. The wait for sizes follows the time that the solver's thread spends on
standing sketches, which was 1 to 101 ms a turn, so it shows no gain from the names either.

**Reads take no entry.** The leader asks the other voters for their terms, and answers from memory. I meant to use Ratis's read index. But its
`ReadIndexHeartbeats` asks the followers only once for each commit index, and lets a read join a round that began before it. Our
own check uses the poll that recovering voters already answer. It halves the wait for a snapshot.

**Names arrive by long poll,** and the appender is woken only when it has something to send. These were measured only together with the reads.

**Reading batches.** One thread read batches of the same data against 9M names, beside other work:

| | before | after |
|---|---|---|
| scattered rows, ns a row, in two runs side by side | 295, 304 | 224, 275 |
| rows by segment, ns a row | 96, 126 | 80, 82 |
| bytes allocated for a scattered row | 222 | 122 |
| bytes in the log for a row by segment | 16.2 | 12.8 |

A look-up misses the cache three times. A bare loop of random loads took 13 ns a miss, but the look-up's loops took 40 to 80, since
their checks and branches left few misses in flight. They are now short. Holding each page's own segment in an array was
still over twice as slow as one segment over all addresses.

A slice now stores runs of one segment. The 12 bytes that remain are the household's fingerprint. Sorting those could save about
1.5 more, so no encoding reaches 20M pairs a second where 16 bytes gave 6M. I did not measure the runs on a network.

**G1.** A gateway allocates about 1 GB a second under plans, and the parallel collector left it 280 MB for new objects. Its survivors were the
running plans' arrays, which it copied three times a second. G1 halves the pauses, for about the same CPU. It keeps up to 350 MB more resident.

With each node held to one core, 100M pairs, 16 planners and 500,000 changes a second, the collectors ran side by side in one cluster. They changed
places over six runs. The gateways were saturated.

| collector | gateway: plans/s | collecting, % of the core | longest pause, ms | shard node: CPU, % | longest pause, ms |
|---|---|---|---|---|---|
| parallel | 9.8 | 4.6 | 189 | 31 | 136 |
| serial, with 700 MB for new objects | 10.1 | 2.8 | 159 | 31 | 375 |
| G1 | 10.1 | 2.3 | 47 | 33 | 96 |

So every gateway uses G1. Shard nodes use it under `up`, where it cut their longest pause from 190-405 ms to 63-77. On a machine of
their own they keep the parallel collector, and the memory for the page cache.

G1 has a risk of its own: large arrays fragment its heap, and each wastes the rest of its last region. It also reports the whole heap as usable, so a
gateway's shares grow by an eighth. I overloaded a one-node cluster that had a heap of 1,792 MiB, with 200 planners and batches of a million rows. It answered
everything. But it once needed two full collections in a row, of 0.7 s together, with only 850 MB live.

## Not adopted

- **Fewer threads:** two carriers for virtual threads and one gRPC event loop. It saved 0.13 cores of the catalog in one run, and nothing on log nodes.
- **A name's hash in place of its text** would leave one miss. A hash wide enough to trust would double the index.
- **An ahead-of-time cache** was [measured before](cold-jvms.md), and helps only the start.

What remains is the number of calls for each block: log nodes still take 1.6 cores, and voters 1.6. Fewer blocks would cut both, at the cost of
later acknowledgements. Raft over our own transport would remove gRPC, which is a third of the voters' time.
