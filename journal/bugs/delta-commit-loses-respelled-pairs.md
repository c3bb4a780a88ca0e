# A Delta commit that respelled its digests emptied their segments

**Found by** two independent tests, of feeds and of what Reach relies on. `UPDATE SET household = lower(household)` gave its postimages first. If a file ended or a pipe paused before the preimages, the load succeeded and the segment was empty.

**Cause.** Adds that had been sent outweighed a later removal of the same commit only if the bytes were equal. The cluster takes both spellings for one household, so the removal undid the add.

**Fix.** `PairKey` is the loader's only definition of what may be one pair, for lanes, days and commits. `CommitAdds` keeps a commit's sent adds under that key. A later removal is dropped if one is spelled like it. Otherwise it is sent, and those adds follow it again. That is right whether the cluster joins the spellings or keeps them apart, which the loader does not know.

**Test.** `FeedsTest.aCommitOfAnyLengthLeavesItsAddsWhetherOrNotSpellingsAreJoined` and `anAddThatIsSentAgainKeepsItsDay`.
