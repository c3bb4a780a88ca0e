# `status` was healthy while a pinned exact count still changed

**Found by** an independent test of [healing](hidden-days-and-a-few-lost-outvote-a-sound-copy.md).

**How it showed.** After a roll, one count with `skip_unknown` gave 1,620,000, 1,620,010 and 1,620,010 from the three replicas in turn.

**The wrong guess** was that the copies still differed. The first had given way over 20 s before. In a second run all three gave 1,620,000 after the rebuild, and 1,620,010 once the gateway had logged that it was counting its sizes afresh.

**Cause.** The gateway's sizes came from the copy that lost, so it skipped a segment of 10 pairs as empty until its next audit.

**Fix.** Once no node runs 0.7.0, a gateway counts as not ready in `status` until an audit passes, and audits eight times as often. `/readyz` is not affected. Queries wait while a table that is known to be wrong is replaced.

**Options that lost.** Doubting the sizes whenever an audit is refused would make the new gateways unready at each restart of a roll, and the leader chooses the solver by who is ready.
An audit for each query would call every replica, so one paused node would hold up all plans.

**What stays open.** Queries between the healing and the next audit still get the old table, while `status` is unhealthy. `SizeAuditTest.noQueryGetsWrongSizesOnceTheReplicasAgree` is expected to fail.

**Cost.** A gateway refuses queries for as long as it counts afresh, which at the largest size is a quarter of an hour. During a roll it asks for `status` before each audit.

**Test.** `SizeAuditTest.noQueryGetsWrongSizesOnceTheGatewayIsHealthyOrKnowsOfThem`.

**What the guess found.** `CopyChecker.isInDoubt` did have three gaps, none of which has been seen on real nodes:

| gap | fix | test |
|---|---|---|
| Three refusals ended the wait even if the peer was only busy, or the replica itself behind. | Those two kinds do not count. | `DifferingCopiesTest.statusWaitsForAReplicaThatIsTooFarBehindToCompare` |
| When peers answered again, each group stayed excused until its own turn. | One step that succeeds clears all groups of those peers. | `statusWaitsForEveryGroupOncePeersAnswerAgain` |
| After `reach upgrade`, the sounder copy forgot a difference whenever it began to compare again. | It stands until a whole comparison finds none. | `ComparisonTest.aDifferenceStandsUntilALaterComparisonFindsNone` |

**Cost.** `reach upgrade` also waits for a replica with days that is further behind than its peers keep snapshots.
