# Half of the shard nodes were emptied for lag

**Found by.** An independent test of replication, on 0.7.0.

**How it showed.** Three of six lagging nodes were emptied within 2 s, where the manual allows a third.

**Cause.** A node left the counted set as soon as its last group had moved.

**Fix.** It counts until its probation ends, or it holds a group and keeps up.

**Test.** `LaggingNodeTest.ofThreeLaggingNodesInSixJustTwoAreEmptied`.

**Cost.** A further lagging node keeps the log from being truncated until an earlier one's probation ends. `status` names it.
