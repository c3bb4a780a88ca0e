# Plans kept waiting once the deputies were gone

**Found by** independent tests of large clusters, and of the cluster under load and faults.

**How it showed.** With all three deputies dead, each count after a batch took 2 to 6 s, for good. If the log nodes had been restarted earlier, plans first stopped for up to four minutes.

**Cause.** A log node polled its deputies for 6 s before every look at the log, whatever they had done before. And each kind of call kept its own trust, so one that had never been made took the cluster for a starting one, and waited ten times as long.

**Fix.** A node has one `DeputyTrust`. The long patience ends with the catalog's first answer, and when one kind of call gives up, all do. A log node then polls the leader, and tries the deputies with a look-up every 5 s. An idle poll would not do for that, since a deputy that is cut off answers it. Deputies that answer no ping are not asked at all.

**Failed tries.** With only that, the first count still came 24 s after the deputies were killed. They were also the three log nodes that the replicas ask, and a replica left those only on the leader's word, which comes through the deputies. It goes by its own pings too.

**The same mistake elsewhere.** Commits, new names and the calls at a start each waited in turn. They share the trust.

**What is left.** Deputies that are cut off from the voters cost a gateway 20 s, and then the log nodes about as long, since each finds out only when it has work.

**Cost.** None while the deputies work.

**Tests.** `DeputiesGoneTest` and `DeputyTrustTest`.
