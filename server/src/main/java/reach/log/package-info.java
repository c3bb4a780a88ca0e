/// The log of blocks: gateways write them, log nodes keep them, and shards read their slices.
///
/// - A batch is acknowledged only after its block is synced on three log nodes and committed, and
///   three log nodes have marked that commit.
/// - Only slices of committed blocks reach a shard, each checked against the manifest's checksum.
/// - A spool replaces blocks only once it is synced on as many log nodes and failure domains.
/// - A block file is deleted only when the manifest calls it garbage, and a damaged one is replaced
///   only by a whole one.
///
/// Every class is safe to share between threads. Disk work runs on platform threads.
@NullMarked
package reach.log;

import org.jspecify.annotations.NullMarked;
