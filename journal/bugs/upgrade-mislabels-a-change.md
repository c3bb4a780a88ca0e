# A change on its way during the upgrade was mislabelled in the history

**Cause.** A gateway left out a change's summary while it knew of level 8, since 0.8.0 cannot read one. If the level rose before the commit, the catalog had only the effect to go by, and listed a deletion as `batches` and a revert as `replace`, with no prefixes.

**Fix.** The summary now stays with the request until its block is stored, and is dropped only from the command. The rise to level 9 bars blocks that were written before it, as the end of a drain already did. The gateway then writes the block again, with its summaries. That costs each gateway at most its blocks in flight, once.

**Test.** `UpgradeHistoryTest`.
