# Blocks were reported lost with all their holders up

**Found by** a run on 100 machines, once. An independent test of the cluster under load and faults gave the cause as a lead.

**How it showed.** With three log nodes dead during a bulk load, `status` said that no node held a block, and batches were refused, while its three holders were up. It passed within 30 s.

**Cause.** A holder counted only if it lacked no block at all. When log nodes die, the others are given their blocks at once, so all three holders of a sound block can each lack some other. This comes from reading, and the run was not repeated.

**Fix.** A log node reports which blocks it lacks, up to 2,048, and each block is judged by itself. What a longer list leaves open is treated like a silent node: it counts once batches have been found servable.

**The same mistake elsewhere.** Repairs and `status` also ask whether a node has all its blocks. There the answer only delays something.

**Cost.** A larger heartbeat while a node copies blocks.

**Test.** `MissingBlocksTest.aHolderThatIsBeingGivenOtherBlocksStillCounts`.
