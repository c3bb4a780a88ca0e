# A prune's late deletion took a chunk from a later backup

**Found by** an independent test of backups.

**How it showed.** A proxy answered one DELETE with 504 and delivered it late. The prune repeated it and ended. The next backup sent that chunk again and succeeded, and then the first DELETE arrived.

**Cause.** A deleted name was used again, and nothing bounds how late a request can be.

**Fix.** A new chunk's name has the ID of a *generation*, which a backup begins by writing an empty object and a prune ends by deleting it. A backup uses only names of its own generation, and those of the newest list. So no name that a prune has chosen is ever needed again. `Pruning` has the steps and the argument.

The object itself could be written twice by a retry, and so come back after a prune. It is therefore written without retries, and joined only if a second object says that this worked.

Turning off the retries of deletions was weighed. The prune would then fail, but its request would still be on the way.

**The same mistake elsewhere.** A late deletion of a list can only hit one that newer backups have displaced. That of a generation or a spare can only fail a backup.

**Cost.** Lists have format 2, which 0.5.0 can neither restore nor prune. After a prune, a backup reuses only the newest backup's chunks.

**Tests.** `PruningTest.aDeletionThatArrivesLateTakesNothingFromALaterBackup`, and `everyListRestoresWhateverPrunesAndLateDeletionsGoOn`, which interleaves backups and several prunes step by step. The fault harness prunes between its backups.
