# A repeated restore succeeded without the later backups' erasures

**Found by** an independent test of the operator's tools.

**How it showed.** After `restore --snapshot N --skip-unreadable-erasures`, the missing object was put back and the restore repeated. It said `Restored`, and the erased households were still counted. The same happened if a later backup was made between the two.

**Cause.** A repeat of a finished restore succeeds and does nothing, so that a lost answer is harmless. Nothing recorded which erasures the first had taken.

**Fix.** The catalog keeps a hash of those. A repeat that finds others is refused, as any restore into a cluster that is not empty.

**Options that lost.** Adding them as ordinary changes would make each repeat a change, so that the one after a crash is refused. Reopening the restore would let a late repeat close a cluster that is in use.

**Cost.** One more command in each restore.

**Test.** `BackupPlaceIT.aNewClusterHidesNoBackupAndGetsLaterErasuresWithAnOlderOne`.
