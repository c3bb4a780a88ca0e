# A gateway gave wrong sizes from the healing of one group until that of all

**Found by** a second look at [what the audit of sizes left open](healthy-before-healing-ends.md).

**How it showed.** In a test of the solver whose steps came from a copy that lacked 300 pairs, a search listed 300 and not 600.

**Cause.** A gateway knows only sums over all groups. So no audit ends while any group's copies differ, and the window was the whole healing, not only the time after it.

**Fix.** Once an audit has seen two replicas differ, each query with up to 200,000 segments asks the shards for their sizes, as a pinned one does. Clusters whose copies agree never take that path.

**What stays open.** Larger pools still use the table, since counting all sizes takes a minute or two at the largest size. So does any query if copies differ and are healed between two audits.
`SizeAuditTest.noQueryGetsWrongSizesOnceTheReplicasAgree` is still expected to fail.

**Options that lost.** An audit before each query would close only the last second, and put a paused replica in every query's way. Refusing large pools until all groups agree would stop plans for the whole roll, while harmed copies answer the others anyway.

**Cost.** Until the audit passes, such queries cost the shards a look-up for each segment.

**Test.** `SolverTest.smallPoolsAreCountedAfreshOnceCopiesHaveBeenSeenToDiffer`.
