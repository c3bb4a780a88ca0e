# `DensityTest` failed once on a busy machine

**Found by** a run of all tests. Its output was not kept, so the cause of that failure is not certain.

**Two causes.** The step `live` plans while the store changes, with sizes and answers of different snapshots. A plan could be refused for that, which
ended the study. Such plans were already left out. None of 300 was refused when changes were forced between a plan's rounds.

The other showed in that trial: `live` removes pairs, and so empties small segments that later questions name. One question in seven was then refused.
So `plans` failed on a store that had been through `live`. So would `replica`, which plans afresh if a slow machine had left `live` with no plan.

**Fix.** A question that names an emptied segment is counted and left out, once the store has taken live changes.

**Test.** `DensityTest.measuresOnlyAStoreThatIsFull` now plans again after `live`.

**Cost.** None: only the study changed.
