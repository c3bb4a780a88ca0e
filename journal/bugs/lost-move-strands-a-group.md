# A group whose move was lost was never served again

**Found by** an independent test of accepted losses.

**How it showed.** Three shard nodes were replaced by three new ones. The only voter then went back to a copy from before that, and the operator accepted the loss. No batch was lost, and the new nodes had whole replicas.
But every count got 503 for good, `status` showed those nodes as empty, and `drain` said of one that it held no blocks or shards, and so could be discarded.

**Cause.** A node opens only the folders that are placed on it, and the leader moved a group only if a holder had a copy. A node counted as drained by the placement alone.

**Fix.** If the log cannot rebuild a group, and each holder is gone or has looked and has no replica, the leader starts an ordinary move to a node that reports a folder of it. That node opens the folder with the usual checks,
so a stray or an old one is never served, and the move ends only once the copy is verified and has caught up. Nodes now report the folders that they found unusable, so the next is tried. A draining node is taken too, and then hands the group on.
A node that answers is not drained while it has a folder of a group whose holders have no copy.

The same test restarted all nodes as soon as one asked for it, and the catalog halted again: a node keeps its commit mark until it has itself heard of the acceptance. The manual's step now says to wait for every node.

**Cost.** One more list in each shard node's report, as a rule empty. Such a move does not ask whether the node has heap to spare, since no other node can serve the group.

**Limits.** The leader knows only of the folders of nodes that answer.

**Tests.** `LostMoveTest`. Without the fix, five of its cases make no progress, and the one with strays finds their nodes drained.
