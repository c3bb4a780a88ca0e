# A paused leader holds up a revocation for over 3 s

This is open.

**Found by** an independent test of [the shorter wait](revocation-waits-longer-in-a-large-cluster.md).

**How it shows.** With the leader paused, a revocation is confirmed after 3.3 to 3.8 s. The answer is right, and the token stops at the other nodes as soon as it commits.

**Cause.** The commit waits for an election. The old leader is then a silent node, and the 2.7 s for its trust in tokens run from the commit.

**Options,** neither built. Counting from the request's arrival is unsafe, since a node may get a heartbeat until the commit. A term of about 1.7 s would leave room for an election, but a node finds that the voters have stopped only after up to 1.5 s,
so issued tokens would often lose the metrics in an outage. It needs a quicker watch too.

**Cost.** Nothing was changed.

**Test.** `StoppedVotersTokenTest.norDoesItWaitLongerForAPausedLeader` is expected to fail.
