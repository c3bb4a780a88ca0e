# A backup succeeded with chunks on a node's own disk

**Found by** an independent test of backups.

**How it showed.** A shard node's mount came back during a backup, or a node without the mount both coordinated and saved every group. The backup exited with 0, and the restore said `is missing` or `there is no backup`.

**Cause.** A node makes any folder that it lacks. Only the coordinating gateway looked for what others wrote, and only for each group's last chunk.

**Fix.** Before each write a node looks for the backup's generation, an object that only the real place has. Then `ReadBack` has a node other than the writer read and check every chunk, the names and the list. In a folder the writer never stands in for that reader, unless the cluster has no other shard node. Having the gateway look for every chunk would have left the second case.

**The same mistake elsewhere.** A prune deleted older backups once the newest one's chunks merely existed. It reads them first.

If every node lacks the mount, as on one machine, they all see one bare folder and agree. So a gateway also remembers which mounts its backups went to, in `KnownMounts`, and refuses while one is away. For the first backup it goes by `/etc/fstab`.

**Failed tries.** Independent tests of the fix found these.

- Mounts were first remembered for each place. After a backup to `MNT/2027-01` and an unmount, one to `MNT/2027-02` succeeded in the bare folder. The mount point alone is the key. `KnownMountsTest.aMountIsKnownForEveryFolderUnderItAndNoOther` shows it.
- A mount that `/etc/fstab` names through a link was missed. `KnownMountsTest.theListMayNameItThroughALink` shows it.
- The writer could first read its own part only if the layout had no other shard node or gateway, dead or alive. So with one shard node, one dead gateway failed every backup to a folder with `no other node could read back`. The only shard node is asked last, after the gateways. With a second shard node, the writer is never asked. `ReadBackTest` shows both.

**What is left.** If the only shard node lacks a mount that it has never seen while every other gateway is down, it is like a cluster of one node. A first backup with the mount away on every node has [its own entry](first-backup-under-an-absent-mount.md).

**Cost.** Each backup reads its whole size from the place once more. A backup to a folder needs a second shard node or gateway to be up if the cluster has several shard nodes, and waits a minute for one. A mount that is given up for good needs one `--take-over` on each coordinating gateway. A prune that drops a backup reads the newest.

**Tests.** `BackupPlaceIT.aBackupThatOnlyItsWriterCanReadFails`, `ArchiveTest.aNodeWhoseMountIsAwayWritesNothingToItsOwnDisk`, `KnownMountsTest` and `PruningTest.aSoundBackupIsNotGivenUpForOneWithWrongBytes`.
