# One household in every segment let a few counts kill all three replicas

**Found by** an independent stress test. A placeholder household was in all of 40M segments, and in one town. Eight counts within that town
killed the group's replicas in turn.

**Cause.** A row was read whole, at about 16 bytes a segment on each query thread, before it was cut to the question's segments.

**Fix.** A row of over 262,144 segments is read by ranges of segments. Each piece is filtered as it comes, and no more is kept than the answer can hold.
A row that has become long since the snapshot counts as long, since it is read as it is now and then taken back.

**Elsewhere.** The scrub and a restore read a long row whole too, and get it in pieces by the same method. Erasing, and long lists, went by ranges already.

**Left.** Rows are chosen over lists by a sample of degrees, which can miss a giant. That costs time, and no memory.

**A race that this left,** found by reading. A query cuts its reads by the newest degrees, which change in place. If a giant was erased just after the query
opened, its row looked empty and was read whole. A list that was deleted then had the same fault. `ViewReader` now checks, after each look at the
tables, how much they have changed since it opened. Past 262,144 records it takes exact counts, which cost a little more.

**Cost.** Long rows are not cached, and not read ahead.

**Test.** `BoundedHeapTest`, in the case `HOUSEHOLD_IN_EVERY_SEGMENT`. `OvertakenQueryTest` erases and deletes just after a query has opened.

**A failed run.** That test first had a heap of 56 MiB, of which the idle store took most, and it failed in the full suite. The commit that added it fails alike with the full class path, and passes with 64 MiB. Without the fix it fails with 128 MiB too, so it has 80.
