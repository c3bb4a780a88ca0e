# Restoring an older backup brought erased households back

**Found by** a reading of the manual's caveats, and shown by an independent test.

**How it showed.** Of 1,000 households, 100 were erased between two backups. `restore --snapshot` of the first gave 1,000, and kept their new pairs.

**Cause.** A restore read one list.

**Fix.** Once the count of pairs is checked, and before the cluster opens, a restore adds the erasures of every later backup. The catalog notes that the count was right, so a repeat after a crash does not count again.

The usual reason to take an older backup is that the newest is damaged. So erasures are saved as chunks of their own, and each list has a spare. A backup of format 1 has neither, and its stores are fetched for their erasures. If erasures cannot be read, the restore refuses unless it is told to skip them.

**Failed tries.** The first fix [believed an empty listing](restore-forgets-erasures-when-mount-goes.md), and [read only the newest backup of each series](roll-back-hides-a-later-backups-erasures.md).

**What is left.** A place knows nothing of erasures after its last backup.

**Cost.** 12 bytes for each erased household. The erasures of an unrelated cluster that later used the same place apply too.

**Tests.** `BackupPlaceIT.aNewClusterHidesNoBackupAndGetsLaterErasuresWithAnOlderOne` and `SuccessionTest`. The harness demanded the wrong result whenever it restored an older backup. Where there are erasures, its checks run on a copy of the place without the later backups, and a further restore beside them, through a crash, is held to the model.
