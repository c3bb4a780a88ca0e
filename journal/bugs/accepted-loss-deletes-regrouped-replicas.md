# Accepting a loss after a regrouping deleted every replica

**Found by** an independent test of the core. One voter stopped while a regrouping was building. The regrouping ended, and the old groups were dropped. The other two voters then lost their disks, and the loss was accepted. Seconds later all nine replicas were deleted, though they held no lost write.

**Cause.** The surviving log showed the regrouping as under way, and recording a loss cancelled it. Nodes could delete the folders of any retired set, with no look at the serving set. Dropping the old groups had the same gap: it went by the horizon alone, even if a new group had no replica left.

**Fix.** `LastCopies` holds three rules.

- A retired set's files stay until every serving group has shown that it, with the log, holds everything.
- From format level 10 on, a loss only interrupts a regrouping that has a base. Its groups are placed where their folders are. The leader cancels it if the old set is there, and adopts the new set if that is whole and an old group is lost. An operator cannot cancel it meanwhile.
- An old set that has copies is not dropped while a serving group has none. If all of that group's holders answer without it, the old set serves again.

**Options that lost.** Asking for *current* copies before a deletion can wait for ever, since the retired replicas may take the disk or heap that the others need to catch up. Asking only for verified copies is too little: a catalog that has lost its first truncation has its groups begun afresh, and an empty replica is a copy. Reviving a cancelled set would have worked at level 9 too, but the catalog no longer knows its sharding, and much relies on retirement being for good.

**What is left.** The files stay, but do not serve, if the loss is accepted at level 9, or if the surviving log ends before the build began. The new replicas then start at a snapshot that the catalog has lost, and nothing shows that it was the only one.

**Cost.** One new command. While a serving group has no replica, retired folders keep their disk, and erasures are not reported as purged.

**Test.** `LastCopiesTest`.
