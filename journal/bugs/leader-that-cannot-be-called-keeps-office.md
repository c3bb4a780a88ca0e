# A leader that could not be called kept office

**Found by** independent tests of the core, and of the cluster under load and faults.

**How it showed.** With all calls to the leader blocked, nothing was answered for as long as the cut lasted. With the leader cut off from the log nodes, batches were acknowledged, but no replica got them.

**Cause.** Raft, the heartbeats and the measurements for a handover all used connections that the leader opens, and left out the log and shard nodes.

**Fix.** Once a second each voter asks the voters, and up to eight nodes of each other role, to call it back. One that has at most half of another voter's nodes of some role, and fewer in all, counts as slow, and the usual handover follows. After a recent handover it waits 10 s and not five minutes, since the cluster may be down. The check that the others could elect counted the leader itself, which with three voters kept it in office.

Relaying the list of blocks through a follower was considered. It would have left the leader without heartbeats from those nodes, and so without repairs. Folding the calls back into the latencies fails when the leader is the only gateway, since all totals are then equal.

**Failed tries.** An independent test of this fix found two faults. At first any voter that answered was a standard. When a site with two of five voters could not call the other site, all three sound voters counted as cut off, and handed the lead round every 19 s. Only a voter that could be elected is a standard for links.

The fix also missed three neighbours among seven log nodes that could not call the leader. They were too few for a handover, and they answered pings, so a band's replicas kept asking only them, and no count was answered. Each failed poll moves the two stand-ins for the band's home further along the ring. That costs about 6 s for each pair of such nodes.

**The same mistake elsewhere.** [A gateway that could call nobody](gateway-that-can-call-nobody-stays-ready.md) went by heartbeats too.

**A leader that only Raft connected** still stayed. It heard no reports, so it had no standard. But a leader that keeps office has a majority in Raft, and that majority can elect another with its vote. So one whose pings reach no majority for four rounds now steps down without a standard.
At first it took the long wait between handovers unless it reached no node at all, since a cluster whose voters cannot call each other may be working. An independent test of that fix left the leader one shard node just after a handover, and nothing was answered for 291 s.
The wait is now always the short one, so voters that all cannot call each other hold an election about every 10 s.

**A leader that missed a few nodes** stayed too, and their data was moved as if they were dead. It now counts as slow once another voter has had more nodes for 10 s, which is longer than connections take to come back after a cut. That voter must not be slow itself, or a slow disk on one
voter and a broken link on the others would make all of them slow. Without deputies every node is asked, and not eight of each role. With them, the leader's own link to a node does not matter.
Relaying heartbeats through a follower lost again: the node would count as alive, but a log node could still neither follow the log nor be audited. `deadNodesAndASingleBrokenLinkMoveNoLead` asserted the old behaviour, and now covers links that break for up to 10 s.

**What was left.** If every voter missed some node, the leader's missed nodes counted as dead. So [heartbeats, polls and audits are now relayed](every-voter-misses-a-node.md) after all.

**Cost.** Each voter makes one small call a second to every node, or about 30 where there are deputies. A large cut costs about 5 s and an election, and a small one that lasts 14 s costs an election.

**Tests.** `HandoverPolicyTest.aLeaderThatCannotBeCalledHandsOver`, `aLeaderThatIsCutOffFromTheLogNodesHandsOverAndSaysWhy`, `aVoterThatCannotBeElectedIsNoStandardForTheLeadersLinks`, `aLeaderThatCanNeitherCallNorBeCalledHandsOver`, `aLeaderThatKeepsMissingOneNodeHandsOverOnce`, `aRecentHandoverHoldsALeaderWithOneNeighbourDownOnlyBriefly`, `LinkProbeTest` and `DeputiesGoneTest.aReplicaLeavesThreeLogNodesThatCannotFollowTheLeader`.
