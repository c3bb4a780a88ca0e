# After about 80 restores in a line, a backup could not be restored

**Found by** an independent test of backups, which restored each cluster from the last one's backup.

**How it showed.** The 82nd backup succeeded, its restore got `the backup's snapshot is out of range`, and a prune deleted the earlier backups. 0.5.0 allowed about 8,000.

**Cause.** An early try at [keeping numbers apart](pin-answered-from-other-data.md) chose each origin from an eighth of those that were left below 2^53. The random skip after the origin had made that needless, but it stayed.

**Fix.** A restore takes the next origin again, and only the skip is random. That allows about 1,000 restores in a line, which is 19 years of weekly drills.

**Second fix.** The numbers still ran out. Starting low again had been dropped, on the wrong guess that backups and their erasures are ordered by numbers alone. They go by series first, and a restored
cluster begins a new series. So the restore of a backup past 2^52 now takes the first origin, and a backup whose numbers had run out can be restored. Only an old `min_snapshot` suffers: it gets 422. Commands of earlier releases replay to the numbers that they gave.
Requiring `cluster` with every pin would need no skips at all, but would break every program that pins.

**Cost.** None. The stated chance that an old pin names other data never counted the origin.

**Tests.** `SnapshotNumbersTest.thousandsOfRestoresInALineStayWithinWhatJavaScriptHolds` makes 2,000, and was expected to fail before the second fix.
`restoresOfOneBackupUseOtherNumbers` replaces a test that counted the origins.
