# Reverts and refreshes of a prefix

A provider's full refresh left its retired segments on sale, and one was a plan's first pick. A wrong load could not be undone, although every store still held the hour before it.
Only the chosen design was built. The others were judged on paper.

## Where a revert's pairs come from

| option | for | against |
|---|---|---|
| A record "revert to N", which each store works out | Nothing crosses the network, and the cost follows what has changed. | A replica that replays late, or is copied from a peer, may have trimmed N. The horizon, and so every purge, would have to wait for the slowest. |
| The difference from N, as one batch | It is small if little has changed. | A block holds about 2M pairs. Any change between the reading and the commit makes it wrong, and barring those starves it under a live feed. |
| **A load that the gateway fills from the shards** | No new record. It is atomic, drops erased households and applies the rules of expiry as any load does. | It moves all the pairs of N, however few have changed. |

Shards write their reply as a slice already, so the gateway only passes bytes on. A page is 350,000 pairs, which fills a block and so is not held back by the pace of small ones. No other size was tried.

A commit only raises the day of a pair that stays. So a revert's block first takes its segments' days away. Without that, the model in `RevertModelTest` fails on both seeds.

## Copies of one request

A revert takes seconds, so two things happen to it that never did to a commit. The client sends a copy to another gateway, and under a live feed its fence is always old by the end, so it gets 412.
If the repeat began again, every other writer would wait for its turn all that time, and past 16 s it would starve.

So the opening and each page have a key that follows from the request's. All copies fill one load, each in a random order, and ask the catalog before they read a page. The last page is staged last, so one look at its key shows that only the commit is left.
Comparing the load's count of rows was the first idea. But a page that is staged twice, once its key is forgotten, would count twice.

One copy may find N expired while another is about to commit. Abandoning the load would settle that, but a refusal would then make snapshots. The catalog now remembers such a 410 under the key, as it does a 409.

`added` and `removed` are counted after the commit, from that snapshot's own changes. A count from before would miss what arrives meanwhile.

## Times

Three nodes and the clients shared two cores of a busy machine, with two groups. Nearly every pair changes. These are three runs in turn, in seconds.

| | 1,000 pairs | 3M pairs in 10,000 segments |
|---|---|---|
| `load --replace-prefix` | 2.9, 2.5, 2.7 | 14.2, 11.0, 10.5 |
| a revert by curl | 0.65, 0.26, 0.23 | 11.5, 7.1, 5.5 |
| by the Python example | 0.83, 0.43, 0.39 | 6.9, 5.4, 5.1 |
| by the command, and so the Java client | 2.7, 2.2, 2.4 | 10.1, 9.0, 7.6 |

The widest gap was the command's start. It only waits, so it now runs without the optimising compiler. In later runs that took it from 3.4, 3.3 and 3.4 s to 2.6, 2.4 and 2.5, and from 2.7 s of CPU to 1.7.

With 180 different days, 2.6M pairs took 9.4 and 11.1 s. With 70 groups, heaps of 600 MB and a fenced feed beside it, 3M took 20 and 22 s, and the feed's longest wait was 4.3 s.
The largest revert of 200 groups was not run. One gateway would pass on about 10 GB.

## A load's prefix

The prefix is in the catalog, and each gateway asks for it once. Putting it in the load's ID would have needed no state, but a client could then commit under another prefix than its rows were checked against.
The commit's block deletes the other segments first, so a batch that arrives just before the commit still counts.

## The pin period

It is a request in a block, which gives it a key, a fence and a snapshot. The horizon never goes back, and a purge depends only on the horizon, so raising the period needed no rule of its own.
