# Ticks, and applying snapshots together

## The problem

Every snapshot cost each replica a poll of the log, a sort, a pass over every filter and a poll for its step, whatever its size. With 200 groups that made ingest take 13 cores.

## Ticks

The leader releases committed blocks to the log nodes only once a tick. A prototype had a fixed tick of 400 ms, which a plan that found a free place switched off for 2 s.
That gains nothing where it is needed most: 80 planners on 24 gateways never queue. And once plans take less than the tick, it is always off.

So the tick now follows the queries. Each gateway reports a *patience*: a twelfth of its queries' mean time, and a third of the time that a new one would queue, by Little's law.
The leader takes the least of the last 2 s, and at most 200 ms. That already saves five polls in six at 30 snapshots a second, and is short enough for the hedges of polls to need no change.

The first query after 2 s without any ends the tick at once, but waits while up to 200 ms of changes are applied.

## Joined applying

Up to 16 snapshots of plain pairs are sorted and looked up together, with the snapshot in four bits of each change. The prototype had a second copy of `NetChanges` for that. Here one class has a tag of zero or four bits.
Frames and steps stay per snapshot and have the same bytes, so mending is unchanged. The memtable gets only the sum.

One store of 45M wide pairs applied the same changes in one thread. These are single runs, side by side on a busy Xeon.

| ns to apply a change | alone | joined |
|---|---|---|
| six slices of 10,000 | 480, 439 | 495, 420 |
| twelve slices of 250 | 726 | 513 |

I expected a tenth on large slices too, as the prototype had. Merging in memory and searching did fall by 30 ns, but the sorts outgrew the cache and took half of that back. So a join stops at 65,536 pairs.

## On a cluster

Fifteen nodes shared six cores of a busy Xeon, with 40M wide pairs and 300,000 changes a second in 40 batches. A scratch build switched ticks, joining and [the timer of virtual threads](costs-of-a-call.md) on and off in turns, in one warm cluster.
Figures are thousandths of a core, without the compilers. The store grew from turn to turn, and tests ran beside the first.

| | off | on |
|---|---|---|
| **one group, 24 planners:** applying | 546, 580, 577 | 522, 498, 505 |
| log nodes | 467, 475, 446 | 409, 404, 386 |
| voters | 593, 616, 580 | 568, 571, 556 |
| plans a second | 17.8, 19.9, 19.2 | 16.3, 25.4, 21.9 |
| p99, s | 3.0, 2.8, 3.2 | 4.0, 2.3, 3.0 |
| mean wait for the sizes; in the queue, ms | 62; 755 | 219; 535 |
| **100 groups, ingest alone:** applying | 1,206, 1,136, 1,229 | 714, 783, 770 |
| log nodes | 626, 579, 630 | 486, 486, 509 |
| all nodes | 3,885, 4,000, 4,077 | 3,011, 3,647, 3,186 |
| **100 groups, 12 planners:** applying | 906, 897, 886 | 752, 777, 821 |
| plans a second | 2.6, 3.9, 6.3 | 3.4, 6.5, 3.3 |

The worst turn with one group met a large merge of all three replicas. The wait moves from the queue to the sizes, where a plan holds no place.
With 100 groups the six cores were overloaded, and plans show no gain: a saturated replica already gets several snapshots in a reply.

With ticks, one planner waited 26 ms for the sizes in a plan of 404. Six, who did not queue, waited 78 of 508. Neither was run without ticks.

**Ticks do not make a plan on many groups cheaper.** With 100 groups and no ingest, the stores' answers took 148 ms a plan and calls 36 on the shard nodes. Each group still looks up every listed segment.

## Windows that were counted in snapshots

With 24 gateways there are up to 330 snapshots a second.

- **`Recent`** kept 512, or 1.5 s, after which a running plan read the change log. Now only memory bounds it, and its array is shared so that a long one is not copied for each snapshot.
- **`Follower`** leapt when 2,000 behind, or 6 s. A leap can take longer than that, and would then be followed by another. It must now also be 30 s behind.
- **`Affinity`** took a snapshot for an old pin after 64, or 0.2 s, and would then have sent all running plans of one tick to one replica. It must now also be 2 s old.

These three are calculated, and were not measured at that rate.
