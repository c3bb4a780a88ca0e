# Too few log nodes stopped all batches, with no critical alert

**Found by** an independent test of [the alert on refused adds](refused-adds-raise-no-alert.md). No release has that alert.

**How it showed.** With two of four log nodes dead, every batch got 503. `reach_cluster_adds_refused` stayed 0, and only the warning `ReachNodeDown` fired.

**Cause.** The metric went by the shards and by restores alone.

**Fix.** It also counts the undrained log nodes that answer the leader, which each heartbeat already tells.

**Not covered.** Log nodes that answer but have full disks. `ReachDiskFilling` fires for those.

**Test.** `MembershipTest.theMetricsSayThatAddsAreRefusedWhileTooFewLogNodesRun`.
