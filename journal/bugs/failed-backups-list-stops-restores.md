# A failed backup's list stopped restores and prunes

**Found by** a reading of the manual's caveats, and shown by an independent test.

**How it showed.** A prune ran while a backup's list was on its way. The backup failed, but its list became the newest, without its chunks.

**Cause.** The backup looked for a prune only after it had written the list.

**Fix.** It writes the list as pending, looks whether its [generation](late-deletion-breaks-a-later-backup.md) is still open, and only then writes the real one. A prune keeps the chunks of a pending list for as long as it would keep that backup. Having each prune record the lists that it kept would also work, but not [in a full place](full-place-and-stopped-prune.md).

**The same mistake elsewhere.** A slow backup that newer ones overtake can be pruned before its list lands. The prune deletes its spare first, so the backup sees that, takes its list away and fails. If the nodes' keys cannot delete, it writes an empty `.withdrawn-` object beside the list. Readers pass over such a list, and a prune deletes both. Taking a list with no spare for absent would need no write, but a lost spare would then hide a sound backup, and 0.5.0's lists have none. `anOvertakenBackupThatCannotDeleteLeavesNoBrokenList` failed before this.

**Cost.** Two more small writes for each backup.

**Tests.** `PruningTest.aBackupThatStallsDuringAPruneIsWholeOrAbsent` replaces a test that demanded the broken list. See also `aBackupThatIsOvertakenAndPrunedLeavesNoBrokenList`.
