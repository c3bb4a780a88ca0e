# A pin that named no cluster was answered from other data

**Found by** a test of the limits that the documents admitted.

**How it showed.** After a rebuild, an accepted loss or a second restore of one backup, a pin of an old number got 200 with other segments.

**Cause.** All three used snapshot numbers again, and only the optional `cluster` told them apart.

**Fix.** The log skips a random 2^32 to 2^44 numbers at a cluster's first change, after a restore's origin, and at every loss that is accepted or recorded. It lands on one empty snapshot, which
replicas apply like any other. An empty cluster stays at 0. Commands of earlier releases replay to the numbers that they gave. Refusing pins without `cluster` would break released programs.

**Also checked.** A loss must be recorded only after a pending fork, or the fork would count the skipped numbers as shared with a replica that holds lost ones.

**Earlier tries.**

- A loss first skipped 100,000 numbers, each an empty snapshot, and a restore took one of a thousand origins. Larger losses and one restore in a thousand still repeated numbers.
- The skip for a loss that is only recorded was undone, since it made [a replica that was ahead](replica-ahead-is-used.md) seem behind. Replicas now prove their slot, so it is back.
- For a rebuild, the first change moved the log to an origin, where replicas were rebuilt. The first answer took 6 s, and groups were unavailable for a round. Now replicas cross the gap themselves.
- That try also gave 410 to a client that halves the range from 0 to find a batch's first snapshot, as the fault harness does. Answering the gap as empty would answer an old cluster's plans with 200.
  So a count in the gap is refused as naming segments with no pair, which is true, and a plan gets 410. The last 100,000 numbers are simply empty, for clients that count back.

**A fault of the fix,** found by an independent test of it: the first skip also drew on the era. A cluster that went back to an image of its installation then landed above its backups half of the time, so the
place did not see the roll-back, and a prune deleted them. The first number now comes from the name alone.

**Not taken.** Adding an offset in the gateway would give logs, backups and answers different numbers. Skipping at every new era would also cover losses that nobody notices, but would put
numbers that cannot be pinned between any two that a client saw across a restart.

**Cost.** Numbers have up to 14 digits. Each gateway fetches the sizes afresh after a skip, and a shard node's own metric of its lag is huge until it has crossed one. Numbers repeat by chance about once in 17 million pins.

**Test.** `SnapshotNumbersTest`, `SlotsTest` and `HistoryIT.aRebuiltClusterAnswersNoPinOfTheOldOne`.
