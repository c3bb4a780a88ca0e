# Replacing a long list

## The problem

Timing corrections at ten times production's share showed a crash. Replacing 15M households in one group with 15M others exhausted a 2 GiB heap. The commit is in
the log by then, so every replica meets it. The store held the old list, the new list, their difference, a copy of it, its other order and a sort's spare array at once.
The stream then decoded all of it again from the change log.

## What was changed

One thread's CPU in milliseconds, for a store alone, as the median of four commits that each changed 3M pairs:

| | applying | the stream's step | a read pinned just before |
|---|---|---|---|
| before | 395 | 160 | 125 |
| after | 260 | 50 | 50 |

- A long list is compared a range of households at a time, so only the difference is held whole.
- One list is already in order by household, so it is not sorted. That also halves the cost of decoding it from the log.
- The newest snapshot stays among the recent deltas, so its step needs no decoding.
- A snapshot of over two memtables gets a generation of its own. Its step is read from the memtable, and pins undo it from runs.

They were measured only together. [Loading](../docs/loading.md#what-corrections-cost) has the waits on a node.

## A wrong guess

The newest delta was first kept whatever its size, on the grounds that the tables held its arrays anyway. The store alone then passed, but a node died at the second
replacement: both kept 480 MB until the next live change, and none came. Now neither keeps a huge one.

## Any size

The difference was still in the heap, and a store alone with 2 GiB failed at 40M changes among 40M households. An erasure held all its households' pairs in the same way, and a list that
was new was read whole.

| option | outcome |
|---|---|
| Refuse a large commit at the gateway | Rejected. A gateway cannot tell a refresh that changes a tenth from one that changes everything, one segment is promised to fit, and an erasure must not be refused. |
| Write the difference straight to runs | Not built. Readers take later changes out of the sizes and degrees from arrays, and a restart replays whole frames of the change log, so both would need a second path. |
| **Apply it in parts of a memtable each** | A part is an ordinary generation, and readers undo it as they do any later change. No format changes: an index is unfinished if a generation is later than its snapshot. |

A crash needs no record of how far the snapshot had come. Every change sets pairs whatever they were, so applying it again finds the rest. Only closing a load must wait for the last part.

One node with a 2 GiB heap played every role for one group, on three cores of a busy AMD EPYC. These are single runs. The wait is that of a `reach count` begun when the change's command ended, and includes about 1.4 s for starting it.

| change to one segment | pairs changed | wait, s |
|---|---|---|
| 20M households, where it had none | 20M | 2.2 |
| 20M others in their place | 40M | 4.1 |
| all 40M | 20M | 1.8 |
| deleted | 40M | 3.9 |

Each count was exact, and the node then restarted in 23 s. `SmallHeapTest` does the like in 96 MB, where the earlier code ran out.

The first version also began a snapshot again after a failed flush. With one write in ten failing, `CrashTest` then ran for minutes, since a commit and a deletion in one snapshot kept undoing each other.
A store that stays open now goes on from the change that it had reached.

## What is left

- A reader that stays open keeps every change since it began in the heap, as it does under any load. One that outlasted a whole huge commit would hold 16 bytes for each pair.
- A restore opens a saved group beside the node's own replicas, so it needs heap for both sets of households. Nothing checks that beforehand.
