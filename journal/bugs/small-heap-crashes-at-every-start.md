# A heap that was too small for a node's replicas crashed it at every start

**Found by** a reading of the journal, and shown by an independent test of replicas.

**How it showed.** A shard node with 7M households was restarted with a heap of 160 MB. It ended with `OutOfMemoryError` three times of three, which takes its other roles with it.

**Cause.** A replica was opened with no regard to its size. The node also opened each one in turn just to learn its newest snapshot.

**Fix.** That snapshot now comes from the index. Before a replica or a fresh copy is opened, the size of its tables and logs bounds its households, and if that is too many, four of its 1,024 buckets are counted.
One that does not fit stays closed. The node reports it as a full heap, so `status` says so and the group moves if it can.

**The option that lost.** The index has the population, but not the households of open loads or those that wait to be forgotten.

**Cost.** A replica that is near the limit has its tables and logs read once more at a start.

**Tests.** `FullHeapTest.aReplicaThatIsTooLargeForTheHeapStaysClosedAndTheStatusSaysSo` and `HouseholdsOnDiskTest`.
