# A rebuilt cluster answered an old `min_snapshot`

**Found by** an independent test of snapshot numbers, as a lead, and shown on a real node.

**How it showed.** A count with the snapshot of an acknowledged batch as `min_snapshot`, and no `cluster`, got 200 from a rebuilt cluster that lacked the batch. That happened whenever the new cluster's first number was the larger.

**Cause.** Only pins were compared with the numbers that [the first change skips](pin-answered-from-other-data.md).

**Fix.** Such a `min_snapshot` gets 422, as one above the newest does. It is not 410, which a query that pins nothing never gets. A restore clears those numbers, since its backup's still serve.
After a restore or an accepted loss an old number is answered on purpose, so that clients which keep their newest go on. `cluster` refuses those.

**Cost.** A program that sends a small constant, such as 1, to a new cluster must send 0 or a number from an answer.

**Tests.** `HistoryIT.aRebuiltClusterAnswersNoPinOfTheOldOne` and `SnapshotNumbersTest.aClusterThatHasOnlyRolledOutASpecCanBeRestoredInto`.
