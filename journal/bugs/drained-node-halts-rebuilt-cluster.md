# A node that was drained while dead halts a rebuilt cluster

**Found by** an independent test of the fixes to the catalog.

**How it showed.** When its machine started again, every node said `the catalog has lost its data`.

**Cause,** from reading. The node never heard of its drain, so it [introduces itself as an added node](grown-cluster-starts-afresh.md), and the voters halt for it.

**Fix.** Voters keep the list of members from before a rebuild, and do not halt for a node that was drained then. That node alone stays out.

**Cost.** None.

**Test.** `StrayDisksIT.aNodeThatWasDrainedWhileDeadDoesNotHaltARebuiltCluster`.
