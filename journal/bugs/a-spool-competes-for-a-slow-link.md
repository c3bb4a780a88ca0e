# A spool competed for a slow link

**Found by** `ThinLinkTest`, once the simulation's default level was 9. It had run only at level 8, which has no spools. One batch of 1 MB made 10.3 MB cross between domains, where 10 are allowed. Release 0.9.0 at level 9 was over the limit in 3 seeds of 16.

**Cause.** A replica was behind only because the block was still crossing to it. The leader had a spool written for its group, which crossed the same links again.

**Fix.** No spool is written while the log is under 8 MB, has had no batch for 20 s, and every node with a lagging replica answers. The test's limit and seeds are unchanged.

**Left.** A log node that needs longer than `dead_seconds` to fetch a block still gets a stand-in, which fetches it too. That is most of what crosses.

**Test.** `ThinLinkTest.oneLargeBatchReachesEveryReplicaAndCrossesFewTimes`.
