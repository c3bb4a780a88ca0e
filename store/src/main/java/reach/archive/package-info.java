/// Backups as they are stored, in a folder or in S3.
///
/// A backup is a tree of checksums: its [reach.archive.Backup] names chunks, and each chunk's name
/// has the SHA-256 of its bytes. Chunks are saved before whatever names them, and a backup deletes
/// none, so backups cannot harm each other, and a crash leaves only chunks that nothing names. Only
/// [reach.archive.Pruning] deletes chunks and backups.
///
/// Any trouble with a place or its contents is refused as `CONFLICT`, since another node or another
/// attempt would meet it too. An `IOException` is about this node's own disk.
@NullMarked
package reach.archive;

import org.jspecify.annotations.NullMarked;
