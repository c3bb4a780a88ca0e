# Open loads used up a node's memory mappings

**Found by** an independent test of the store. With 9,500 open loads of five batches each, the nodes with two replicas reached Linux's
65,530 mappings and died, and one died again after a restart.

**Cause.** Each open load is a tree of its own, with up to five runs that are never merged, and every run was mapped for as long as an index named it.

**Fix.** An index leaves the runs of open loads unmapped. Only a merge or a commit reads them, and it maps them for that long
(`StagedMappings`). A commit whose files a merge has just deleted takes a newer view. One that cannot open them, as when no file
descriptor is left, ends a part of its snapshot and is applied again, so the replica does not count as damaged.

**Not taken.** Mapping at the first read, and keeping that, would have mapped every load that is committed between two flushes.

**Elsewhere.** Live runs are bounded by partitions, and the history's by `HistoryJoiner`. Both bounds are for one store, not for a node.

**Cost.** A commit opens its files first. Thousands of open loads are still thousands of files, which makes flushes slow.

**Tests.** `OpenLoadsTest`.
