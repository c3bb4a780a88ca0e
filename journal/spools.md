# Spools: a missing replica holds back only its own group

## The problem

The log was truncated through the least that any replica had flushed. One replica of 600 that was away kept every group's slices: 370 GB an hour at full ingest, and a list of blocks in each voter's heap that stopped small batches at 500,000.
Two tests were marked as expected to fail for it. The log cannot simply be dropped, since the absent replica and the log together are its group's third copy.

## Options

These were weighed on paper; only the last was built.

| option | against |
|---|---|
| Truncate on two copies, and let the absent replica copy a peer. | Two bad disks would lose acknowledged batches. |
| One spool for each missing replica, on a node that follows the log, appends and reports what it has synced. | It takes a third of the disk. But if its node dies, the changes are on two disks until the replica returns, and nothing can repair that. It also needs its own files, torn tails, scrub, claims, placement, drains and purging. |
| The same on three nodes. | As safe as the log, with all that machinery. |
| **Compact the log: replace old blocks by one block that has only the lagging groups' slices.** | Three copies: 45 GB a day for one group of 200, where a single spool takes 15. |

A spool that is a block needs no new kind of file or repair. It is written to a quorum, committed, audited, scrubbed, given further holders and drained by the code that does so for blocks, under its last snapshot. So it counts failure domains as blocks do, and no row of the table of failures changes.
It is immutable and renamed into place, so it has no torn tail. A replica polls the log as ever, and the log node finds the spool, so slow links get the same small replies.

One spool holds all the lagging groups, so their number grows with time and not with the groups: at most 8,640 a day, or one for each 8 MB.

## What changed meaning

`truncated` is where the log's own blocks begin. Each group has a *floor*, where its slices begin, which does what `truncated` did for replicas: a copy counts only if it reaches the floor, and an empty one can be replayed only if the floor is an origin.
Floors are not in the view or in heartbeats, which would grow with the groups. A node asks the catalog, and only while there are spools.

## Four traps

- **Purging goes by a block's birth,** and a spool is younger than its pairs. So is one that was written and never committed, which the catalog would not know of. A writer therefore commits `BeginSpool` first, and no erasure is purged while any log node has a file that is as old as the last of those. That delays a purge by about a minute after an outage. With the rule taken out, `SpoolTest.anErasureIsPurgedOnlyOnceNoSpoolOfItIsLeft` fails.
- **The leader measures backlogs in the log's bytes,** to slow producers for a returning replica, to find stragglers and to bound households. A spool of one group in 200 would have made a day's backlog look like seven minutes'. So the catalog keeps what each spool replaced.
- **Voters on old disks would forget a spool,** and log nodes would delete it, while its blocks are gone. That is harmless where a replica has the changes, as with any truncation. So a group is spooled only as far as one verified copy has flushed. A group with none stops all plans anyway.
- **The first version was guarded by the epoch,** like a truncation. But a further holder of any block raises that, which between slow sites can happen in every round, and a spool takes longer than a round to write. It is now refused only after a boot, or a new view that changes [more than tokens](bugs/tokens-hold-up-spools.md).

## When it saves nothing

If every group lacks a replica, as after a restart of all nodes or while a domain is away, a spool is as large as its blocks, and writing it would double the log's work at the worst time. It is then written only past 10,000 blocks, to keep the list short.

## One run

Seven nodes with two groups ran on three cores, with one planner and 100,000 changes a second, which is a twentieth of the full rate. A node with one replica was dead for 15 minutes.

| | |
|---|---|
| the log, sampled every 7 s | 16 to 35 MB throughout |
| spools at the end | 718 MB, which is that group's half of the changes |
| refusals | none |
| from the node's start until the cluster was healthy | 70 s, from its own disk |

## Regrouping

A spool's header gives its count of parts, like any block's, so it can be cut again for another number of groups.
