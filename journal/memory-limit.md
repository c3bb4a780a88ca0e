# Nodes that are really held to 4 GiB

## The problem

Every earlier run on one machine let nodes cache all their files. With a control group of 4 GiB for each of 24 nodes, an
empty cache and about 3B wide pairs, 80 planners got 0.5 plans a second. Replicas fell behind until the log held ingest
back, and acknowledgements took 50 s. Nothing was killed, and no answer broke a promise that is checked on arrival.

Of 32 cores, 17.5 were idle and 6.5 waited for the disk. Applying took 2.7 and answering 0.9. Dropping repeats reads rows
all over a store, so unlike answers it has no small working set.

## Options

Read-ahead was off only for files over an eighth of memory, so each miss in a smaller one read 8 MB. It is now also off once
a node's files together exceed half of memory. The parallel collector lets a heap grow to 1.5 GB and more, so I also tried the
serial one, starting from 640 MB.

| one run each | read-ahead | collector | p99 s | plans/s | GB read |
|---|---|---|---|---|---|
| 3B | by file | parallel | 77 | 0.5 | not recorded |
| 2B, just loaded | by node | serial | 20 | 7 | 46 |
| 2.1B | by node | parallel | 2.8 | 68 | 36 |
| 2.5B | by node | parallel | 5.5 | 29 | 58 |

These do not separate the causes. The data differs in each, and the serial run probably also met the merges that the load
had left. A trial with three shard nodes on 8 shared cores was too noisy to use.

Without a limit, the serial collector kept wide nodes at 1.1 to 1.3 GB instead of 1.5 to 1.7, and deep ones at 2.1 GB instead
of 1.4 to 2.2. It gave 87 plans a second against 90, and 59 against 61 on deep data. It was not adopted.

## Asking the disk in batches

`04a3c09` was built for [production's density](production-density.md#under-a-real-limit-of-4-gib). It alternated with the commit before
it on one cluster of 2B wide pairs, old first, and each run added about 100M.

| | p99 s | plans/s |
|---|---|---|
| `3cdc993` | 18.6, 2.8, 4.1 | 41, 62, 34 |
| `04a3c09` | 1.8, 2.3, 2.9 | 76, 56, 50 |

The first run came straight after the load, so the 18.6 s is not a fair comparison. In the other two pairs the new commit had the lower p99
on more data, and fewer plans a second in one.

## Not tried

Merges and the scrub pass whole files through the cache, and could drop their pages behind them.
