/// The only package that imports Apache Ratis. It works around faults of the pinned version and
/// reads its private files, so check all of it before changing that version.
///
/// - No Raft message passes in or out until the voter has its
///   [reach.catalog.recovery.RecoveryBounds], and none that breaks them afterwards.
/// - A follower acknowledges only entries that are synced.
/// - Damaged files are set aside, and deleted only once the voter has caught up.
///
/// [reach.catalog.ratis.RatisInstance] is the way in. It is safe to share between threads, but only
/// the supervisor's thread maintains and closes it.
///
/// ## Self-repair
///
/// | fault | what the voter does |
/// |---|---|
/// | A torn last write | Drops it. If later pages of it reached the disk, it keeps a copy in `torn/`. The marks would show if acknowledged entries went with it. |
/// | A failed sync | Starts over, and writes its last log segment to a new file. |
/// | A damaged log segment | At a start, keeps the entries before it and gets the rest from the leader. While it runs, writes a checkpoint from memory and drops the log up to it. |
/// | A damaged checkpoint or name log | Copies the leader's, and keeps its own files in `damaged/` until it has caught up. |
@NullMarked
package reach.catalog.ratis;

import org.jspecify.annotations.NullMarked;
