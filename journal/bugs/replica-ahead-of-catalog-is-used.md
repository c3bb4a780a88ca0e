# A replica that is ahead of the catalog can be used

**Found by** an independent test of the catalog's fixes. **Open.**

**How it showed.** Folders were copied from a running cluster, one node's `shards` a batch later than its `catalog` and `history`. They were put back, and the node that proved the loss was emptied. One pinned exact count then gave 7 or 2,495, by replica.

**Cause.** That node's commit mark is older than its replica, so it proves nothing. The leader compares replicas with the catalog only until batches have once been servable, so it misses one that opens later.

**Not yet tried.** Comparing each replica with the catalog as it is opened, on its own node. A whole fix has a replica record the era of its last snapshot, which is a change of the store's format.

**Test.** `ServabilityTest.aReplicaThatOpensLateAndFarAheadOfTheCatalogStopsBatches`, expected to fail.
