# One large segment stopped its rule's expiry for good

**Found by** an independent test of the [fix for sweeps that fill disks](sweeps-fill-shard-disks.md), which caused it. No release had it.

**How it showed.** On a disk that was 80% full, a segment of 2M pairs had nothing due. The 100 pairs of the next segment still counted two days late, and `status` had no warning.

**Cause.** A block was judged by all its pairs. A sweep had only a cursor, so it could not pass a segment.

**Fix.** When a block does not fit whole, the sweeper asks the shards how many pairs of each segment would change (`Question.Due`), and `SweepBlock` cuts it by those counts. A segment that does not fit alone is passed. The catalog keeps the first such segment in the sweep, which goes back to it instead of ending, and starts from the beginning on a new day. So the lag grows, the leader's status warns, and another gateway can take over. The field is written only at level 8.

**Rejected.** Holding the catalog's cursor at the waiting segment would let all gateways sweep beyond it at once. Remembering that segment in the gateway alone would lose it in a restart.

**Cost.** On nearly full disks the shards read a block's days twice or more. A sweep that waits goes over the later segments again every five minutes, or once the room has grown by an eighth.

**What was left.** One segment was never split, [until later](giant-segment-never-expires.md). Pairs that need their first day count as changes too, and are dated late if they wait.

**Tests.** `ExpiryTest.aSweepNeedsRoomOnlyForWhatIsDue`, `aSweepPassesWhatDoesNotFitEachDayAndComesBackToIt` and `DuePairsTest`.
