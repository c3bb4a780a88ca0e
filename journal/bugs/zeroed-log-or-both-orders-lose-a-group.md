# A zeroed stretch of a log, or damage to both orders, lost a group

**Found by** an independent test of [mending](three-damaged-copies-are-all-lost.md), and a reading of its limits.

**How it showed.** All three copies are damaged. If each had lost a sector of a change log that it needed, or had one flipped bit in its lists and another in its rows, the group was refused for good.

**Cause.** A frame was recognised only by its own checksum, which a zeroed sector takes with it. And one order was rebuilt only from a twin with no damage at all.

**Fix.**

- The index keeps a digest of each log's frames. A gap is filled with the other copies' frames of the snapshots between its neighbours, and is written only if the whole log then has that digest (`LogGaps`).
  That check is what makes it safe, as a copy that has forgotten other households gives other numbers in frames of the same length.
- A damaged run loses only the ranges of its failed blocks (`Remains`). A partition is rebuilt from what is certain in both orders, and from the additions among the kept changes. All those pairs are true,
  so the partition is whole exactly if it has as many as the index counts. Otherwise nothing changes.
- A generation's runs come from its log if both orders are damaged, so its pins are no longer given up.

**Still open.** A group is lost if each of its copies has one of these:

| damage | why it is not mended |
|---|---|
| the index | It alone says which runs count, and in what order. |
| the tables, unless another copy saved the same | They alone give the numbers their households. |
| an open load's runs | They have no twin. |

Two more kinds were mended later: [the log of a snapshot in parts](parts-of-a-snapshot-differ-between-copies.md), and [an old pair in both orders](old-pair-lost-in-both-orders.md).
The last is likely in small stores and runs, or when whole files are lost. With 480,000 pairs in three large runs, and one bit flipped in the oldest run of each order, 41 of 60 copies were mended and the rest refused.
The chance of a shared pair is about the pairs, divided by the product of the two runs' counts of blocks. One copy that can be mended is enough.

**Options that lost.** Replaying the store's own logs from the start would have passed the first test, but helps only within one pin period of the first batch. Deducing lost pairs from sizes and degrees is ambiguous from two pairs on.

**Cost.** 8 bytes of index for each log, and one more CRC32C of each frame as it is written. A gap's frames are held in the heap, once for each other copy. Logs that an earlier release ended have no digest, and go as their pins expire.

**Tests.** `MendingTest`, which also damages runs at random and demands exact answers or a refusal, and `DamagedCopiesIT`.
