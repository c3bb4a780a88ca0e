# A gateway that was cut off from the leader could not learn the history or the era

**Found by** an independent test of [the relayed bulletin](gateway-cut-from-the-leader-refuses-batches.md).

**How it showed.** The one link between a gateway and the leader dropped packets. The gateway started on an empty disk, or had been down while the voters restarted, and every batch got 503 until the link was mended.
And if only the gateway's own calls were dropped, it was ready, but its status failed.

**Cause.** Both calls are answered by the leader alone. The poll for the history went through deputies, which a small cluster lacks, and no other call passes until it succeeds. The status went through a voter only while heartbeats were missed,
but those come on the leader's connections.

**Fix.** A poll that fails while some voter answers no ping goes to the other voters, which pass it on as deputies do. Before it asks for the status, a gateway pings the leader, and goes through a voter unless that is answered in 250 ms.

**Not taken.** Relaying every failed poll would slow each start and election, when there is no leader to find. Relaying every slow status would run a second round of heartbeats whenever a node is silent.

**Cost.** One ping for each status. Such a gateway is ready about 5 s later than another. While a voter is down and none leads, a failed poll takes up to 1 s longer.

**Tests.** In `LeaderRelayTest`, `aCallThatOnlyTheLeaderAnswersGoesThroughAFollower` and `theStatusGoesThroughAFollowerWhileHeartbeatsStillArrive`. Both were expected to fail, with a refusal.
