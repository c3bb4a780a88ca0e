# Backup and restore

## The problem

The only copy of a cluster that could be trusted was one of every node's folder, made while all were stopped. [Copies from a running cluster](restores-and-outages.md)
come from different moments, and may not fit together. Such a copy also has every pair three times, and starts only at the same addresses with the same groups. So a
cluster that had outgrown its groups had to be loaded again from its sources.

Of each choice below, only the option in bold was built. The figures for the others are calculated.

## What is saved

| option | result |
|---|---|
| An export of the pairs | It is independent of the store, but every backup sends everything. |
| A replica's files, skipped if the place has their name | A copied replica keeps its source's names, and both then append other bytes to the same change log. A name and a length can so stand for two contents. A file of 0.7 GB also needs a multipart upload, with parts to clean up after a crash. |
| **A replica's files, cut into chunks that are named by their SHA-256** | Equal names mean equal bytes, so overlapping backups cannot harm each other. No object is large. Of a growing change log, only the end is sent. |

After 1% more pairs, a backup of 20M pairs sent 0.8% of its size, and three of 200M sent 1.6% to 5%.

The price is that every backup reads and hashes one replica of each group. Taking the checksums from the last list would avoid that, but a backup with no change takes only 4 s
for 200M pairs, and the scrub reads all three replicas far more often. Reading everything also lets each file be checked against the store's own checksums. A first design checked only files with a
new chunk. That was wrong: a damaged file's chunks are in the place after the first attempt, so the second would have passed it.

In a folder, a chunk that is already there is compared byte for byte. Otherwise one flipped bit would spoil every later backup, and nobody would know until the restore.

**Nothing is deleted.** Collecting unused chunks needs a lock between backups, or else it can delete a chunk that a running backup has just found present. A new place each month bounds the
space without one, and is also the only sure way to drop an erased household.

## How it is restored

| option | result |
|---|---|
| Put the files in place | It is a plain copy, but works only for the same groups. Every replica would have to take on another cluster's identity, snapshot and segment numbers, and the files hold changes from after the backup's snapshot. |
| **Read the snapshot from the files, and load it through the log** | One path serves any groups, drops unused names, and has the log's durability. On 6 cores 200M pairs took 62 s, where generating and loading them took 124 s. |

A restore only adds and erases, so its blocks need no idempotency keys. But a late one could bring back a pair that a user has since removed, so each names its restore, and the catalog
refuses it once that has ended.

The first version gave every shard node a saved group at once. With 200 groups on 600 nodes, all would have shared the log and finished together, and a crash in the last of 42 hours would have lost
them all. Now a quarter are loaded at a time.

## Snapshot numbers

A pin without `cluster` is only a number. If the new cluster counted from 0, it would in time reach that number, and answer from other data.

| option | result |
|---|---|
| Gateways add an offset | Every answer, ID, message and metric with a snapshot in it must be translated, and one that is missed is a wrong answer. |
| **The log itself moves on to the next multiple of 2^40** | To the other nodes this is a truncation, which they already handle. The one new rule is that a replica may start empty at such a multiple, as it may at 0. |

The same step empties a cluster whose restore met a damaged backup, so an older backup can be tried without making the cluster again.

## Who drives the work

A backup or restore is a *job* with a lease of 30 s, which the caller renews by polling. A gateway's job polls the shard nodes' jobs in the same way. So when anything dies, everything below it stops and
gives up its links, and the catalog holds nothing about backups. At first the command polled one gateway at a time. A paused gateway would then have held a poll for the whole lease, so polls are now hedged.

## Pruning

Backups share chunks, and a running one's chunks have no list yet. A prune must not take a chunk that a backup has just found in the place and will name.

| option | result |
|---|---|
| Spare chunks that are newer than some age | A backup reuses old chunks, and clocks and ages would decide whether it is whole. |
| A lock that backups hold | Backups are often killed, and each would leave a lock, and need keys that delete. |
| Chunk names that change with each prune | Safe even from a prune that stalls, but a new format. |
| **The prune marks the place, and a backup that overlaps it fails** | A backup only reads two more names. A killed prune blocks backups until an operator unlocks the place. |

[Generations](bugs/late-deletion-breaks-a-later-backup.md) have since replaced the mark. With the mark, one gap was left. If a prune reads the lists between a backup's last look and the writing of its list, that backup fails but leaves a list without its chunks.
A restore and the next prune both refuse it by name. At first that list also replaced any earlier one of the same snapshot, so with `--keep 1` a stalled backup could destroy the only finished one. A list's name now has its digest.

## Times of 0.5.0

These are single runs of 0.5.0, which read nothing back, with three nodes on 6 cores of an AMD EPYC whose other cores were busy. The folder was on the same disk, and MinIO on the same cores. Three groups are
restored into four, and each time is the whole command's.

| | 20M pairs, folder | 200M pairs, folder | 200M pairs, MinIO |
|---|---|---|---|
| generating and loading them, for comparison | 21 s | 124 s | 98 s |
| first backup | 2.1 s, 85 MB | 5.4 s, 894 MB | 7.7 s, 905 MB |
| backup with no change | 1.6 s, nothing sent | 3.9 s, nothing sent | 3.5 s, nothing sent |
| backup after 1% more pairs | 1.4 s, 0.7 MB sent | 4.3 s, 46 MB sent | 4.3 s, 15 MB sent |
| restore | 11 s | 62 s | 85 s |

What a later backup sends depends on the merges since the last. A backup also holds the changes that can still be pinned, at 6 to 9 bytes each. These ran after the load's had expired.

At production's size, by estimate, each replica's 56 GB take 10 minutes to send at 100 MB/s, and as long to read back.

## Under faults

One run of ten minutes had 6 nodes, every kind of change, and 24 faults, from pauses and partitions to power loss, damaged files and a full disk (`--seed 24 --restores 6`). Of 92 backups, the harness killed
15, and the other 77 finished. Six were restored into other groups, with all nodes or one killed midway, and each gave the old cluster's answers.

One fault was found by reading. A backup named its cluster by the history's id alone, but a recorded loss takes snapshot numbers back within one history, so a backup from before it would have
stayed the newest. It now uses the name that answers give.
