# Plans kept waiting once the deputies were gone

**Found by** independent tests of large clusters, and of the cluster under load and faults.

**How it showed.** With all three deputies dead, each count after a batch took 2 to 6 s, for good. If the log nodes had been restarted earlier, plans first stopped for up to four minutes.

**Cause.** A log node polled its deputies for 6 s before every look at the log, whatever they had done before. And each kind of call kept its own trust, so one that had never been made took the cluster for a starting one, and waited ten times as long.

**Fix.** A node has one `DeputyTrust`. The long patience ends with the catalog's first answer, and when one kind of call gives up, all do. A log node then polls the leader, and tries the deputies with a look-up every 5 s. An idle poll would not do for that, since a deputy that is cut off answers it. Deputies that answer no ping are not asked at all.

**Failed tries.** With only that, the first count still came 24 s after the deputies were killed. They were also the three log nodes that the replicas ask, and a replica left those only on the leader's word, which comes through the deputies. It goes by its own pings too.

**The same mistake elsewhere.** Commits, new names and the calls at a start each waited in turn. They share the trust.

**Deputies that were cut off from the voters** still cost 35 s: a gateway's 20 s, and then most of that again at the log nodes. Those found out only when they had work, since the deputies answered idle polls with "nothing new". A deputy now says that only if its own poll
of the leader has ended within the last 3 s, and refuses otherwise. So all nodes' 20 s run at the same time.

**Deputies that answered the leader but reached no node** were found by reading. The leader trusted any deputy that replied, even with no answers, so over 32 nodes behind such deputies were never called and counted as dead. It now keeps the time for each node, and not for each deputy.

**A paused deputy** could cost a batch with new names 8 s, which had been written into the promise of 3 s. The delay is that long because in a flood of names every deputy has a queue. Pings tell a queue from a pause, so a call to one node with a delay of over 1.5 s now pings the candidates,
and moves on when its node is silent and another is not. That also covers a deputy's own call to a paused voter, and the caveat is gone.

**The overrun.** On 48 nodes with the deputies cut off from the voters, plans waited up to 22 s, but batches up to 27 s. An attempt that was open when the 20 s ended ran to its own timeout, which is 6.2 s for names. That fits the figure, but we did not trace those batches.
Each attempt now ends with the trust (`DeputiesGoneTest.aNodeTurnsToTheVotersWithinTwentySeconds`). The run on 48 nodes was not repeated.

**Cost.** None while the deputies work. While over 32 nodes are dead, the leader tries to connect to each in every round. After 20 s without a leader, idle log nodes turn to the voters, as busy ones did.

**Tests.** `DeputiesGoneTest`, `DeputyTrustTest`, `BroadcastTest.deputiesThatAnswerButReachNobodyHideNoNode` and `OrderedCallTest.aLongDelayIsNotWaitedOutAtAPausedNode`.
