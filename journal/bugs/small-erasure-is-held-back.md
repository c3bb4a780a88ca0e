# A full disk held back an erasure of one household

**Found by** a reading of the [fix for erasures that fill disks](removals-and-erasures-fill-shard-disks.md), which caused it. No release had it.

**How it showed.** In a test of a gateway whose shards reported no room, every erasure got 503.

**Cause.** Erasures were judged like any removal, however small.

**Fix.** One of up to 100 households, or 5,000 likely pairs for each group, is not judged. A replica keeps room beyond what it reports, and applies in memory what it cannot flush.

**Cost.** Very many small erasures can still fill a disk, as on 0.7.0.

**Test.** `LargeChangesTest.aSmallErasureIsNeverHeldBack`. `anErasureNeedsRoomForItsShareOfThePairs` had two households, and all its figures are now a thousand times as large.
