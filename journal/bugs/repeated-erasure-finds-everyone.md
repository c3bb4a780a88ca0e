# An erasure in the wrong form found everyone when it was repeated

**Found by** a reading of the manual and the journal.

**How it showed.** Addresses were erased from a cluster of digests. The first run found none, and the second all.

**Cause.** `found` also counted IDs that had only been erased before.

**Fix.** At level 8 the gateway also asks which were erased, and gives those as `erased_before`. Both counts share the one figure that the catalog keeps for a replay. Remembering whether an erased household ever had pairs would tell a right repeat from a wrong one, but would keep a fact about people who asked to be forgotten, in every store and backup.

**Failed try.** At first every repeat exited with 1, which broke retries and cumulative lists of opt-outs. A repeat now succeeds, and still says that it found nobody. It fails only if its IDs are all addresses, or digests of another length, in a cluster of digests.

That still passed a repeat in Base64 against hexadecimal digests. The form alone cannot tell, since a cluster may rightly have both, and 0.7.0 did not note Base64. So an erasure that finds nobody looks for its digests in the other encoding, and the command fails if any has pairs. `ErasuresTest.aRepeatThatFindsNobodyCountsTheDigestsWithPairsInTheOtherEncoding` shows it.

**Cost.** One more round to the shards, and up to three if digests find nobody.

**Tests.** `ErasuresTest.anIdThatWasOnlyErasedBeforeIsNotFound` and `CommandsTest.aRepeatedErasureSucceedsUnlessItsIdsHaveAnotherFormThanTheClusters`.
