# A replica that is ahead of the catalog is used

This bug is open.

**Found by** an independent test of the fixes to the catalog.

**How it showed.** Folders were copied from a running cluster and put back, and the loss was accepted. One pinned count then had two answers, and lost pairs appeared under a new segment.

**Cause,** from reading. The leader looks for such a replica only until batches were first found servable. That node's commit mark is older than its replica, so it proves nothing.

**Done so far.** [The numbers that a recorded loss skipped](pin-answered-from-other-data.md) made the replica seem behind, so that it was always missed. That skip is undone.

**Not yet tried.** Comparing each replica with the catalog as its own node opens it. A whole fix has a replica record the era of its last snapshot.

**Test.** `ServabilityTest.aReplicaThatOpensLateAndFarAheadOfTheCatalogStopsBatches` is expected to fail.
