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

## What is left

The difference is still in the heap, and a store alone with 2 GiB failed at 40M changes among 40M households. Writing it straight to runs would lift that, and was not built.
Refusing such a commit was rejected: a gateway cannot tell a refresh that changes a tenth from one that changes everything, and one segment is promised to fit.
