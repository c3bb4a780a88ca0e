# Simulating replication

## How to make blocking code deterministic

The protocols could be written as state machines driven by messages, which simulate easily and read badly. Or they could
stay as plain blocking code, if every wait goes through one interface. We took the second: `Scheduler` has a clock, pools
and `await`, and nothing waits while holding a monitor. In the simulation each thread is a virtual thread that runs only
when an event gives it the turn. Time passes before every disk write, so a crash can fall between any two.

The price is that threads switch only at waits, so a data race between two statements is never explored. The store and
Raft are stand-ins too, and have their own tests. The harness on real processes covers the joins.

Twenty seeds took 12 s on a JVM limited to two processors, warm-up included.

## Bugs that it found

1. **A block acknowledged in a folder that was not durable** (seed 18, and 13 more in the first 600). On an empty disk the
   audit thread made `log/` and began to sync its parent. A write saw that the folder existed, skipped that sync, and
   acknowledged. A power loss would have taken the folder with the block. Creating a folder now always syncs above it,
   and a write goes on only after its own process has done so.
2. **Truncation trusted a rename that was not synced** (seed 233, and 5 more). A replica was killed between renaming a
   flushed file and syncing the folder. The next process saw the file, claimed it as flushed, and the log was truncated.
   A later power loss would have left that replica behind the log. We had thought of this for blocks and not for
   replicas. Folders are now synced before a replica is opened.

Neither needed an actual power loss to show: the invariants ask at each commit and truncation what the disks *would*
hold after one.

## Bugs that it missed

3. **A full disk condemned a sound replica.** The scrub treated any I/O error as damage. The real store makes hard links
   in order to check itself, which fails without space, and the stand-in only read. Three full disks would have taken a
   group away until a restart. It was found by reading the store. The stand-in now writes when it verifies, and
   `replicasOutliveAPassingFaultOnAllTheirDisks` is the test. Opening a replica had the same fault.

## Bugs in the simulator

Two invariants excuse harm that a node cannot know of, and told that by comparing the time of the harm with the process's
start. A script that wipes and restarts in the same simulated instant was therefore excused for good. The scripted
delayed truncation exposed it by waiting for ever. The comparison became a flag that a start clears, which is stricter.

Seed 1221, the only failure among 3,500 after the fixes above, swapped a block's synced temporary file with a longer file
just before its rename. The simulated disk then counted the extra bytes as unsynced, and blamed the node for skipping a
sync that it had made. Damage to a synced file now leaves it synced.

## Planted bugs

| bug | noticed by |
|---|---|
| A log node does not sync its folder | `CommitsFollowThreeSyncs` |
| A replica claims to have flushed what it has applied | `TruncationLeavesThreeCopies` |
| A late truncation ignores a restart | `TruncationLeavesThreeCopies`, in a scripted scenario |
| Uncommitted blocks are collected without being barred | `CommitsFollowThreeSyncs` or `NamedBlocksAreNeverDeleted` |
| A replica answers without waiting for the snapshot | `AcknowledgedBatchesSurvive` or `SnapshotsNeverChange` |
