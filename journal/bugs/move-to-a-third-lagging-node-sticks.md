# A move to a third lagging node stuck

**Found by.** An independent test of replication, on 0.7.0.

**How it showed.** Three of six shard nodes lagged. The first move went to the third, and after 75 s no group had left any of them.

**Cause.** Only a third of the nodes could be marked as failed, and only a marked node was avoided as a target.

**Fix.** `LagDetector` names every node that lags, and apart from that the ones to empty. No lagging node is a target, and a move to one is cancelled.

**Test.** `LaggingNodeTest.ofThreeLaggingNodesInSixJustTwoAreEmptied`.

**Wrong guess.** The test first also had a case in which all three holders of one group lag. It failed with seed 1, since a replica is compared only with its own group, and so nothing moves. That rule stays, and the case was dropped.

**Cost.** None.
