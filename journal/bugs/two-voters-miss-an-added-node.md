# Two of three voters can miss a node that was added

This was found by reading, has not been played, and is open.

Two of three voters go on if all nodes but two vouch for their marks, since a mark is on three. They count the nodes that they know of.
Voter C and node D are cut off. E is added, and batches are marked on A, B and E. Then A and E stop, and B returns on an image from before E, with its old `members/`. B, C and D have never heard of E, so only A seems to be missing. 0.8.0 would have waited for A.

The likely fix is that, with three voters, a new node's marks count only once its joining is marked on three earlier nodes. C or D then either knows of E, or has a mark that B's log lacks. `RecoveryRulesTest`'s model has no nodes that join, so it must gain them first.
