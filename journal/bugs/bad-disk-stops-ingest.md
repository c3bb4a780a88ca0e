# One hung or broken disk stopped all ingest

**Found by** an independent test of the core.

**How it showed.** With one shard node's file system frozen, `status` said `Healthy`, the log was never truncated, and batches got 429 once it filled its disks. A disk that gave I/O errors lost its group,
was given another 5 s later, and kept the log for good. That node also took ten boot numbers a second.

**Cause.** A disk counted as failing only for 5 s after a write had thrown. A write that hangs never throws, and a node without replicas makes none. Heartbeats touch no disk.

**Fix.** `DiskProbe` makes, syncs and deletes an empty file in the log's and the shards' folders every 5 s. A disk is failing while that has failed, or has taken 10 s. The leader's existing rules then move its groups, and
now also copy its blocks. `status` names it, and `/readyz` is 503. A spare replica that cannot be deleted is tried again after 5 s.

**Failed try.** The file first kept its name while it was synced, and `RollbackIT` found it among a log's blocks. It is now unlinked as it is opened.

**Options that lost,** none built. Timing the replicas' own flushes: a huge one is slow on a sound disk, and an idle node has none. Syncing the folder alone: with nothing to write, that returns at once on a frozen file system.
The file is empty so that a disk which is only full, and can still serve and delete, is not taken for broken.

**Also checked.** Voters already time a synced write each second. A gateway stops if its names cannot be read. `SystemDisk.list` took a folder that could not be examined for an empty one, on which purging rests; only an absent folder is empty now.

**Cost.** One or two syncs every 5 s on each node. A node whose disk fails is no longer ready, even as a gateway.

**Tests.** `BadHardwareTest`, for a hung shard disk, a hung log disk and a broken one, each through to recovery. `SystemDiskTest`.
