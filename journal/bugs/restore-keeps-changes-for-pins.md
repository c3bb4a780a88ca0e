# A restore filled the disks with changes that nobody could pin

**Found by** an independent test of the operator's tools.

**How it showed.** A restore into a disk that would have been 55% full failed three times. `status` advised a shorter pin period, which got 503.

**Cause.** Every part of the backup was kept as a change for the pin period, in the log and in both orders of runs.

**Fix.** At level 8 the catalog keeps no pins while a restore is under way. Replicas then keep only their last minute.
On that disk of 24 MB, the first try still got 409 for lack of room for a saved group, and a repeat 30 s later finished.

**What is left.** A restore is not judged against the disks. One that does not fit, with a minute of its changes, still stops the new cluster's replicas.

**Cost.** None.

**Test.** `RestoreTest.aRestoreKeepsNoChangesForPinsUntilItIsWhole`.
