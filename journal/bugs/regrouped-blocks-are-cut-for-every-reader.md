# Every reader of a regrouped cluster had each block cut again

**Found by** an independent test on 60 one-core machines. A regrouping from 10 to 70 groups under 800,000 changes a second stopped plans for 215 s, and never ended. In a cluster that had once been regrouped, the return of a failure domain stopped them for 160 s.

**Cause.** Blocks kept the founding set's slices for good. For any other set a log node decoded and encoded the whole block, under one lock, and remembered only the last 42 MB. Replicas that catch up are each at a place of their own, so the log was cut once for each. The serving replicas waited for the same lock and threads.

**Fix.** From level 10, [blocks are sliced for the sets that read them](../blocks-in-pieces.md), so none is cut. The replicas of a set that is being built also have threads and a cache of their own.

**Tests.** `RegroupingInPiecesTest`, above all `blocksAreSlicedForBothSetsAndThenForTheNewOneAlone`, `BlockFilesTest` and `PiecesTest`. The separate threads have no test of their own.
