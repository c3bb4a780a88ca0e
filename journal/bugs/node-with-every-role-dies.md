# A node with every role died at 45M households

**Found by** an independent test of plans. One node with every default died during a load of 45M households, or else at the first plan.

**Cause.** The households took 1.2 GB of the 2 GiB heap, while requests still counted on 5/8 of it, and the store's caches and memtables on their full shares.

**Fix.** The households come out of the requests' share (`HeapShares`), and out of the heap by which the store sizes the rest. Such a node also has
[a lower limit on households](households-fill-shard-heap.md), which leaves room for the largest plan.

**Cost.** With the default heap, such a node refuses further pairs at 32M households, and runs fewer large plans at once as it fills.

**Tests.** `FullHeapIT` fails without the lower limit, by the number of batches that it takes. `HeapSharesTest` fails if the households do not come out of the requests' share.
No test fails if only the store's shares stay whole.
