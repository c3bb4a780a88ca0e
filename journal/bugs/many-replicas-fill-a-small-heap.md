# A node with 70 replicas and a small heap died during a load

**Found by** a try of a large revert, before the revert began.

**How it showed.** A node with every role and 600 MB ran out of heap while `reach load` sent it 24M pairs, in both runs that were left to end.

**Cause.** No store's memtable is under 50,000 records, and its caches and recent changes are sized by that. With 70 stores that was over four times their share. A dump early in the load had 383 MB live, of which those took about 140.

**Fix.** More than 20 stores share the records of 20. The load then ended in both runs, with every node alive.

**Wrong guess.** The last allocation was a feed's, but feeds held next to nothing.

**Not bounded.** Each replica's table of sizes took 1 MB, and comes out of no share.

**Cost.** Such a node flushes more often. With the default heap that begins at about 75 replicas, or sooner as households fill it.

**Test.** `LimitsTest`. The old floor gave the caches of 70 stores 336 MB.
