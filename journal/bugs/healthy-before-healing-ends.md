# `status` was healthy while a pinned exact count still changed

**Found by** an independent test of [healing](hidden-days-and-a-few-lost-outvote-a-sound-copy.md).

**How it showed.** After a roll, one count with `skip_unknown` gave 1,620,000, 1,620,010 and 1,620,010 from the three replicas in turn.

**The wrong guess** was that the copies still differed. The first had given way over 20 s before. In a second run all three gave 1,620,000 after the rebuild, and 1,620,010 once the gateway had logged that it was counting its sizes afresh.

**Cause.** The gateway's sizes came from the copy that lost, so it skipped a segment of 10 pairs as empty until its next audit. This is open: `SizeAuditTest.noQueryGetsWrongSizesOnceTheReplicasAgree` is expected to fail.

**Next thing to try.** Below level 8, once no node is on 0.7.0, `GatewayHealth` could wait for one audit that passes. Waiting only after an audit has failed leaves the seconds before it. This has not been built. It needs a roll under a full feed, where replicas that lag refuse audits.

**What the guess found.** `CopyChecker.isInDoubt` did have three gaps, none of which has been seen on real nodes:

| gap | fix | test |
|---|---|---|
| Three refusals ended the wait even if the peer was only busy, or the replica itself behind. | Those two kinds do not count. | `DifferingCopiesTest.statusWaitsForAReplicaThatIsTooFarBehindToCompare` |
| When peers answered again, each group stayed excused until its own turn. | One step that succeeds clears all groups of those peers. | `statusWaitsForEveryGroupOncePeersAnswerAgain` |
| After `reach upgrade`, the sounder copy forgot a difference whenever it began to compare again. | It stands until a whole comparison finds none. | `ComparisonTest.aDifferenceStandsUntilALaterComparisonFindsNone` |

**Cost.** `reach upgrade` also waits for a replica with days that is further behind than its peers keep snapshots.
