# A new backup did not mend damaged files of erasures

**Found by** an independent test of the fixes to erasures. Both copies of a file were damaged. The manual offers a new backup as a remedy, but its restore was still refused.

**Cause.** Only a file that had gone was compared with the backups by its receipt.

**Fix.** So is one that cannot be read. A backup of a restored cluster still mends nothing, since that restore may have skipped those erasures, and the manual now says which cluster must back up.

**Test.** `ErasureLogTest.aBackupAlsoMendsDamageToBothCopies`.
