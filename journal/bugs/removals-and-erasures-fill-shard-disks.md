# Removals and erasures filled the shards' disks for good

**Found by** an independent test of the operator's tools.

**How it showed.** On a disk that was 60% full, a deletion was refused with the advice to remove pairs in batches. Those batches filled the disk, and so did one erasure of half the households. Plans got 503 long after the pins had expired, and after a restart.

**Cause.** Both go on when adds have stopped, and neither asked `DiskRoom`. A replica that has run out cannot write its waiting memtables, and until then it can delete no log.

**Fix.** `RemovalRoom` judges a batch by its rows, and an erasure by its households' share of all pairs. An erasure is not measured while there is ample room, nor held up if the shards do not answer in 2 s.
On real nodes both cases now get 503 in time, and plans go on. A twentieth of the removals, and an erasure of 2,000, are taken as before.

**What is left.** Households with far more pairs than the mean pass the check.

**Cost.** On a nearly full disk, a long list of unknown households is refused until it is split, and a batch counts its adds too.

**Tests.** `LargeChangesTest.aBatchOfRemovalsNeedsRoomUnlessItIsSavedAlready` and `anErasureNeedsRoomForItsShareOfThePairs`.
