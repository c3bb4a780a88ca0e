# A new case of digests let erased households back in

**Found by** an independent test of backups.

**How it showed.** 100 upper-case digests were erased as written. The case was then set to `lower`, as the upgrade notes say, and the same file was loaded again. All 100 were back.

**Cause.** An erasure keeps only fingerprints, and the new case gives the same ID another.

| option | outcome |
|---|---|
| Always erase both cases | It does nothing for stored erasures, and would erase a second household where spellings are kept apart. |
| Refuse the change, or warn | The manual's own remedy for two feeds would be barred, or would still undo erasures. |
| Check every digest that is folded | Every cluster with an upper-case feed would wait for its shards, which [was a bug once](verbatim-feed-stops-with-a-group-down.md). |
| Check only once the fold has changed after an erasure | Chosen. |

**Fix.** The catalog then marks the settings as `refolded`, and refuses a batch of digests that was not checked. The gateway asks the shards whether any other spelling of each added digest is erased, and if so erases the folded one before the batch commits. Backups carry the mark. It needs level 8, so until then such a change of case gets 409.

**Cost.** In such a cluster, each batch of digests takes one read of the catalog and a round to the shards for each 50,000 rows, and waits while a group has no replica. A restored cluster counts as having erasures. A case that 0.7.0 changed left no mark.

**Tests.** `DigestCaseTest.anErasureInOneCaseFollowsTheHouseholdIntoANewCase` and the three after it.

**An independent test of the fix** found two more ways. A restore took later backups' erasures without noting that they had another case, and now marks the settings (`LaterErasuresTest.erasuresFromAnotherCaseOfDigestsAreMarked`). And a leader on 0.7.0, which cannot tell of erasures, passed for one that knew of none. The answer is now inverted, so that its silence refuses.

A second test found that a restore at level 7 went on with no mark. It now asks for `reach upgrade` first, before it changes anything.
