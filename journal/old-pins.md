# Saved sizes for old pins

## The problem

The benchmark's pinned repeats took 5 to 14 s, a minute after their snapshots. A pinned plan on a large pool needs every segment's size as it was, so every group summed all its changes since.
That grows with the pin's age: an hour of 2M changes a second is 7 billion records.

## Options

| option | verdict |
|---|---|
| Count the sizes afresh at the pin | No better. A store has only its newest sizes, and takes the same changes back out of them. The branch that did this was deleted: it assumed that snapshots are numbered from 0. |
| Keep the stream's steps at the gateway | About 18 GB an hour (calculated). Not built. |
| Keep packed tables in the heap | With 40M segments only three fit (calculated). Not built. |
| **Save packed tables in scratch files** | The groups sum at most four changes a segment, whatever the pin's age. No stored format changes, since the files do not outlast the process. |

## What it gained

One node on shared cores had 20M wide pairs, and took 400,000 changes a second for 80 s. The builds ran in turn.

| | before | after |
|---|---|---|
| the longest of 64 pinned repeats, s | 3.3, 2.9, 2.3 | 5.6, 2.3, 1.9 |

**So no gain was shown at that age.** The bound on the sums is shown by a test that counts, and not by a time. No pin an hour old was tried.

I had guessed that the sums were most of the wait. With the change, 1M changes a second for 65 s still gave a longest repeat of 11.5 s. These were the shards' query threads in its last 22 s, with one other planner.

| part | samples of 733 |
|---|---|
| degrees as they were, for the census | 187 |
| lists and rows | 200 |
| sizes and degrees as they were, for batches, costs and small pools | 151 |
| sums for the size table | 26 |

## Pins that are 300M changes old

One group had 100M wide pairs and then took 300M changes, in 77 generations. Four plans of 300 picks were asked at each age, in one run on shared cores. The table has the node's core-seconds.

| changes since the pin | first plan, with saved tables | first plan, after a restart | the other three |
|---|---|---|---|
| none | 0.5 | 0.9 | 0.4 to 2.0 |
| 150M | 2.3 | 4.9 | 0.9 to 3.1 |
| 300M | 1.5 | 8.2 | 1.5 to 2.4 |

That is eight hours of a production group's changes, but only ten minutes for one of four groups. No pin an hour old was tried at that rate, and after a restart its first plan would take about 40 s (calculated).
Keeping the saved tables across a restart would end that. It was not built, since a table from before a loss of commits would give wrong answers, and must be told apart first.

## Many pins at once

On 100 one-core machines, pins a minute or two old took 8 to 16 s, eight at a time. The shard nodes spent 41% of their time decoding change logs into spans. There were three causes.

| cause | change |
|---|---|
| The cache admits by frequency, so the spans of plans that had ended kept new ones out. | It drops the least recently used. |
| A pin decoded from its snapshot to its generation's end, and the cache holds two generations. | A pin in the first half decodes back to the start, and then undoes the generation's runs whole. |
| Rounds with no target went to any replica, so up to three decoded the same spans, each in another round. | They keep to one. Its gain was not measured. |

One store had generations of about 500 snapshots and 550,000 changes, with a cache in proportion. Pins took turns, with six reads each. These are the thousands of records decoded for a read, in one run each.

| pins at once, among so many snapshots | before | by recency | from the nearer end | both |
|---|---|---|---|---|
| 8, 700 | 60 | 47 | 40 | 36 |
| 8, 1,400 | 176 | 155 | 99 | 24 |
| 4, 1,400 | 211 | 108 | 109 | 18 |
| 2, 3,000 | 222 | 67 | 117 | 20 |

A first trial showed no gain: 80M records in all before, and 69M, 102M and 87M. Its generations had only 53 large snapshots, so a reader's own span of up to 16 was much of the work.
Its eight threads also repeated their reads at once, before another could displace them. A larger cache was not tried, since dense nodes have no heap to spare.

## What is left

Each of the profile's first three parts searches every later generation's runs, so it still grows with the pin's age. The census reads more degrees than it needs for a mean, and a batch needs only a bound on a size.
