# A replica that is ahead of the catalog is used

This bug is open.

**Found by** an independent test of the fixes to the catalog.

**How it showed.** Folders were copied from a running cluster and put back, and the loss was accepted. One pinned count then had two answers, and lost pairs appeared under a new segment.

**Cause,** from reading. The leader looks for such a replica only until batches were first found servable. And [the numbers that a loss skips](pin-answered-from-other-data.md) make it seem behind.

**Test.** None. It has been shown only on real nodes, where it depends on their order of starting.
