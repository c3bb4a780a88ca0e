# Twenty UUID segments were taken for swapped columns

**Found by** an independent test of the fixes to loads. No release had it.

**How it showed.** 2,000 rows of 20 new UUID segments, with households such as `crm/123`, got 400.

**Cause.** The guard samples one row in 61, and took 16 distinct segments in the sample for a thousand in the batch.

**Fix.** Once a sampled segment looks like a person, it counts the segments of all later rows, and that sign needs 915. Other batches cost no more.

**Test.** `SwapGuardTest.segmentsThatAreUuidsLookLikeHouseholdsOnlyByTheThousand`.
