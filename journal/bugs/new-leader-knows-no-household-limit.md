# A leader that had heard no shard node took batches without limit

**Found by** a reading of [the limit on households](households-fill-shard-heap.md).

**How it showed.** With every shard node down, the lead moves. The new leader admitted any number of households, and the replicas could run out of heap as they caught up.

**Cause.** Limits and counts came only from heartbeats, and an unknown limit was taken for none.

**Fix.** The leader's bulletin carries the smallest limit and the largest group, and the next leader goes by those for what it has not heard. A voter that has had no bulletin acknowledges nothing until it has seen
replicas, unless the log was never truncated. For that case the limit is that of a 256 MB heap. A former leader had the same fault in another form, as it trusted the counts of its last term.

**Not taken.** Counts in the catalog would need a command for every change. The limits have since [moved there](restarted-voters-forget-household-limits.md).

**Cost.** A cluster whose shard nodes have never answered refuses adds after about 30 MB of log for each node.

**Tests.** In `CapacityTest`, `householdsAreBoundedUnderALeaderThatHasHeardNoShardNode`, `leadersHandOnWhatWasLastHeardUntilAShardNodeAnswers` and `aFormerLeaderDoesNotGoByItsOldCounts`.
