# A slow erasure skipped the check of encodings

**Found by** an independent test of the fixes to erasures.

**How it showed.** If the shards took over 10 s, `erase` of a list in the wrong encoding gave a note and exited with 0.

**Cause.** The command took an answer with no counts for one with no other encodings.

**Fix.** It repeats such a request at the end, until three repeats in a row get no counts. It then exits with 1 unless the list is in the cluster's encoding. Failing every such erasure was rejected, since a group that is away must not fail a sound opt-out job.

**Cost.** With a group away, an erasure of digests takes effect at once, and the command ends 30 s later than before.

**Tests.** `CommandsTest.anErasureThatTheShardsWereSlowToCountStillHasItsEncodingChecked` and the one after it.
