# Two nearly full disks stopped all adds, though other nodes had room

**Found by** an independent test of [the fix for full disks](full-shard-disk-stays-full.md), which had caused it. No release had it.

**How it showed.** Another program left 5% free on two holders of one group, of six shard nodes. Every add got 503 for all 80 s, and no group moved. On 0.7.0 every add succeeded, and the groups moved.

**Cause.** Groups left a disk only once its writes failed. Adds now stop before that, so they never did.

**Fix.** A group whose holders stop adds moves off one of the full ones, if a node has room (`GroupMoves.relieve`).

**Options that lost,** not built. Emptying every node that is into its reserve copies far more, and balancing would bring the groups back.
A target with room for the files alone would be full as soon as it counted the tables, and would hand the group back for ever.

**Cost.** Adds are refused until the copy has caught up. 0.7.0 took them meanwhile, at the risk of filling both disks for good.

**Test.** `FullShardDisksTest.aGroupLeavesTheDisksThatStopAddsIfAnotherNodeHasRoom`.
