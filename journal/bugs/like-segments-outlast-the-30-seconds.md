# On millions of small like segments, 80 planners wait over 30 s

**Found by** an independent benchmark, on 32 slow cores with 2M changes a second. With 2M mostly unrelated segments of about 100 households, the p99 was 73 and 82 s. With 1.2M segments and 3,333 to a household, it was 30 and 42 s.

**Likely cause.** No sample tells such segments apart, so each plan reads much of the pool. The data is not available, and the run was not repeated.

**Not fixed,** and no fix was tried.

**Test.** `LikeSegmentsWorkTest` is expected to fail. It counts the pairs that one plan scans on a small catalog of the first kind, as a stand-in for the wait.
