# A node replaced another cluster's files

**Found by** an independent test of recovery. An operator ran `configure` afresh, started the nodes on their old disks, and ran the `init` that they asked for. Every replica was deleted within a second. Merely starting the voters so set every catalog aside, and the first configuration then found them all damaged. One node on a stopped cluster's folder did the same to that folder.

**Cause.** Each role decided alone what a foreign file means. The flags of another cluster made the disk look blank. A whole index, checkpoint or Raft log of another cluster was called damaged, and damage is mended by replacing the file. Blocks name no cluster at all, and went as garbage.

**Fix.** `FolderOwner` decides once, before any role starts, and the node stops with the path that shows the owner. `reach check` says the same. It goes by three things:

- the flags in `data/history`, which cover every role;
- the catalog's checkpoint and the name of its log's folder;
- each replica's index and spare index.

The last two cover folders from before there were flags, and parts that are volumes of their own. A file that fails its checksum names no owner, so damage is still mended.

**A wrong guess.** Stopping for any other cluster's flags would have stopped sound nodes: 0.9.0 left those behind when it took a folder over. So they count only if the folder has never followed this cluster, and otherwise the files decide.

**Left.** A `data/log` that is moved alone into a node of another cluster has no sign of its owner. Its blocks are deleted. They have two other copies.

**Other paths that delete.** `members/` is kept by cluster. A gateway's names and sizes are caches. Backups' places have an owner. `demo`, `prepare` and the benchmark delete only temporary folders that they made.

**Cost.** One more read of each index and of the checkpoint at a start.

**Tests.** `ForeignFolderIT`, and `VoterDiskTest.anotherClustersFilesAreRecognisedAndStay`. That replaces a test which required such files to be set aside.
