# Production's density

## The problem

One production shard holds more than the whole benchmark. Nothing had shown that a store, or a solver asking 200 groups
about 40M segments, works at that size. [The results](../docs/production.md) are in the manual.

## How to stand in for 600 shards

Planning on the one store would sample it 600 times too deeply. Sending it made-up questions would miss whatever the planner
does only with many groups. So `Copies` answers the real planner as 200 groups, turning the circle for each shard. At
production's rates of about 1 in 30,000, the 600 arcs hold different households. Steps of a 601st of the circle keep the
picking, validating and reporting samples apart; steps of a 600th would lay them on each other.

Names are numbered from households that are not in the store. Its own would have given early rows runs of consecutive
numbers, which a real shard does not see.

## What it found

**Read-ahead would have broken it.** With its pages in memory the store was fine. From an empty cache, each missed page brought in
the device's whole read-ahead, 8 MB on this machine. A node with 2 GB of cache for 64 GB would never have kept anything.

| one shard, from an empty cache | plans | read in all | longest plan |
|---|---|---|---|
| plain mapping | 40 | 11 GB | 2.1 s |
| `MADV_RANDOM`, and a second mapping for streaming | 100 | 0.5 GB | 0.67 s |

Loading 5B pairs took 427 s and 269 ns a pair before that change, and 492 s and 318 ns after it. Other changes to the store came
between the two runs, and the machine's load differed, so the cause of the difference is unknown. The second query lane went
from two threads to as many as seven, so that a one-core node can wait for several pages at once. Its effect was not measured.

**A share can be one row.** A group's share of a whole-pool probe is 3,400 pairs, and a row is 3,333. Some group then stops
almost at once, and the round is asked again. With the planner of that hour the mix took 3.2 rounds, and up to 7. The later
planner takes 2.5, and up to 5. The repeat sends about 1 kB to each group, so it was left.

**Requests outweigh replies.** Ten of a plan's 12 MB out are the 24,000 segments of a probe's tier, sent 200 times.

**Counting sizes afresh does not scale.** It reads every list of every run: 7 s and 86 MB for a shard. Gateways borrow sizes from a
peer, but a restart of all of them would have outlasted the ten minutes first allowed, and started over for ever. The limit is now six hours;
the wait itself is open, and the manual states it. Asking more
groups at once as memory allows, or keeping the table on the gateway's disk, would cure it; neither was tried.

## Under a real limit of 4 GiB

The rerun for version 0.2.0 held the process to 4 GiB. A group's CPU had fallen from 29 to 21 ms, but the worst of 50 plans now took 5,672
page faults in one shard, one after another, where the first run's took 2,934. The store had 11 files, and I did not find out
how much of the rise is theirs. By the manual's own sum that made the p99 about 3.7 s, over the 3 s allowed.

Reads were already queued 64 at a time for the processor's cache, so the same queue can go to the disk as advice.

| the second 50 plans | single reads, mean | most | mean wall ms |
|---|---|---|---|
| no advice | 1,047 | 5,672 | 129 |
| each cursor advises after its own last batch was slow | 781 | 4,937 | 76 |
| each file advises for 16 batches after any was slow | 260 | 731 | 92 |

A cursor lives for one question, so its first batch was always read singly. The last row is kept. **The wall times show nothing:**
the machine's load differed, and its virtual disk takes as long for a block with 16 readers as with one (153 against 149 µs). So the
gain rests on the count of single reads, and on real SSDs reading side by side.

## Version 0.3.0

A group's CPU for a plan fell from 21 to 8.4 ms, and the bytes from 10.9 MB out and 5.7 back to 5.8 and 2.3. Only the bytes are all the code's doing. Applying
a pair fell from 60 to 34 ns in the same run, on code that had hardly changed, so the machine was about 1.8 times faster and the code about 1.4. Disk reads did not change.

The wait for counting afresh is now an estimated one or two minutes, since [one gateway counts through hubs](standing-sizes.md#many-gateways-after-a-bulk-load). That has not been run at this density.

## Wrong guesses

- That the heap would be the trouble. It is 155 MB for 5B pairs.
- That sketches would cost the most. The counts do: 16 of a group's 29 ms.

## Not measured

A real group of 15B pairs, concurrent plans, a shard loaded segment by segment, an exact count from the
disk, and small targets with production's number of distinct households.
