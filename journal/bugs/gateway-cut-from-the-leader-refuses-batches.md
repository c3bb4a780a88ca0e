# A gateway that was cut off from the leader alone refused every batch

**Found by** an independent test of partitions.

**How it showed.** Soon after a handover, the one link between the new leader and a gateway dropped packets, and the gateway restarted. It was ready and answered plans, but for five minutes every batch got 503,
`has not yet checked the shards`. Its status failed too.

**Cause.** A gateway acknowledges nothing until a bulletin says that batches can be served, and only a heartbeat brought one. Its commits went through a follower. The leader stayed, since a recent handover holds the next one down.

**Fix.** A gateway that misses heartbeats fetches the bulletin from a voter, or from a deputy where there are any, and asks for the status through a voter (`LeaderRelay`). A node passes on only what a heartbeat brought it in the last 2.5 s,
so no old verdict goes round. A relayed bulletin is dropped if a new era began meanwhile, and does not prolong the trust in tokens. A gateway that kept running also gains, as it went by its last bulletin for the whole cut.

**Not taken.** A shorter hold-down would not help in a cut where no voter is better placed. Relaying the heartbeats themselves would make the leader count on nodes that cannot follow its log.

**Cost.** Two small calls a second from each gateway that gets no heartbeat. The status still shows that gateway as down.

**Gaps.** An independent test of this fix found [two](new-gateway-cut-from-the-leader.md).

**Tests.** `LeaderRelayTest`. `RelayedBulletinTest` guards the era and the trust in tokens, and each of its tests fails with its rule taken out.
