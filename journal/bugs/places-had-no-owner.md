# The places of erasures had no owner

**Found by** an independent test of access.

**How it showed.** A `backup` token, which may not forget a place, backed up to ten new folders. The operator's place dropped off the list, erasures still said `saved_for_restore`, and a restore undid them. A revoked and expired token's own place went on getting every erasure. Forgetting a place, like confirming a date, left no entry in the history.

**Cause.** The list kept the last ten places, whoever had named them. The two commands were sent without their request.

**Fix.** From level 10 a place lists who has backed up there. Each has its own last ten, and operators whose tokens last count as one. Refusing an eleventh would have stopped scripts with dated folders.
A place whose users have all ended is not written to, but stays listed. Dropping it would have confirmed erasures that a restore from it undoes. So `status` warns, until a backup or `--forget`. A JWT ends at its expiry, since nothing tells the cluster that the issuer has disabled its subject, and the backup's answer says so.

**Cost.** Backups that use only short tokens no longer have later erasures saved.

**Tests.** `BackupPlacesTest`, `BackupsTest.anOrderNamesASenderThatMayEndAndForgettingAPlaceIsInTheHistory` and `DateJumpTest.aConfirmedDateHasOneEntryInTheHistory`.
