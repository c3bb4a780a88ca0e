# Adds stopped with no alert, and a failed restore was called healthy

**Found by** two independent tests of the operator's tools.

**How it showed.** With 14% of a small disk free, adds got 503 for 11 minutes and nothing fired. No rule covered a stray replica, or one node that is cut off. After a failed restore, `status` said `Healthy` while every request got 503.

**Cause.** The alerts watched some causes, with thresholds of their own, and none watched the refusal. `status` went only by the nodes and copies.

**Fix.** Every node exports `reach_cluster_adds_refused`, from what the leader already tells it, and `ReachAddsRefused` watches that. `ReachNodeCutOff` is new too. During a restore `status` says `Not serving` and exits with 1.

**Left as it was.** The field `healthy`, since `up` waits for it before a restore can be run again. Also the exit code of a full cluster, since the remedy may be a roll, which waits for `status` after each node.

**Cost.** A restore of over two minutes fires the alert.

**Tests.** `alerts-test.yml`, `FullHeapIT`, `StrayReplicaIT` and `BackupIT`.
