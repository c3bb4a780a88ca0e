# A log node's poll stayed at a paused leader

**Found by.** The fault runs of 0.7.0, and an independent test of replication.

**How it showed.** Counts that were sent after the election took 1.1 to 1.5 s after three of six pauses, and at most 0.14 s after kills.

**Cause.** At a paused leader, silence looks like an idle log. The poll moved only once a later heartbeat told of a new snapshot.

**Fix.** The poll is begun again as soon as a heartbeat names another leader, and goes to that one alone.

**Failed try.** [An earlier try](../outage.md#a-leader-that-is-paused-or-killed) began it again too, and failed at the third pause. Our guess is that the hedger put a voter last that had been paused before, and so chose the paused leader again. That was not checked.

**What is left.** On cold JVMs and saturated cores, one failure can still add over 3 s.

**Test.** `PausedNodeTest.aLogNodeFollowsANewLeaderFromItsFirstHeartbeat`, with eight pauses.

**Cost.** A deposed leader's late heartbeat moves the poll to it until the next heartbeat.
