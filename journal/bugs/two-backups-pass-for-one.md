# Two backups of one cluster passed for one

**Found by** an independent test of backups, in two forms.

**How it showed.**

- A roll-back gave two backups one number. After a restore of one, a restore of the other said `Restored`, and did nothing. If the first had been stopped, the second went on from its groups, and failed its count at every repeat.
- A new cluster was restored from a rolled-back cluster's small backup. Its first backup and prune deleted the large one from before the roll-back.

**Cause.** A restore knew its backup by snapshot and cluster, which a roll-back repeats. A prune took a restore of any backup of a cluster for a restore of all of them.

**Fix.** A backup is known by its list's digest too. Only the very backup that was restored counts as replaced.

**Tried and undone.** The first fix used the series and the count of pairs, so that an idle cluster's next backup would not make a stopped restore start over. A test of that fix put the two backups in different places, with as many pairs, and they passed for one again.

**The same mistake elsewhere.** A source that went on after a move, and made a larger backup, lost that one to the prune too. The refusal of a far smaller backup still goes by cluster, since the larger one is now kept anyway.

**Cost.** After a restore of an older, smaller backup, the newest stays until the cluster has as many pairs, or `--take-over`. So does the backup that 0.5.0 restored a cluster from. A stopped restore starts over if 0.5.0 began it, or if the same snapshot has been backed up again.

**Tests.** `BackupPlaceIT.aRestoreTellsApartTwoBackupsThatARollBackGaveOneNumber`, `SuccessionTest.aRestoreOfTheSmallerBackupAfterARollBackDoesNotReplaceTheLarger` and `SuccessionTest.aRestoreDoesNotReplaceALargerBackupThatItsSourceMadeAfterwards`.
