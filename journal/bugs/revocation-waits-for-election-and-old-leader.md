# A paused leader holds up a revocation for over 3 s

This is open.

**Found by** an independent test of [the shorter wait](revocation-waits-longer-in-a-large-cluster.md).

**How it shows.** With the leader paused, a revocation is confirmed after 3.3 to 3.8 s. The answer is right, and the token stops at the other nodes as soon as it commits.

**Cause.** The commit waits for an election. The old leader is then a silent node, and the 2.7 s for its trust in tokens run from the commit.

**Options,** neither built. Counting from the request's arrival is unsafe, since a node may get a heartbeat until the commit. A term of about 1.7 s would leave room for an election, but a node finds that the voters have stopped only after up to 1.5 s,
so issued tokens would often lose the metrics in an outage. It needs a quicker watch too.

A second reading found three more, and built none:

- Counting from the old leader's last round is unsafe. It may be only slow, and renew its trust by a read from the new leader just before the commit. Reads do not name their node.
- A shorter term for the leader alone is unsafe for the same reason: the gateway cannot know that a silent node still takes itself for the leader.
- A term of 1.5 s for all voters is safe. But a voter hears nothing for about that long in an election. If a second voter stopped then, the third would refuse issued tokens its metrics for the whole outage, which is worse than 0.8 s of waiting.

**Later.** [The wait has gone](../metrics-token.md), with the exception that needed it.

**Test.** `RevokedTokenTest.aRevocationWaitsAtMostThreeSecondsForAPausedLeader`.
