# Dense replicas that start cold

## The problem

With 20B pairs on 100 machines, the first minutes after a restart had [a p99 of 80 s](dense-replicas.md#on-100-machines), and six replicas began behind. Nobody knew why.

## The rig

Two real shard nodes held one group of 800M deep pairs, which is 3 GB each, of which 1.5 GB are lists. Each had one core of a busy AMD EPYC guest, and a control group of 3,700 MB.
A second control group held its disk to 5,000 reads and 200 MB a second, as a cloud's network disk would be. A third node was the gateway, and all three were voters and log nodes.
Four planners asked during 83,000 changes a second. One replica was killed, its files were dropped from the page cache, and it was started again.

## The limit

A quarter of the changes are repeats or removals, which no filter can spare a read, and a new process has no filters at all. So a cold replica needs 20,000 reads a second or more, and the disk gives 5,000.
It fills the cache at 20 MB a second, which takes 75 s for the lists. Read in order, they take 8 s.

That is what happened. The thread that applies kept the disk's queue full of single pages. The scan that rebuilds the filters would have warmed the cache, but it got 256 KB for each turn of that queue.

## Options

| option | verdict |
|---|---|
| Store the filters | Not built. It saves 8 core-s, but repeats and removals still need four times what the disk gives. |
| Build the filters before following the log | Not built. It delays every restart by 8 s, also those with a warm cache. |
| Read the lists in order when a store opens | Not built. At production's density they do not fit, and a cluster without changes does not need them. |
| **Read a run whole, once, when that takes fewer requests than the batch at hand** | Kept. A replica that falls behind gets larger batches, which is the signal. It stops once half the node's memory has been read so. |

| the builds in turn | until the replica took plans again, s | p99, s | longest wait, s |
|---|---|---|---|
| before | over 90, 90, over 90 | 3.0, 14.9, 2.3 | 3.8, 27.1, 7.0 |
| after | 40, 40, 30 | 1.9, 2.7, 5.7 | 4.9, 4.9, 11.9 |

About 10 s of that is the node's start. The waits do not show a gain, because the other replica answered meanwhile. In the second run before, that one fell behind too: see below.
A replica that is behind refuses plans, so the cold one took none. In its first 5 s of answering, rounds took 0.9 to 1.8 times as long as in the 5 s before.

When every node restarted and the producer began only once the gateway was ready, the filters' scan had the disk to itself. Both builds were then ready in 28 to 31 s, with no later wait over 6 s in the second half minute (one run each).

## Asking for cached pages

Once runs outgrow half the memory, a reader tells the system which pages it will need. For plans nearly all were cached already, and those calls took 13% of the queries' time.
Each run now has a bit for each page that was asked for lately. Two replicas on different builds were sent the same requests at the same time, and the calls fell from 326 samples of 2,406 to 140.

## What is left

With 2,200 MB, where 650 MB of cache hold 3 GB of files, and a disk that was not held back, 20 planners had a p99 of 4.6 s and a longest wait of 10 s. Applying took a third of the core.

With the slow disk there is a cliff: once the lists outgrow the cache, 83,000 changes a second cannot be looked up. A node with 650 MB of live heap held 1.5 to 1.8 GB under plans, and so came near it.
In this rig one group sends whole sketches, at 260 MB of garbage a second. That is less with more groups.

## Wrong guesses

- I expected a cold replica to slow plans by answering them slowly. It harms by staying behind, which leaves its group one replica short.
