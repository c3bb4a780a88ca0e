# Replicas that 0.7.0 had left different stayed so, and gateways kept wrong sizes

**Found by** the independent test that found [the lost days](reverted-pairs-lose-their-days.md).

**How it showed.** On 0.7.0, a revert and a midnight with one node down left exact counts of 1,000, 101,000 and 101,000. A second such segment was deleted while only the first node answered, and both gateways went on listing it with 100,000 pairs.
A roll changed none of that: nothing compared copies, and a new gateway copies an old one's sizes.

**Cause.** Every check was of one copy against itself, and sizes were only ever added to.

**Fix.** `CopyChecker` compares each replica that has days with every other holder, once after it is opened. Both sum up the same ranges of segments at the same snapshots. One copy wins, and the other is rebuilt by the ordinary repair. At first that was the one with fewer pairs or earlier days, which [could lose pairs](healing-drops-sound-pairs.md).
`SizeAudit` compares a gateway's totals with the replicas', and counts afresh in the background if those agree with each other and not with it.

On the cluster above, all three counts were 1,000 and both gateways were right 11 s after the last node's restart, before `reach upgrade`.

**Options that lost.** A vote would have kept the wrong 101,000, since the two nodes that stayed up were the harmed ones. Reverting each such segment to the newest snapshot goes through the log, but leaves the pins different, and moves every pair through a gateway.
Counting afresh inside a leap would hold plans for as long as the count, which is a quarter of an hour at the largest size.

**What it cannot put right.** Days that every copy has replaced are gone. If each copy was harmed in other segments, one copy's harm stays.
Wrong sizes whose errors cancel exactly in both totals are not noticed.

**Cost.** After each start, a replica with days reads its lists once for each peer and has each peer read its own, resting ten times as long. Each gateway makes at most twelve small calls a second.
Nodes have two more calls, `shard.digest` and `shard.totals`, which 0.7.0 refuses without harm.

**Tests.** `ComparisonTest` and `SizeAuditTest`, which fail with the comparison and the audit turned off.
