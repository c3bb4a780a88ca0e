# Why acknowledgements had a long tail

## The problem

With 80 planners saturating 32 cores and 2M pairs/s of ingest, the median acknowledgement took 70 to 110 ms and the p99
0.6 to 1.8 s. The target is 250 ms.

## The trace

A throwaway build logged the end and length of every stage, on every node and in the load generator, beside each JVM's
safepoints and the time that the host stole. Each cell is the median and the p99 in ms, from the first of two like runs
of 28 s. The data was 2B wide or 500M deep pairs on 24 nodes.

| stage | wide | deep |
|---|---|---|
| read and parse the body, look up names | 27, 82 | 39, 101 |
| new names: Raft, and reading them back | 0, 4 | 19, 69 |
| put the block on three log nodes | 14, 45 | 14, 46 |
| of that, syncing the file | 2, 14 | 1, 15 |
| commit | 10, 36 | 9, 49 |
| **all of it, inside the gateway** | 59, 140 | 90, 206 |
| the batch leaves the generator after it was due | 0, 445 | 0, 298 |
| **as the benchmark reports it** | 68, 615 | 98, 599 |

Every acknowledgement over 300 ms, in all six runs, belonged to a batch that was sent late. Each run had two young
collections in the load generator, the longer of 510 to 690 ms. Its 64 senders each made their next batch at once and
then slept, holding a 4 MB buffer and a 2 MB body, and every collection copied all of that. The pauses were inside the
planners' measured waits too.

## Options

These were on 8 shared cores, with 10 planners and 1M pairs/s, one run each.

| generator | longest pause, ms | acknowledgement p99, ms |
|---|---|---|
| as it was | 234 | 884 |
| G1 | 182 | 236 |
| ZGC | not recorded | 209 |
| batches made six turns ahead, in shared buffers | 59 | 225 |

The first row also had the coldest cluster, so compare the pauses. ZGC prints a warning about `max_map_count` with a
large heap, and would also time the peers under its barriers. The last row removes the cause under any collector. An
acknowledgement still counts from when its batch was due, so a batch that is made late counts against us.

One run of each shape had the shard nodes at nice 10. The p99 inside the gateway fell from 129-140 to 89 ms on wide
data, and from 193-206 to 126 on deep. Those runs also had the fewest plans a second, 69 against 70-71 and 36 against
37-39. It only helps where roles share a machine, and the target was met without it, so it was not adopted.

## The stall came back

On 32 cores the p99 was still about 1 s in most runs, and the plans' p99 rose with it. `scripts/watch-machine` timed
wake-ups, a small synced file, discards and every JVM's pauses in the same 30 s. The data was 1B wide or 500M deep pairs.

| longest, ms | wide | deep |
|---|---|---|
| acknowledgement | 1,096, 611, 1,315 | 1,332, 1,210, 699 |
| pause of the load generator | 1,007, 539, 1,211 | 1,163, 1,025, 605 |
| pause of a node | 59, 128, 135 | 247, 156, 110 |
| sync | 13, 18, 38 | 15, 23, 121 |
| late wake-up | 8, 10, 6 | 11, 8, 11 |

So it was the generator again, and the senders' buffers had been the smaller cause. A young collection promoted 700 MB,
about one copy of every batch sent since the last, and most of its time went on first touching that memory. A full
collection freed three quarters of it. So finished exchanges of the JDK's HTTP client stayed reachable, partly from
objects that were themselves dead but old. I did not trace the exact chain.

The client now streams a body from an object that drops it when the call ends. On 8 cores the heap after a young collection
fell from 1,290 to 56 MB, and the longest pause from 438 to 78 ms.

The same runs showed discards of up to 240 ms. A replaced file's blocks are freed when it is unmapped, which happened under
the lock that every answer takes. It now happens outside it.

## Wrong guesses

I expected the disk: one device holds the blocks, the Raft logs and twelve replicas' merges, and deletes are followed by
discards. The slowest sync of a block in six runs took 88 ms, and the slowest delete 21 ms. Reaching a safepoint took a
gateway at most 20 ms. What is left of the tail is a young collection of 120 to 190 ms on a voter, and on deep data a full
one of 140 to 150 ms on a gateway, each once or twice in a run.

## A flood lay unread

The fault harness sent 1,600 plans at once to one gateway of six nodes on two cores. Refusals that should take 2 s took
14 to 19, and timeouts of 30 s fired after up to 43. A thread dump showed nothing busy but one thread in `Thread.start`,
and the gateway gained only 70 threads a second. Starting a thread waits until it has run once, and Jetty starts them
one by one, so the requests were not yet read.

Virtual threads would start at once, but a long plan would then hold a one-core node's only carrier. Smaller lanes would
refuse bursts that a gateway can serve. So 32 helpers now start threads side by side: 1,500 in three seconds. The next
dump showed up to 81 threads queued for the lane's lock, which each of 256 waiters took ten times a second. Now only the
first in line does. With both, and the solver turning hopeless queries away, the last reply came after 30.1 s.

## What is left

One of six final runs missed 250 ms, with 335. In that run a probe's sync took up to
182 ms, beside discards of 330 ms. A young generation of 48 MB took most of the voters' pauses of 80 to 130 ms away, but
did not move the p99 (174 against 180 ms on wide data, 240 against 225 on deep), so it was not adopted.
