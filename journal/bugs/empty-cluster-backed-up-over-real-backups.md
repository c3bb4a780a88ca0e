# An empty cluster was backed up over the real backups

**Found by** an independent test of backups.

**How it showed.** A cluster was lost and a new one started. Before anybody restored, the nightly `backup && prune --keep 1` saved 0 pairs, deleted the real backups, and exited with 0.

**Cause.** The guard counted segment names, which a removal or an abandoned load also makes. It was skipped if the newest list could not be read, since "cannot read" was taken for "no backup".

**Fix.** `Succession` judges by the pairs that the backup really holds, just before its list is written. A list that cannot be read is looked up in its spare, and otherwise refuses the backup. Empty backups that are already in the place are passed over.

Zero pairs was too narrow a test: producers that come back first give the new cluster a few pairs, with the same result. So another cluster's backup may not be hidden by one with under a tenth of its pairs, unless the cluster was restored from it. The tenth is a judgement. Refusing every stranger would have stopped the backups of each rebuilt cluster. A cluster that empties itself may still be backed up, or its last erasures could never reach the place.

A new cluster with more than that tenth still got the real backups pruned. A higher share would refuse the backups of a cluster that is being loaded again, and so leave its data unsaved. Its backup is taken, and its list names the other cluster's last backup as `unreplaced`, which a prune keeps. Each later list carries the name on, until the cluster has as many pairs, is restored from that cluster, or is backed up with `--take-over`. Keeping it until `--take-over` alone would leave erased households in the place after every reload. A stranger with as many pairs cannot be told from a reload.

**The same mistake elsewhere.** After a move, one more backup of the old cluster began a new series and hid the new cluster's backups. That is refused too. Each list names the place's former clusters, so this holds once the old cluster's lists are pruned. `Succession.previous` still takes an unreadable list for none, but is used only to save work.

**Cost.** A cluster that is really meant to replace a far larger one, or its own successor, needs `--take-over` once. Until then, a smaller one's place holds one backup more than `--keep`.

**Tests.** `SuccessionTest`, `BackupPlaceIT.aNewClusterThatProducersReachedFirstDoesNotGetTheRealBackupPruned` and `BackupPlaceIT.aNewClusterHidesNoBackupAndGetsLaterErasuresWithAnOlderOne`.
