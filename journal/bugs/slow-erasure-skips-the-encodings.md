# A slow erasure skipped the check of encodings

**Found by** an independent test of the fixes to erasures.

**How it showed.** If the shards took over 10 s, `erase` of a list in the wrong encoding gave a note and exited with 0.

**Cause.** The command took an answer with no counts for one with no other encodings.

**Fix.** It repeats such a request at the end, until three repeats in a row get no counts. It then exits with 1 unless the list is in the cluster's encoding. Failing every such erasure was rejected, since a group that is away must not fail a sound opt-out job.

**A second test** still got exit 0, for addresses or MD5 in a cluster of SHA-256, and for unpadded Base64 in one of padded. A list with no count skipped the check of its form, and the settings do not show Base64's padding. The form is now checked. A list that is all Base64 exits with 1 if the shards never answer, even a sound one, though its erasure holds (`nothingThatTheShardsDidNotCountPassesForAnErasureInAFormThatMayBeForeign`).

So does a sound list of addresses for a cluster that has digests too, unless `--allow-unknown` is given. Its message says that the outcome is not known. A repeat cannot tell either, since the pairs are gone by then, so `anUncountedErasureOfAddressesSucceedsWhereTheClusterHasDigestsToo` is expected to fail.

**Cost.** With a group away, an erasure of digests takes effect at once, and the command ends 30 s later than before.

**Tests.** `CommandsTest.anErasureThatTheShardsWereSlowToCountStillHasItsEncodingChecked` and the one after it.

**Since 0.9.0** an erasure [covers every encoding](../digest-forms.md), so that check and its tests are gone. A list whose form looks foreign is sent again with `repeats`, which counts the pairs from before the first erasure, so slow shards still give the true verdict. If they never answer, it [exits with 1](changed-ids-counted-twice-and-were-not-erased.md) (`aListOfAddressesIsJudgedByACountThatComesLate`).
