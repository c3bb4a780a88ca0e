/// Backing a cluster up, and restoring one. [reach.archive] has the stored form.
///
/// One gateway coordinates, and shard nodes move the data. Both run their work as [Jobs], which
/// keep nothing that matters: all that survives a crash is in the place or in the manifest, and
/// every step can be done again, or by two nodes at once. Between backups, each gateway's
/// [ErasureSaver] writes erasures to their places.
///
/// ## Failures
///
/// If a node dies, hangs for 3 minutes, runs short of disk or has a damaged replica, another
/// replica is sent. The backup fails if a group has none for a minute, or the coordinating gateway
/// hangs. A folder needs a second shard node or gateway to read chunks back, unless the cluster has
/// only one shard node. The catalog remembers the last 100,000 backups, to tell a cluster that was
/// rolled back.
///
/// ## A mount that is away
///
/// A backup is refused in these cases, of which `--new-place` allows the first two:
///
/// - It would make its folder below an empty one on the disk of `/` or of the node's data, which is
///   how a mount point looks, or its folder is such an empty one in `/mnt` or `/media`.
/// - One of the last 1,000 mounts that backups went to is gone, or such a folder on those disks has
///   lost its backups.
/// - The gateway's `/etc/fstab` lists an absent mount there.
///
/// ## Erasures
///
/// From format level 9, the catalog knows how far each place has the erasures, and any gateway
/// copies the rest there from the replicas. An erasure's answer waits at most 5 s for that. A place
/// keeps the erasures that a roll-back or an accepted loss undid, past any prune, and if a page of
/// them is lost, a backup needs `--new-place`. A restore also fails if it cannot read a later
/// backup's erasures. It names half-written files, which were never confirmed.
///
/// ## During a restore
///
/// Metrics, probes, tokens, drains, changes of voters and `upgrade` still work. A repeated restore
/// goes on, or starts over if the backup is now another. Shard nodes log that their replicas `must
/// be rebuilt`, and start empty ones. Pairs that are due are removed first, or named if there is no
/// room for that. The cluster opens once the count of pairs matches the list's. The old cluster's
/// snapshots still serve as `min_snapshot`.
@NullMarked
package reach.backup;

import org.jspecify.annotations.NullMarked;
