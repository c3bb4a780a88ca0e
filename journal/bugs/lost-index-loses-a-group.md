# A group was lost when every copy had lost its index

**Found by** the [earlier fixes of mending](unshared-files-lose-a-group.md), which left it open.

**How it showed.** On three real nodes, one index was partly zeroed, one cut short and one deleted. Counts got `no whole replica`.

**Cause.** Only the index says which runs count, and no two copies have the same.

**Fix.** The file of zeros that held the next index's room now holds a copy of the index (`SpareIndex`). It is deleted before each commit and written after it. So one that passes its checksum is never older than a reported flush, and needs no sync. An idle store writes it when it is opened, when the level rises and after each scrub. Mending and lending fall back to it (`LostIndex`).

**A wrong guess.** [An earlier note](old-pair-lost-in-both-orders.md) held that a second copy must change the commit point, or name deleted files. Deleting it first avoids both.

**What is left.** Release 0.7.0 would leave the spare stale, so there was none below level 8 until [a later fix](no-spare-index-before-the-upgrade.md). A power loss can take the spare, until the store is next opened.
Tables that lose a frame's checksum or their list of erasures are still refused. A draft then has nothing to confirm it, and an erased household has no pairs by which a scrub could tell that it is missing. Tables that repeat both would close that, as a new format, which was not tried.

**Cost.** One more small write for each commit.

**Tests.** `MendingTest.anOldPairComesFromACopyWithNoIndex`, which now runs at level 8, and the three after it. `CrashTest` opens every crash's image from its spare.
