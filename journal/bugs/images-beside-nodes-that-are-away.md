# Voters on images lost batches while the nodes that knew were away

**Found by** a review of the losses that the manual admitted. It named three cases, and a fix that had never been tried.

**A lone voter with one other node.** If that node kept no log, it was neither sent marks nor awaited. The voter then came back on an image, without it, and went on without the later batches. A shard node is now sent them, and awaited. The cost is that such a voter restarts only with the other node, or once an operator [says that it has stopped](../two-of-four.md#ingest). If that node hangs, batches wait half a second for it until it counts as unreachable. `CommitMarkTest.aLoneVoterAwaitsALoneShardNode` shows it.

The first try awaited a lone gateway too, and `NewAuthorityIT` failed: the one machine that held all the data could not restart without a gateway that was shut out. That was taken back. An image of such a machine is an image of the whole cluster's data.

**One of three voters cut off while another is down.** This was a mistake of the manual. The sentence was written for [a loss after a node was added](two-voters-miss-an-added-node.md), and outlived its fix. Two voters go on only if all nodes but two vouch, and a node on an old disk does not. `TwoOfThree` and `MemberChangeModel` check every such case, and real processes that were staged so waited.

**Most voters and one more node on images.** This has no fix while a cluster restarts without any one node. Take images of every node, acknowledge a batch, put all images back but one, and keep that node away. What runs is then exactly a cluster that lost power at the time of the images, beside one dead machine. `RecoveryRulesTest.sixOldImagesLoseNoBatchThatTheSeventhNodeHasWhileItIsAway` is expected to fail.

The untried fix was [five named witnesses](../restarts-with-a-node-down.md), of which three mark each commit and all but two answer. It was not built, since that argument does not depend on where marks go. It would also be weaker than today's rule, which waits for one of the nodes that do not vote: with five witnesses, one image and two that are away can hold every copy.

Only waiting for every node closes it. That would turn each power cut with one dead machine into an outage until an operator acts, which among many machines is most power cuts.
