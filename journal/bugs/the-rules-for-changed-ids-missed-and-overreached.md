# The rules for changed IDs missed some, and refused sound ones

**Found by** an independent test of [those rules](../changed-ids.md), before their release.

**How it showed.** An erased UUID took about seven fingerprints in place of two, and erasing 600,000 killed a node with a heap of 300 MiB. `erase` exited with 0 and left 662 of 1,000 accounts when most had lost a leading zero, and every retry exited with 0. One replacement took the same UUIDs with dashes and without. Four sound files were refused: two halves of a digest joined by a dash beside MD5, IDs that end in a machine's number, a counter in steps of 10, and a bank's code that ends in `XXX`.

**Cause.** A UUID's twin was erased in both cases and every form of Base64. The gateway also asked the shards about all of a request's fingerprints at once, and those questions filled the heap while the replica applied the erasure. The replica's write to its log then failed. 0.9.0 dies in the same way on 600,000 SHA-256 digests. Lost zeros were judged by the odds, from the commonest length, and a retry has no odds, since every ID is erased by then. The cluster sees nothing of a replacement before its commit. The rules for signs, round numbers and fillers were too wide.

**Fix.** The twin is erased only as the cluster would store it, and the shards are asked about 25,000 IDs at a time. The gateway asks the shards for a sample of the missed numbers and digests with zeros in front, which replaces the odds. `load` compares the UUIDs of all its files. A sign that joins two parts makes another kind of ID, round numbers count only if their last kept bits differ and they are no counter's steps, and three fillers alone are no mask.

**Cost.** An erased UUID takes three fingerprints, or four where both spellings are in use. Every erasure reads the settings of digests from the catalog. `load` keeps up to 8 MB of UUIDs. Numbers that are sorted, under 1,000 apart and rounded without one repeated row now pass for a counter.

**Tests.** `UuidSpellingTest.anErasedUuidTakesRoomForItsTwoCasesAndOneTwin`, `ErasuresTest.numbersThatHavePairsWithLeadingZerosAreCountedEvenOnceTheyAreErasedWithout`, `CommandsTest.anErasureAndItsRetryFailWhileTheClusterHasTheNumbersWithZeros` and `ChangedIdsTest`.
