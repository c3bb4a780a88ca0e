# One household in every segment let a few counts kill all three replicas

**Found by** an independent stress test. A placeholder household was in all of 40M segments, and in one town. Eight counts within that town
killed the group's replicas in turn.

**Cause.** A row was read whole, at about 16 bytes a segment on each query thread, before it was cut to the question's segments.

**Fix.** A row of over 262,144 segments is read by ranges of segments. Each piece is filtered as it comes, and no more is kept than the answer can hold.
A row that has become long since the snapshot counts as long, since it is read as it is now and then taken back.

**Elsewhere.** The scrub and a restore read a long row whole too, and get it in pieces by the same method. Erasing, and long lists, went by ranges already.

**Left.** Rows are chosen over lists by a sample of degrees, which can miss a giant. That costs time, and no memory. A query that opens just before
a giant is erased judges its row by the newest degree, and can still read it whole.

**Cost.** Long rows are not cached, and not read ahead.

**Test.** `BoundedHeapTest`, in the case `HOUSEHOLD_IN_EVERY_SEGMENT`.
