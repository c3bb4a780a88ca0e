# A small heap ran out with few households

**Found by** an independent random test of the store, in two of three runs: 300 MiB, eight processors and 250,000 households. A script of batches of up to 900,000 rows, loads, deletions and
pinned plans then killed two nodes in a minute.

**Cause.** Heap dumps showed no leak, and no one large holder. Of 253 MB:

| holder | MB | grew with |
|---|---|---|
| look-ups of the snapshots that two replicas were applying | 70 | the block, at about 80 bytes a change, whatever the heap |
| the query threads' buffers, and changes being merged for pins | 45 | the processors |
| cached lists and rows | 33 | the processors |
| blocks being received, served, decoded and scrubbed | 45 | the block |
| the log's cache, pins' cache, filters | 45 | the heap |

The shares were shares of the whole heap, as if the rest took nothing.

**Fix.**

- A snapshot's live pairs are looked up a memtable at a time, and applied in parts like a large commit. A block of 4-byte pairs had no bound at all, on any heap.
- The stores use one core for every 128 MiB of heap at most.
- Shares are taken of what is left after 192 MiB (`NodeHeap`).

**Failed try.** With only the first two, the script took twice as much before a node died. Looking pairs up in smaller pieces within one part saved nothing, as the pieces' results are then held three times.

**Cost.** The default heap's memtables and caches are a tenth smaller. A heap under 1 GiB may use fewer cores. A snapshot of more than a memtable empties the caches, and its frames differ between replicas.

**Test.** `BoundedHeapTest`, in the case `LARGE_BLOCK_OF_PAIRS`. It covers the first fix. The other two were tried only with the script.
