# A gateway that could call nobody stayed ready

**Found by** an independent test of the cluster under load and faults.

**How it showed.** With one gateway's calls to all nodes blocked, and theirs to it working, each request hung for 30 s. `/readyz` gave 200.

**Cause.** The gateway looked for a lost quorum only once the leader was silent, and each heartbeat cleared the finding. Heartbeats come on the leader's connection.

**Fix.** It also looks when none of its own calls has been answered for 2 s. A heartbeat clears the finding only if the leader was silent before, so the end of an ordinary partition is noticed as quickly as it was. `/readyz` and `status` use the finding.

**The same mistake elsewhere.** The leader judged itself by its own connections too: see [the leader that cannot be called](leader-that-cannot-be-called-keeps-office.md). A log or shard node that can call nobody makes no such check. It falls behind, which `status` shows.

**Cost.** An idle gateway reads the catalog every 2 s.

**Test.** `LostQuorumTest.heartbeatsDoNotHideThatANodeCanCallNoVoter`.
