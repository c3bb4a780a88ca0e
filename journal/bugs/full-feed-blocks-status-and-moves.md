# A full live feed blocked moves and `status`

**Found by.** An independent test of replication, on 0.7.0.

**How it showed.** Producers sent as fast as three slow shard nodes allowed. In 90 s an added node got no group, and none of 101 calls of `status` was healthy.

**Cause.** The live window lets the replicas fall at least 3 s behind, and a replica had caught up only within 3 s. The same rule held up the end of a drain, the deletion of spare folders, and a gateway's health.

**Fix.** `Pace` notes where each advancing group was 3 s ago, while batches arrive. A replica that has that snapshot keeps pace, which is enough to even the load. Health, drains and deletions also need a lag of under 30 s, as `/readyz` does. A gateway's sizes are compared with the replicas, and not with the log.

**Options.** A longer limit alone would call a restarted node ready while it is far behind its peers, and a group that has stopped healthy.

**Test.** `BackpressureTest.underAFullLiveFeedAnAddedNodeGetsAGroupAndTheClusterIsHealthy`.

**Cost.** When all replicas of a group stop, `status` fails after 5 s, and not 3.
