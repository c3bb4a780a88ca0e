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
///
/// ### After many failures
///
/// Two hosts' groups are copied at once, or a tenth of all groups. The groups of a silent failure
/// domain of several hosts wait ten times `dead_seconds`, or until the log has taken a quarter of
/// its room. Neither rule holds back a drain, or a group with one copy left. If no holder of a
/// group can catch up but another node has a folder of it, the group moves there. An interrupted
/// copy goes on from the same peer, even after a restart.
///
/// ## Blocks and spools
///
/// A block gets a further holder if one is silent, lacks blocks or has a failing disk for
/// `dead_seconds`, and if its holders share a failure domain. A draining log node's blocks are
/// copied once it has kept them that long. A replica counts for truncation only if it reaches the
/// point where the log begins for its group, and any block that all its holders say they lack.
///
/// From format level 9, a replica that is missing, unverified or over 20 s behind gets spools, so
/// the log keeps 20 s of blocks and its group's share of the rest. If every group lacks one, small
/// blocks are joined into spools, so that the catalog's list stays short. A spool that frees room
/// is written even when the log is full.
///
/// ## Holding producers back
///
/// The bulk window holds 1 s of applying, and the live one 3 s. For all gateways together they hold
/// at least 512 KiB and 8 MiB for each shard node. A bulk batch gets 429 at once if its queue is
/// full. Commits, deletions and reverts of over 100,000 pairs a group go one at a time at each
/// gateway instead, and erasures wait for no replica.
///
/// So that a replica that is new or 2 s behind can catch up, bulk work slows to half of its speed,
/// and so does the live feed if a new or returned one hardly gains. Nobody waits for one that
/// applies the log at under a third of real time.
///
/// ## Room on disks
///
/// Room is judged beyond the size of a store's tables, and beyond the 64 MiB at which a node stops
/// flushing. A change needs 9 bytes for each pair, or as few as 4 in dense segments. An erasure
/// counts as if its households had the mean number of pairs, and is never held back if it has up to
/// 100 households, or 5,000 pairs for each group. A node that has no room for the last batches of
/// an abandoned load learns of its end from the catalog, and passes over them.
///
/// ## Room for households
///
/// A node that is a gateway too has room for one for every 64 bytes of heap. When a node is nearly
/// full, changes wait until the earlier ones are applied. Past the limit for erasures by a
/// sixteenth and another million, it stops applying. One whose heap is too small for the replicas
/// on its disk, at 30 bytes a household past 56 MiB, leaves closed those that do not fit.
///
/// A node's limit holds while it is down, if it has ever reported one. For a silent or lagging
/// replica, all that its group gains counts, and nothing that it forgets. While no replica of a
/// group is up, every 12 bytes of its log count as a new household. A moving group counts on both
/// nodes. A node that is 75% full gives a group to one that would end clearly less full.
/// Rebalancing never fills a node. A group that must leave a lost or draining node does not go to
/// one that it would fill, unless some node is full already; with nowhere to go, it stays.
///
/// ## Ticks
///
/// A query shortens a tick at once, to a twelfth of its kind's usual time, plus a third of the time
/// that it would queue anyway. There are none below format level 9.
@NullMarked
package reach.control;

import org.jspecify.annotations.NullMarked;
