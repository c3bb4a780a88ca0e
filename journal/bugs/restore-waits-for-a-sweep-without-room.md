# A restore waited for ever on a sweep that had no room

**Found by** a reading of the restore. No release had it, since a sweep of 0.7.0 never waits.

**How it showed.** The shard's disk filled after the pairs were loaded. The restore stayed at `expiring the pairs that are due`, and the cluster refused every request.

**Cause.** It waited until no sweep was left. One that passes over a segment for lack of room never ends.

**Fix.** It ends once the sweeps have only waited for a minute (`DueSweeps`), and the command prints the warning that `status` has. The minute lets the disks give back what the load took.

**The option that lost.** Failing the restore would count no overdue pair. But a cluster that served with such a sweep could then not be restored onto disks of the same size.

**Test.** `DueSweepsTest`.
