# A backup to another place hid a roll-back

**Found by** an independent test of backups.

**How it showed.** A rolled-back cluster reached the number of its lost backup again, and was backed up to another place. Its old place then took it with no `--take-over`, and a prune deleted the only copy of the lost data.

**Cause.** The catalog remembered a backup by its snapshot's number, which a rolled-back cluster uses again. A test even relied on this. A newest list that could not be read was not looked up at all.

**Fix.** A backup is noted by its list's digest, which is in the list's name. The key is a negative number, so 0.7.0's voters store it too. Until the level rises, the number is noted as well for gateways on 0.7.0, with a mark which tells this release to ignore it. At level 8 the catalog forgets its oldest note, where it forgot the lowest, which would have been a new key.

**Cost.** Up to four more commands of the catalog a backup. Backups that 0.7.0 made are still known by number alone.

**Tests.** `BackupNotesTest` and `BackupPlaceIT.aRestoreTellsApartTwoBackupsThatARollBackGaveOneNumber`.

**An independent test of the fix** found a false refusal during an upgrade: this release and then 0.7.0 back up the same snapshot, with different lists. One `--take-over` ends it. It stays, since the catalog cannot tell it from the loss, and its test is expected to fail.
