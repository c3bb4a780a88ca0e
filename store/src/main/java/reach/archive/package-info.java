/// Backups as they are stored, in a folder or in S3.
///
/// A backup is a tree of checksums: its [reach.archive.Backup] names chunks, and each chunk's name
/// has the SHA-256 of its bytes. Chunks are saved before whatever names them, and a backup deletes
/// none, so backups cannot harm each other, and a crash leaves only chunks that nothing names. Only
/// [reach.archive.Pruning] deletes chunks and backups.
///
/// Any trouble with a place or its contents is refused as `CONFLICT`, since another node or another
/// attempt would meet it too. An `IOException` is about this node's own disk.
///
/// A list is `backups/SERIES-SNAPSHOT-CLUSTER.TURN.DIGEST`. The newest has the highest series, then
/// snapshot, then turn, and the series rises with each new owner. Its JSON has version 5, or 4
/// below format level 9, and older versions are read too. `backups/.pending-…` and
/// `backups/.withdrawn-…` mark a list that is being finished, or that failed. A chunk is
/// `chunks/XX/SHA256.GENERATION`, and a generation lasts until the next prune.
@NullMarked
package reach.archive;

import org.jspecify.annotations.NullMarked;
