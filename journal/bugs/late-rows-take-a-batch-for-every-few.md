# A few late rows made a load hundreds of times slower

**Found by** an independent test of feeds. With an op column and a day column, and one row in twenty late, batches had five rows each.

**Cause.** A lane's batches went by rising day. An add that followed a removal but was older than its batch had no place in that order, so the whole lane was sent first.

**Fix.** Batches go by a wave and then by day, as the Kafka example's do. Such an add goes in the next wave, with all the others like it.

**Tests.** `FeedsTest.lateRowsAfterRemovalsKeepBatchesLarge`. `batchesOfManyDaysGiveWhatTheRowsWouldInTurn` checks the result.
