# A node that was drained while dead halts a rebuilt cluster

This bug is open.

**Found by** an independent test of the fixes to the catalog.

**How it showed.** When its machine started again, every node said `the catalog has lost its data`.

**Cause,** from reading. The node never heard of its drain, so it [introduces itself as an added node](grown-cluster-starts-afresh.md), and the voters halt for it.

**Test.** None. It has been shown only on real nodes.
