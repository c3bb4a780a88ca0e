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
///
/// ## Limits
///
/// | what | limit | past it |
/// |---|---|---|
/// | batches held by a gateway | a tenth of the heap, 32 to 256 MB; 10,000 waiting | 429 |
/// | a gateway's blocks under 4 MB | one every 10 to 120 ms, by the number of gateways; as few as one a second past 250,000 blocks in the log | batches share a block |
/// | free space on a log node | 2 GB, or a tenth of a smaller disk | other log nodes are used, then 429 |
///
/// Under load, large batches wait up to 50 ms for each other. A block can be committed for 60 s of
/// catalog time after it was made, and a gateway that cannot learn its fate within 120 s answers
/// 503. The catalog rejects one whose holder has restarted or been drained, and from format level 9
/// one in too few failure domains.
///
/// A block has a *shared part* for what all groups must know, such as a deletion. Neighbouring
/// groups form a *band*, whose home log node fetches and caches their slices. A block is sliced
/// wherever a group of any present set begins, so each set's slices are ranges of its bytes.
@NullMarked
package reach.log;

import org.jspecify.annotations.NullMarked;
