# Expiry was not judged against the shards' disks

**Found by** the [fix for large changes](large-change-fills-shard-disks.md), which left it open.

**How it showed.** In tests of a gateway, a sweep and a shorter rule were saved whatever room the shards reported.

**Cause.** Only commits, reverts and deletions asked `DiskRoom`. The reported room also left out the runs that memtables had yet to become.

**Fix.** A sweep's block takes a 16th of the room at most, and the sweeper rests so that unreported blocks take under half. A segment that does not fit waits, and other rules pass it. A shorter rule leaves to its sweep what does not fit. Shard nodes take their memtables off the figure.

**A mistake.** A block first counted as if all its pairs were due, so [a large segment stopped its rule](large-segment-stops-expiry.md).

**Tests.** `ExpiryTest.aSweepWaitsForRoomOnTheShardsDisksAndLetsOtherRulesPass` and the one after it.

**An option that lost later.** A sweep may use the reserve at which adds stop, so adds can be refused until its pins expire. Keeping it out of that reserve would stop expiry on just the disks where adds have stopped, and expiry is what gives their room back.
