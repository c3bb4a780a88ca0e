# A gateway that restarted beside a dead shard node stayed `catching up`

**Found by** an independent test of [the audit of sizes](healthy-before-healing-ends.md), which had caused it. No release had it.

**How it showed.** Before `reach upgrade`, with one of three shard nodes down, a restarted gateway served plans and `/readyz` gave 200. But `status` called it `catching up` until the node was back.

**Cause.** Its sizes were in doubt until an audit passed, and an audit needed every replica. For the same reason wrong sizes stayed while any replica was down or being rebuilt.

**Fix.** An audit goes by the replicas that answer, as a query does (`HeldTotals`). If an absent one returns and differs, the doubt returns too.
While a node runs 0.7.0, only an audit with every replica starts a count, since such a node gives no totals but could give the count.

**The option that lost.** Never counting while a replica is absent would keep wrong sizes for as long as a dead node is not replaced.

**Cost.** A paused node holds each audit for 5 s.

**Tests.** `SizeAuditTest.aNodeThatIsDownLeavesNoDoubtAndStartsNoCount` and `wrongSizesWaitForANodeOnTheOlderReleaseButNotForOneThatIsDown`.
