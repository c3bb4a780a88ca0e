# `lost+found` in `data/shards` stopped every purge

**Found by** an independent test of the store.

**How it showed.** An erasure stayed at `purged: false` for good, with a healthy status and nothing in any log.

**Cause.** A node vouches for its disk only while it has no folder but its open replicas, and it counted every entry.

**Fix.** It counts the folders that it makes: replicas, `incoming` and `restoring`. A copy that an operator keeps there under another name is like a copy anywhere else, which no erasure reaches.

**Failed try.** The first fix took any name like `2027-10` for a replica's, as an independent test of it showed. The number must be one of the cluster's groups. The same test saw a stray `0-1.tar` deleted with its group's old folders, which no longer happens.

**Also checked.** The log's folder goes by the names of blocks, and passes over anything else.

**Cost.** None.

**Test.** `CorrectionsTest.aVolumesOwnFolderHoldsUpNoPurge`.

**A suspect that was tried.** A purge does not wait for a drained node. On real nodes, its replicas were still on disk when `drain` returned, and gone 10 s later, long before any purge can end.
So only a node that is stopped within those seconds keeps erased pairs. The manual leaves such disks out of the promise, and nothing was changed.
