# A restore or a revert dropped the days that a revert on 0.7.0 had hidden

**Found by** an independent test of the operator's tools.

**How it showed.** A segment of pairs that were 25 days old was reverted on 0.7.0, under a rule of 30. The cluster was upgraded and backed up that day. It expired them on time, and its restored copy still counted all 200,000 at 54 days.

**Cause.** Only a sweep recovered [such days](reverted-pairs-lose-their-days.md). Restores and reverts read them as none.

**Fix.** From level 8 on, both read them as a sweep does (`DaySink.recovering`).

**Cost.** None.

**Test.** `DaysTest.aRevertAfterTheUpgradeRecoversThemToo`.
