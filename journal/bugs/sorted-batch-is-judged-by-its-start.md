# A sorted batch's case was judged by its first rows

**Found by** an independent test of [the fix for stored feeds](stored-feed-is-told-to-change-its-case.md), which caused it.

**How it showed.** A file in upper case began with 2,100 households that were kept apart, and went on with 20,000 that were stored in lower case. It was taken, and they counted twice. A Kafka backlog that began with 3,700 new IDs was folded, and its removals of stored ones missed.

**Cause.** The sample was the first 128 KiB of distinct digests.

**Fix.** It is those with the lowest hashes. A kind of household that makes up one in 200 of a batch is then missed with odds of under 1 in 20,000, for SHA-256.

**Cost.** One more hash for each digest whose case is not known to be the cluster's.

**Test.** `DigestCaseTest.aSortedBatchIsJudgedByAllOfItsRows`, which gets 200 without the fix.
