# A gateway was ready while it counted its sizes afresh

**Found by** a reading of [the audit of sizes](healthy-before-healing-ends.md). No release had it.

**How it showed.** After a roll healed copies that 0.7.0 had left different, the gateway held every query while `/readyz` gave 200. The reading found two more faults. A gateway that started meanwhile could copy the wrong table, and a count that failed put it back into use.

**Cause.** Only a query's wait knew that the table was being replaced.

**Fix.** Such a table is not usable: not for `/readyz`, `status`, forwarded queries or other gateways' copies. It stays so until a count succeeds, and the audit repeats one that fails.

**What starts a count.** Only totals that differ from those of every replica that answers. A fault changes no replica's totals at a snapshot, so it takes harm by 0.7.0. In a cluster that has such harm, the loss of the one copy that differs can start the count before healing does.

**Options that lost.** Passing queries to other gateways would give the wrong sizes of those that have not audited yet, and so would counting on one gateway at a time.
Sums by ranges of segments would narrow the count, but each group would still read all its sizes for each gateway, and nothing here could test that at the size where it matters.

**A wrong guess.** Earlier notes give a quarter of an hour for the largest size. [The estimate](../../docs/production.md#limits) is a minute or two.

**Cost.** All gateways can be unready together for that long, and a balancer then sends them no batches either.

**Test.** `SizeAuditTest.sizesThatAreKnownToBeWrongServeNobodyUntilACountSucceeds`.
