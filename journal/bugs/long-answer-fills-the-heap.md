# One legal plan ended a gateway with a heap of 384 MiB

**Found by** an independent test of teams' tokens, on 0.7.0.

**How it showed.** A plan of 66 MB, with three lists of long IDs that matched nothing, gave an `OutOfMemoryError`.

**Cause.** The answer repeats the lists twice. Its 133 MB were built whole and then copied, and none of that was reserved. A queue also admits one request of any size alone.

**Fix.** JSON of over 256 KiB, refusals included, is measured and then written straight to the client. Lists that need over 5/8 of the heap, less 80 MiB, get 413. Without those 80 MiB the same plan still ended a gateway with 288 MiB.

**Option that lost.** Reserving the answer, which would refuse a request that can be answered.

**Test.** `FullHeapIT.anAnswerThatRepeatsLongListsDoesNotFillTheHeap`.

**Cost.** A long answer is serialized twice, so that it keeps its `Content-Length`.
