/// Self-repair. The catalog's leader polls every node, and from each round of answers decides what
/// to truncate, which groups to move and which blocks to copy.
///
/// - The log drops a group's slices only through what every replica of it has flushed and verified,
///   as its node reported in this round and under its current boot number.
/// - Every decision is a manifest command that is safe to apply late or twice, so two controllers
///   at once do no harm. Nodes act on the manifest, and do the copying themselves.
/// - A status comes from a round that began after it was asked for.
///
/// Rounds run one at a time on one thread. The deciding classes are pure functions of an
/// observation.
///
/// ## Purging
///
/// With each heartbeat, a shard node reports the snapshot through which all its files are clean,
/// and a log node the time of its oldest block. A node that lacks a copy, or has a damaged, spare
/// or half-copied replica, reports nothing. The erasure is *purged* when every such node that is
/// not drained is past it, under unchanged boot numbers and placements, and no spool is left. No
/// late message can bring an old block back, because a log node refuses blocks that are too old to
/// commit, and checks the truncation point before it copies one.
///
/// ## Nodes that lag
///
/// A replica's *lag* is the age of the first snapshot that it lacks. It is *behind* if that is 2 s
/// more than twice the lag of its group's foremost copy, so a cluster that is slow everywhere moves
/// nothing. Its node has failed after `dead_seconds`, and at least 9 s, of either of these:
///
/// - the replica is behind, and its backlog does not shrink;
/// - the node has restarted three times, and in between the replica never stayed level with its
///   peers for that long.
///
/// A node that is opening, copying or verifying a replica is left to finish. At most a third of the
/// shard nodes are emptied for lag at once, since each adds to the others' work. An emptied node
/// counts until it may have groups again. Any further node that lags keeps its groups and gets no
/// more, and `status` names it.
///
/// A node without groups cannot show that it is still slow. So for ten times `dead_seconds`,
/// doubling with each further failure, it gets only lost copies that no other node can take. A new
/// leader tries it again.
///
/// ## Moves
///
/// A group's slices are kept until its move ends, so evening out goes in *waves*, and only while
/// every replica *keeps pace*: it is within 3 s of the log, or under load of its group's middle
/// replica. A wave gives each target up to 16 groups of 256 MiB in all, or one larger group. A
/// target needs room for the group and a tenth more, beyond its reserve of 2 GB or a tenth of a
/// smaller disk. The leader cancels a move that cannot finish or is no longer needed. A node that
/// gains no replica in `dead_seconds`, as behind a wrong firewall rule, gives the group up and
/// rests like one that lagged.
///
/// ### Disks without room for a second copy
///
/// A damaged replica normally stays on disk until its replacement is installed. If both do not fit,
/// the node deletes the damaged one first, once the leader has seen two verified copies elsewhere.
/// If two damaged copies lack room and the third is verified, they are replaced one after the
/// other. If there is still no room, that group moves to a node that has some.
@NullMarked
package reach.control;

import org.jspecify.annotations.NullMarked;
