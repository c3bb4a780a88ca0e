# Three giant households make a plan for 600 customers get 413

**Found by** an independent test of plans. Each giant was in 210,000 segments.

**Cause.** Capped rows counted as unfilled, and the next sketch read them with the same cap. That went on until the 40 sketches were used.

**Fix.** Once capped rows are 0.1% of the reach, spare slots are filled from rows with no cap. Those are cut to the pool however large it is, because giants that are in no candidate made the same loop.

**Test.** `SpareSlotsTest.giantsAreReachedIfAnyCandidateHoldsThem`, which has both cases.

**Cost.** Such a plan sends its pool to the shards and reads the giants' rows. Other plans do not change.
