# A load below the limit of households killed shard nodes

**Found by** an independent stress test at the stated limits. It sent 42M new households to nodes whose limit was 44M. Every batch was acknowledged, and then the nodes
that held both groups died of `OutOfMemoryError`. Repair gave a second group to another node, which died too.

**Cause.** The limit assumed 30 bytes a household. Each bucket had one array of entries and one index, and all 1,024 indexes doubled at about the same count. An array of
a third of a region of the collector loses a quarter of that region, and one of over a half takes a whole one. So the true cost swung between 23 and 48 bytes, with the
count and the number of replicas. Repair went by the same limit.

More figures were untrue. The segments' sizes were counted nowhere, nor were those of a gateway on the same node. The caches of merged changes and of the log's
blocks were shares of the whole heap. The caches of lists and rows kept up
to twice their share when that fell, and all of it if nobody read them.

**Fix.**

- Entries and indexes are in pages of 32 KiB, and an index may have any length. A household takes 23 to 27 bytes at every count.
- The tables count the bytes that they allocate, and `SharedHeap` sizes the rest by that.
- A cache gives up its array when its share falls.
- Queries reserve their memory. [The list of allocations](../memory-accounting.md) has that, and the options.

The limit is unchanged.

**Cost.** A look-up has one more step through a small table, and an index is rebuilt about twice as often as it grows. The rate of ingest was not measured on a quiet machine.

**Tests.** `TablesHeapTest.everyCountOfHouseholdsFitsWhatIsAllowedForIt`, which also compares the count with the heap's own figure, and
`PairCacheTest.aCacheThatNobodyReadsGivesUpTheHeapThatItMayNoLongerHave`.
