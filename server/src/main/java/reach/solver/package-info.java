/// Answers queries on a cluster: fixes the snapshot, keeps segment sizes current and gathers every
/// group's reply.
///
/// ## Leaps
///
/// A solver leaps when it starts, when it is over 30 s and 2,000 snapshots behind, and when the
/// shards no longer have its next step.
///
/// 1. If it saved recent sizes before a restart, and the catalog has lost nothing since, it adds
///    the groups' sums to those.
/// 2. If it has no recent sizes, it asks five other gateways for a copy of theirs.
/// 3. If one of them is counting, it waits for that one, unless the count brings nothing for 30 s.
/// 4. Otherwise it adds the groups' sums since its own snapshot, or since the beginning if that
///    snapshot is no longer kept.
///
/// When all gateways start together, plans wait for the first sizes, and batches over 64 KiB wait
/// up to 30 s for those plans. When all lag together, as while a group is missing, they stay ready.
/// A query that has waited 1 s for sizes sends every group an empty request, so that its 503 can
/// name the missing shards.
///
/// ## Audits
///
/// The totals are compared every 5 s, and a quarter of a second more for each group. A gateway
/// counts afresh if the replicas agree with each other but not with it. Once it has seen two
/// replicas differ, and until an audit with all of them passes, it asks the shards for the sizes of
/// each pool of up to 200,000 segments. After a count it audits eight times as often, and `status`
/// is not healthy until an audit passes.
///
/// ## Sizes for pins
///
/// They are kept for ten minutes after their last use, within an eighth of the heap. A gateway with
/// a million pairs saves its table in `names/sizes` after every four changes a segment, or 30 s.
/// The files take up to 4 GiB and a 32nd of the disk's spare room, and a restart uses only the
/// last.
///
/// ## Hubs
///
/// Hubs are used past 24 groups if there is a spare shard node, one without replicas, for every
/// five others. The spares are then the hubs, and also merge their groups' sketches. Otherwise hubs
/// are used past 64 groups, and are the replicas of one of the section's groups. If they refuse or
/// take over 2 s, the gateway turns to the replicas, and lastly calls the groups itself.
///
/// ## Prices
///
/// A gateway fetches every price when a plan on over 20,000 candidates first needs them, and again
/// after any details change. It keeps the newest table and one pinned one.
@NullMarked
package reach.solver;

import org.jspecify.annotations.NullMarked;
