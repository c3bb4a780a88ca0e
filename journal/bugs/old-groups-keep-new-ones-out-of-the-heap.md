# Old groups kept the new ones out of the heap

**Found by** an independent test of [the fix that keeps the last copies](accepted-loss-deletes-regrouped-replicas.md), which caused it. After a regrouping, every node restarted with a heap that held one set of groups but not two. A new group stayed closed on all of them, and counts got 503 for good. Release 0.9.0 served again once the pins had expired.

**Cause.** The old set is no longer dropped while a serving group has no open replica, and the old set's stores had taken that replica's room.

**Fix.** A node opens the serving set first. A store of another set that it opened before the catalog answered is closed, and opened again afterwards if it fits.

**Cost.** A restart during a regrouping, or while its pins last, opens those stores twice.

**Test.** `LastCopiesTest.theOldSetDoesNotKeepANewGroupOutOfASmallHeap`.
