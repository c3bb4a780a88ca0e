# A commit, revert or deletion that needed more disk than was free stopped the replicas

**Found by** a reading of [the fix for full disks](full-shard-disk-stays-full.md).

**How it showed.** In a test of one store, a deletion on a disk that was 70% full never ended.

**Cause.** A change is kept for pins, in its log and in both orders of runs, and none of a snapshot can go before it has ended. Nothing judged that before the commit.

**Fix.** Shard nodes report what their flushes can still write. The leader tells the gateways what most replicas of every group have, and `DiskRoom` refuses a change that may need more, with 503 and both figures.
It also counts its own changes of the last 10 s, which that figure may lack.

**The option that lost.** A replica could trim and merge a snapshot's first parts while it applies the rest. That ends every live pin, or answers no plan until they have expired.
`FullDiskTest.aDeletionNeedsNoMoreRoomThanIsLeft` asks for it, and is still expected to fail.

**Cost.** A commit is judged by all that it may change, so one that changes little can be refused on a nearly full disk. It counts 9 bytes a change, or 36 MB a replica at the limit of a request. Dense data takes less: on real nodes with 11 MB free, a deletion of 1.5M pairs was refused, and then took 4.5 MB in six parts. Two messages have one more field, at level 8.

**What is left.** Changes that come through several gateways within 10 s do not see each other, and sweeps are not judged.

**Tests.** The last two of `LargeChangesTest`, and `CapacityTest.theRoomOnDiskIsWhatMostHoldersHaveForEachReplica`.
