# A pin that named no cluster was answered from other data

**Found by** a test of the limits that the documents admitted.

**How it showed.** After a rebuild, an accepted loss or a second restore of one backup, a pin of an old number got 200 with other segments.

**Cause.** All three used snapshot numbers again, and only the optional `cluster` told them apart.

**Fix.** A restore takes one of about a thousand later origins at random. A loss that is accepted on the voters skips 100,000 numbers and ends earlier pins.
Commands of earlier releases replay to the numbers that they gave. Refusing pins without `cluster` would break released programs.

**Also checked.** A loss must be recorded only after a pending fork, or the fork would count the skipped numbers as shared with a replica that holds lost ones.

**Undone.** A loss that is only recorded, after the node that proved it was emptied, skipped numbers too. That made [a replica that was ahead](replica-ahead-is-used.md) seem behind, and so gave wrong answers for good, which is worse.

**Still open.** Such a loss uses its numbers again. A rebuilt cluster starts at 1 again. And since a replica with data cannot leap, each skipped number is an empty snapshot, so after a loss of over
100,000 the later numbers recur.

**Failed try.** For the rebuild, the first change moved the log from 0 to an origin that came from the cluster's name. That closed the case, and met three troubles:

1. The first answer took 6 s, as replicas asked for snapshot 1 until their poll timed out. Telling them at once that there is none made it 0.4 s.
2. Rebuilding the replicas made every group unavailable for a round. Swapping each for another empty one, with its claims kept, cured that.
3. The fault harness looks for a batch's first snapshot by halving the range from 0, as any client may, and got 410 for numbers in the gap. Snapshot 0 could not
   be pinned either. Answering the gap as empty would answer an old cluster's pins with 200 again.

The third was not solved, so the change was left out. A next try could answer a pin of 0 at the origin, and refuse a count in the gap as naming unknown segments.

**Cost.** After a loss, every replica applies 100,000 empty snapshots. Restores use up the numbers below 2^53 in about a hundred generations, in place of 8,000.

**Test.** `SnapshotNumbersTest`, of which two are expected to fail.
