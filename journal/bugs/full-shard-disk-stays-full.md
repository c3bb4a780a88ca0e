# A shard disk that had filled stayed full

**Found by** an independent test of disks, on small ext4 volumes.

**How it showed.** A feed of renewals filled three disks with changes that were kept for pins. Minutes after those had expired, 7 of 9 such disks still had 0 bytes free.
A load that filled them did the same after it was abandoned. Every plan got 503, since no replica had the newest snapshot.

**Cause.** There were three.

1. No file is deleted before a new index is written, and nothing kept room for that. A failed append to the change log kept the last block.
2. The abandonment is a block behind the load's own batches, and a replica that cannot flush applies nothing.
3. Batches were acknowledged with no regard to the shards' disks.

**Fix.**

1. A flush leaves a 32nd of the disk, up to 64 MiB, and the size of the tables (`Headroom`). Only a flush that lets logs be deleted may take that. On a disk that is filling, `index.room` also holds the next index's blocks against other programs.
2. A node whose flushes fail asks the catalog about its open loads. It deletes the runs of those that were abandoned or have expired, and keeps none of their remaining pairs (`AbandonedLoads`).
3. Adds get 503 once most holders of a group are into their reserve (`FullDisks`), so the replicas stay level and plans go on.

**Options that lost.** Deleting expired files before the index is written needs no room, but a crash in between leaves a damaged store. A spare file alone is not enough, since another store's flush takes its blocks.
Stopping adds for one full node would break the promise that one failure refuses nothing.

A commit, revert or deletion that needs more than is free is [refused](large-change-fills-shard-disks.md).

**Cost.** Adds stop 2 GB earlier, or a tenth of a smaller disk. No format changes: the question is an old command, and the refusal travels as that of a full heap does.

**Tests.** `FullDiskTest` never enlarges its disk, as the older test did. `FullShardDisksTest` covers the refusal, its end, and which loads are forgone.
All fail without the fix, except the first of the two cases of `oldChangesGoOnceTheyExpire`.
