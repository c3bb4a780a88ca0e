# A deletion missed a segment that a load got during its commit's turn

**Found by** an independent test of the core.

**How it showed.** A fenced commit got 412, and a deletion of its prefix waited for that turn. The load got a batch with a new segment, and the commit was repeated. The deletion came next, and left that segment whole, in 5 of 5 tries.

**Cause.** [Changes by prefix](new-segment-escapes-a-prefix.md) rely on a change's names being older than its beginning. A member of a turn is taken to begin with the turn, but its load can still grow.

**Fix.** From format level 8 the catalog notes a load's batch that comes during a turn. Its commit then bars every change that read its mark before that batch.

**Option that lost.** Listing again after a wait. A deletion in the same turn does not wait, and has the same gap.

**Found on the way.** A commit whose load got a new segment while it waited for a turn went on waiting until its deadline, since the catalog gave `STALE` for both. It is now sent on to commit, and so starts over.

**Cost.** One more mark for each such load in the checkpoint.

**Tests.** `NewSegmentsTest.aDeletionCoversWhatALoadGetsDuringItsCommitsTurn`, and the one after it.
