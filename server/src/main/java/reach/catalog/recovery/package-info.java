/// Decides when a voter that has just started may take part in Raft.
///
/// Raft assumes that a disk never forgets: a server that loses any persistent state "cannot safely
/// rejoin the cluster with its prior identity" (Raft thesis, section 3.8). A voter cannot tell that
/// its disk was restored from a backup, so it distrusts the disk at every start. Like a recovering
/// replica in Liskov and Cowling's "Viewstamped Replication Revisited" (2012, section 4.3), it
/// stays out until enough of the others have told it what it may have promised.
///
/// - A voter neither votes nor acknowledges until it has [reach.catalog.recovery.RecoveryBounds].
/// - Unless most voters have kept running, they also move to a new [reach.catalog.Era], and must
///   hold every entry that the other nodes' [reach.catalog.recovery.CommitMarks] name.
///
/// The rules are pure functions. The supervisor's thread runs the protocol.
///
/// ## Old disks
///
/// 1. Every node keeps a *commit mark*: the newest entry of the catalog's log that it has learned
///    anything from. Replies between nodes carry it, and each node saves its own twice a second.
/// 2. Before a gateway acknowledges a batch, a quorum of three log nodes syncs a mark that covers
///    its commit. Up to two nodes that do not vote sync it too, as part of the three or beside
///    them, unless they take over half a second.
/// 3. When most voters have restarted, they move to a random later *era*, which is the high bits of
///    a Raft term. They then read the nodes' marks, and each node promises to sync no more marks of
///    an earlier era.
/// 4. If any mark is not in the voters' newest log, the catalog halts with a cause such as `the
///    catalog has lost commits: n5 has seen entry 41`. A node that was away, and returns with such
///    a mark, halts it then.
///
/// So however many voters are old, the catalog does not go on without an acknowledged batch while
/// one of the three log nodes that marked it still has the mark. Once a voter with the missing
/// entry starts, only it can be elected, and the others copy it.
///
/// Rollouts, tokens and drains are marked too. If that takes over 5 s they get 503 and should be
/// repeated, although all but a new token are already in force. A snapshot is also marked before a
/// gateway first answers from it; after 1 s the gateway syncs its own mark instead. With three
/// voters and more nodes it needs any three nodes instead, so that two voters can tell whether they
/// lack a commit. They count among the nodes that they know of, so after a change of members no
/// mark counts until three of the earlier nodes have had [notice][reach.manifest.View#toNotify] of
/// it. With just four nodes, two voters also hear which snapshot is marked before it is shown, so
/// that [answers go on][reach.manifest.client.ManifestClient#markOrGoBack] while two are down.
///
/// ## Disks that do not go together
///
/// Raft takes the log with the latest term to hold every commit, but a disk from before a rebuild
/// or a roll-back has commits of its own, in any term. So voters also compare their histories,
/// their marks, and where each era of their logs ends.
///
/// | the odd voter | result |
/// |---|---|
/// | belongs to another history | It is astray. The others go on if their history is followed by over twice as many nodes as any other, and by most nodes that do not vote. Otherwise they halt. |
/// | has commits that the others lack, and lacks some of theirs | All halt, since either may be right. Empty the wrong disk, or put its latest back. |
/// | has a later term but lacks a marked commit, or has a checkpoint that is not in the others' log | It is astray, and the others go on. |
@NullMarked
package reach.catalog.recovery;

import org.jspecify.annotations.NullMarked;
