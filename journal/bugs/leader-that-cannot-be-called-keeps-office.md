# A leader that could not be called kept office

**Found by** independent tests of the core, and of the cluster under load and faults.

**How it showed.** With all calls to the leader blocked, nothing was answered for as long as the cut lasted. With the leader cut off from the log nodes, batches were acknowledged, but no replica got them.

**Cause.** Raft, the heartbeats and the measurements for a handover all used connections that the leader opens, and left out the log and shard nodes.

**Fix.** Once a second each voter asks the voters, and up to eight nodes of each other role, to call it back. One that has at most half of another voter's nodes of some role, and fewer in all, counts as slow, and the usual handover follows. After a recent handover it waits 10 s and not five minutes, since the cluster may be down. The check that the others could elect counted the leader itself, which with three voters kept it in office.

Relaying the list of blocks through a follower was considered. It would have left the leader without heartbeats from those nodes, and so without repairs. Folding the calls back into the latencies fails when the leader is the only gateway, since all totals are then equal.

**Failed tries.** An independent test of this fix found two faults. At first any voter that answered was a standard. When a site with two of five voters could not call the other site, all three sound voters counted as cut off, and handed the lead round every 19 s. Only a voter that could be elected is a standard for links.

The fix also missed three neighbours among seven log nodes that could not call the leader. They were too few for a handover, and they answered pings, so a band's replicas kept asking only them, and no count was answered. Each failed poll moves the two stand-ins for the band's home further along the ring. That costs about 6 s for each pair of such nodes.

**The same mistake elsewhere.** [A gateway that could call nobody](gateway-that-can-call-nobody-stays-ready.md) went by heartbeats too.

**What is left.** A leader that is cut off from under half of a role's nodes, or only from those that are not asked, stays. Those nodes count as dead. A leader also stays if its port for calls is blocked both ways while Raft's port works: it hears no reports, so it has no standard, and nothing is answered until the cut ends or it is stopped. `HandoverPolicyTest.aLeaderThatCanNeitherCallNorBeCalledHandsOver` shows that, and is expected to fail.

**Cost.** Each voter makes up to about 30 small calls a second. Such a cut costs about 5 s and an election.

**Tests.** `HandoverPolicyTest.aLeaderThatCannotBeCalledHandsOver`, `aLeaderThatIsCutOffFromTheLogNodesHandsOverAndSaysWhy`, `aVoterThatCannotBeElectedIsNoStandardForTheLeadersLinks`, `LinkProbeTest` and `DeputiesGoneTest.aReplicaLeavesThreeLogNodesThatCannotFollowTheLeader`.
