# Backpressure: holding producers back by time

## The problem

In 0.6.0 all ingest waited while a group's middle replica was 32 MB behind. That is a second of work in memory and half a minute on disk, and every unpinned plan waits for all of it.
A `reach load` took a plan of 0.03 s to 20 s. The live feed waited with the load, for up to 12 s.

Nothing waited for an incoming copy, which is no quicker than its peers. So 75 s after a node had died during a load, its group was still moving and the log held 600 MB.

## Options

Only the last was built. The others were worked through on paper.

1. **Close the same gate by the age of the oldest unapplied block.** If producers are *r* times as quick as the replicas, an age of 1 s is reached with *r* seconds of work queued. The slower the cluster, the worse it does.
2. **The leader sets a rate.** It must guess how many gateways share it, hand that guess to its successor, and a rate keeps sending while the replicas stall.
3. **A window at each gateway,** as in TCP: the rate at which its own batches were applied, times the lag that it may cause. The leader says only how far the replicas are. The rule is linear, so the windows add up
   to the right one for the cluster, however many gateways send. A second window with a longer time gives the live feed its priority, with no queue to sort.

## Replicas that are behind

Counting a batch as applied only when the slowest replica has it would stop a load for as long as a new copy takes to catch up, and let a slow node set the pace without ever being seen to lag.
So the leader reports a mark that starts at the middle replica and moves at half of the slow one's speed. A replica's speed comes from its lag: one whose lag grows by 0.9 s a second runs at a tenth of the log's rate.
Under a third, it is left to [fail](lag.md).

Holding only bulk work back was not enough: small batches can saturate the replicas too. Holding the live feed at once would slow it in every rolling restart. So it waits only after a trial in which the replica gained nothing.

## What failed

Replicas at first reported their position only after each reply from the log. In the simulation one reply held a whole backlog, so a copy that was catching up looked stalled, and its move was cancelled and begun again
every 25 s. At production's density a real reply takes about 7 s. They now report each snapshot as it is applied.

A backlog was at first measured against the peers'. But they work off their own at full speed once the producers slow down, so the copy gained nothing on them for 10 s and was given up. It is now measured against the log's end.

The mark was at first kept from falling behind the slow replica. That replica then set the pace, and stayed a whole window, 4 s, behind for ever.
And when the mark leapt to the middle replica at the end, the quickest sample took that for speed, and let 8 s of work in at once. Batches that are released together are now timed by the earliest.

## Figures

Four shard nodes share one core, a load outpaces them, and one is killed. `dead_seconds` is 5.

| | 0.6.0, two runs | now, one run |
|---|---|---|
| the move ends | not within 75 s | within 31 s |
| the log, at most | 600 MB, and growing | 114 MB |

Eight planners and 100,000 live changes a second saturated 7 nodes on 4 cores, with 50M pairs. One run each:

| | alone | beside `reach load` of 12M pairs |
|---|---|---|
| plans: p99; longest, s | 2.7; 3.0 | 3.5; 4.0 |
| plans a second | 14.6 | 10.0 |
| a plan's mean wait for its snapshot's sizes, ms | 11 | 86 |
| live batches: p99, s | 0.7 | 2.3 |
| the load, s | 12, with no planners | 26 |

With no planners, the benchmark loaded 40M pairs into the same set-up. The builds are `92517563` and `eb3240bd`, which also differ in the store's days and details.

| | before | after |
|---|---|---|
| seconds | 38.9, 44.8, 42.9 | 49.4, 51.3, 49.4, and 39.0 earlier |
| nodes' core-seconds | 139, 165, 158 | 179, 184, 179, and 142 |

The loss is not explained. The cores were as busy in both, and in the one pair that was counted no batch was sent twice. So the window does not seem to leave them idle.
Some of it may be no loss: the benchmark stops at the last acknowledgement, when the old rule could leave 128 MB unapplied.

## Where held batches wait

Held bulk batches at first kept their memory in the queue of all batches. In `HeldBatchesTest` they filled it, and a live batch got 429 although its own window was open.
Now one that must wait moves to a queue of its own, in the same pool. The price is that a batch which finds that queue full is refused after it was read. Two other ways were not built:

- **Choose the queue by the body's length.** That only guesses the rows, and a gzipped or chunked body does not tell it.
- **Refuse held batches when others wait for room.** Those others are mostly bulk too, so they would push each other out.

With four shard nodes on one core, 16M pairs went through one gateway beside live batches of 1,000 rows. One run each, and none without the change:

| the load | its 429s | live batches, none refused | their median; longest, s |
|---|---|---|---|
| `--parallel 16` | 0 | 138 | 0.10; 0.94 |
| 0.6.0's, which does not slow down, with `--parallel 64` | 101 | 87 | 0.12; 0.51 |

## Replacements and deletions are not prepared

Plans still wait while one is applied, for [under a second](../docs/loading.md#what-corrections-cost) at production's sizes. Two ways round that were weighed, and neither was built:

- **Let plans use the snapshot before it, and acknowledge it late.** Every later batch would have to be acknowledged late too, so the live feed would stop instead.
- **Find its changes ahead of the commit.** They would have to be corrected for every batch in between, and the change log and tables would still be written at the commit.

They are made quicker, and kept from adding up. One store of 50M wide pairs deleted eight sets of segments, of about 4M pairs each, and got each back by a load. Two builds took turns:

| ms of CPU, for the largest change of several segments | before | after |
|---|---|---|
| a commit: mean; most | 396; 467 | 202; 302 |
| a deletion | 220; 592 | 205; 395 |

A third of a commit had been asking, one cache miss at a time, whether each household was erased. The longest deletions were the first, on cold code.

A lone sender was always paced, since measuring a change waits until the last is applied. But twenty that were measured together were all committed at once, and a plan waited for their sum. Now large ones take turns at each gateway,
and each reads the sizes again first. So a plan waits for about one from each gateway. `LargeChangesTest` shows the order, and the waits were not timed. A place in the bulk window would have added a second to each change, since the leader's word is that old.
Erasures are not held, because they must go on while shards are away.
