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

## Windows that were counted in snapshots

With 24 gateways there are up to 330 snapshots a second.

- **`Recent`** kept 512, or 1.5 s, after which a running plan read the change log. Now only memory bounds it, and its array is shared so that a long one is not copied for each snapshot.
- **`Follower`** leapt when 2,000 behind, or 6 s. A leap can take longer than that, and would then be followed by another. It must now also be 30 s behind.
