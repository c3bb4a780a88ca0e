# If every voter missed some node, the leader's counted as dead

**Found by** a reading of the fix for [a leader that could not be called](leader-that-cannot-be-called-keeps-office.md), and then shown on real nodes.

**How it showed.** Each of three voters was cut off from another of three nodes. For all 70 s `status` showed one node as dead, though that node took batches and answered counts.

**Cause.** Only the leader sent heartbeats, and a handover helps only if another voter reaches more nodes.

**Fix.** When a node's last heartbeat has failed, the leader sends the next both directly and through another voter, and takes the first reply. It keeps to a voter that gets through. The round waits no longer than before.
Relaying heartbeats alone had lost twice, since a log node would count as alive while it could neither follow the log nor be audited. So a node that gets heartbeats from a leader whom its pings do not reach also sends those calls through the other voters.
It goes by the heartbeat so that a leader's death does not send every node's audit on a detour.

Both begin at level 8, since 0.7.0 passes on no audit. Deputies relay heartbeats already, so a cluster with them takes no further detour for those.

**Failed try.** At first voters got detours too. An independent test of this fix cut two of five from the leader. They counted as alive though they got no entries, so the removal of a working voter got 202 and not 409.
Raft takes no detour, so such a voter now counts as down, as before (`aVoterThatTheLeaderMissesCountsAsDown`).

**Cost.** One more small call in each round for each dead node.

**Tests.** `MembershipTest.noNodeCountsAsDeadWhenEachVoterMissesAnother` and `aLogNodeThatTheLeaderMissesFollowsTheLogAndIsAuditedUntilItDies`.
