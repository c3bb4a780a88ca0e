# Before `reach upgrade`, damage to every copy's index lost the group

**Found by** [the fix that added the spare index](lost-index-loses-a-group.md), which left it open.

**How it showed.** Below level 8 there was no spare, so three zeroed indexes gave `no whole replica`.

**Cause.** A node can still go back to 0.7.0, which would commit past a spare and leave it stale.

**Fix.** When 0.7.0 opens a store, it deletes every file with one of four suffixes that the index does not name. So until the upgrade the spare is `index.spare.details`. A commit deletes both names, and a mend reads either.

**Options that lost.** 0.7.0 also deletes names that begin with `pin-`, but those stand for running backups. Of the suffixes, that of details is the one that scripts look for least.

**What is left.** A power loss can take the spare until the store is next opened, and a node that runs 0.7.0 has none.

**Cost.** One more small write for each commit, as after the upgrade. The file of zeros that held the next index's room is gone.

**Tests.** `MendingTest.soDoesOneBeforeTheUpgrade`, `noSpareIndexIsLeftForTheOlderReleaseToOutdate` and `theUpgradeLeavesNoStaleSpareIndex`. `CrashTest` now opens images from the spare at both levels.
The further writes changed its draws, and seed 1 of `aCrashGivesNoHouseholdTheNumberOfAnother` then ended before any household was forgotten, which it demands. No promise had failed. Such a run now goes on until one is.
