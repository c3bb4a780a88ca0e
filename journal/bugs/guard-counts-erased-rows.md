# The guard against shrinking counted rows of erased households

**Found by** an independent test of the fixes to commits and connectors.

**How it showed.** Half of an open load's households were erased. `distinct_pairs` stayed 20,000, and a commit without `allow_shrink` left 10,000 of 20,000.

**Cause.** The commit drops such rows, and [the shards' count](guard-counts-rows-that-expire.md) did not. The gateway also kept a count across an erasure.

**Fix.** The shards leave out the erased. The gateway keeps a count only until the next erasure, which it learns of by `ReadLastErasure`, a query of format level 8.
Keying the count by snapshot needs no query, but beside a feed every attempt would then count again while adds wait. `HouseholdTable.isErased` is only for the thread that applies, so the count copies the list of the erased.

**Cost.** One more read of the catalog for each count. An erasure between the last count and the commit is not seen, which leaves what an erasure just after the commit would.

**Test.** `ShrinkingTest.rowsThatAreErasedAfterTheyWereCountedNoLongerCount`.
