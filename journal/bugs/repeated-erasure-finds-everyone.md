# An erasure in the wrong form found everyone when it was repeated

**Found by** a reading of the manual and the journal.

**How it showed.** Addresses were erased from a cluster of digests. The first run found none, and the second all.

**Cause.** `found` also counted IDs that had only been erased before.

**Fix.** At level 8 the gateway also asks which were erased, and gives those as `erased_before`. Both counts share the one figure that the catalog keeps for a replay. Remembering whether an erased household ever had pairs would tell a right repeat from a wrong one, but would keep a fact about people who asked to be forgotten, in every store and backup.

**Cost.** One more round to the shards. A repeat of a right list exits with 1, unless `--allow-unknown` is given.

**Tests.** `ErasuresTest.anIdThatWasOnlyErasedBeforeIsNotFound`.
