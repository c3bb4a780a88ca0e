# After an accepted loss, empty replicas counted as copies, and the whole ones were deleted

**Found by** an independent test of [the fix for lost moves](lost-move-strands-a-group.md), on real nodes.

**How it showed.** The only voter went back to a copy from before the log's first truncation, and before all three shard nodes were replaced. The old holders began the group afresh, and waited for a block that was gone.
Within 30 s the three new nodes had deleted their whole replicas as spares. An acknowledged batch was then on no disk.

**Cause.** A spare folder could go once three holders had a copy that was verified and, by the catalog's belief, could catch up from the log.

**Fix.** One of the holders must also have caught up. The same keeps the folder's node from being called drained.

**Left open in 0.6.0.** The group got 503 until an operator acted, since the leader moved it back only if no holder had a replica. [Replicas that cannot serve](../replicas-that-cannot-serve.md) has the fix.

**Cost.** While all three holders of a moved group lag by over 3 s, the old folder stays and a drain does not end.

**Tests.** `SpareFoldersTest.aFolderIsKeptUntilTheHoldersHaveWhatItMayHave`, which deletes the folder without the fix.
