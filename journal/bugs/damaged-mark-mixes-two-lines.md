# A damaged commit mark let a node of an abandoned line rejoin

**Found by** an independent test of the core.

**How it showed.** The cluster was rolled back while one node was away. That node returned with a flipped bit in `seen`, and one pinned count had two answers.

**Cause.** A damaged mark was read as blank, which every catalog includes, while the node kept its replicas.

**Fix.** Each node keeps a second copy, `spare`, which stands in. It can be half a second old, so a new era that reads it waits for every node.

**Not taken.** Dropping the replicas of a node without a mark would turn a few damaged bytes on three nodes into a loss.

**With both files lost,** the node follows any catalog, like an empty one. Its replicas [prove their own slots](replica-ahead-is-used.md), which `StrayReplicaIT` shows.

**Cost.** Two more small syncs a second on each node, off the path of an acknowledgement.

**Test.** `CommitMarkTest.aNodeWhoseMarkIsDamagedStillRefusesACatalogThatLacksWhatItSaw`.
