# Reading lists that had been deleted filled the heap

**Found by** a rerun of the case of [deletions on a paused replica](deletions-fill-replicas-heap.md), on a busy machine. The node, with 256 MiB, died after it was resumed. It left no heap dump, and five more runs passed.

**Cause.** Reads are cut into batches by sizes and degrees. A deleted list has size 0, but its additions and removals stay in the runs until they are merged, and `RangeReader` held all of a batch's removals before it met their additions.
So a scrub that reached the sizes while a replica was catching up read every deleted list at once. Queries and replacing loads read through the same code.

That this killed the node is inferred. Of five copies of a replica's folder, taken as it caught up, four ran out of a 128 MiB heap in `RangeReader` when they were checked, and the two that were tried with 256 MiB ran out of that too. With the fix all five pass in 128 MiB.

**Fix.** Where the runs have many removals, `RangeReader` sums a tree in pieces of at most 524,288 records. A piece that has more is halved, by lists and then within one list.

**Wrong guesses.** The heap's new shares and the forgetting of households: a node held only 55 to 80 MB after full collections. The log's replies, of which 16 can be made at once whatever the heap: they may matter in a small heap, but no run showed it.

**Cost.** Where the runs have over 262,144 removals, a read copies its result once more. One of more than a piece also reads again what each halved piece had read. Neither was measured.

**Tests.** `BoundedHeapTest`, in the cases `VERIFYING_UNMERGED_DELETIONS` and `ROW_THAT_HAS_SHRUNK`.
