/// [LsmStore], which joins the work of the packages below it, and recovers, trims and checks a
/// store.
///
/// - Readers work on an immutable [reach.store.engine.state.View], and never wait for a disk write.
/// - One thread at a time applies, and it writes nothing to disk.
/// - Replacing the [reach.store.engine.state.Index] is the only commit point.
///
/// ## Writing
///
/// A memtable has up to about 4M changes, and becomes one run in each partition that it touches.
/// With its file of the change log it is a *generation*. The tables are saved once the change log
/// since the last time has twice their size, and at least 64 MiB, and a restart replays that log.
/// Applying stops while two memtables wait to be written, and is held back while a partition has
/// over 25 runs.
///
/// Bloom filters keep a look-up to about two pages from disk. Once a node's runs exceed its memory,
/// most look-ups bypass the page cache, if Linux's `io_submit` and direct reads are there.
///
/// A snapshot with more than a memtable of changes is applied in parts, which readers undo until
/// the last is in. After a crash it is applied again, and finds only the rest of its difference.
///
/// A purge deletes the change log up to the erasure, and then rewrites each partition that still
/// holds a removal from then. The store is clean once those files are deleted, and no copy that is
/// under way links to them.
///
/// Once one household in 64 has no pair, the store lists those. It waits until the loads that were
/// open have ended, no earlier snapshot can be pinned, and every replica has flushed that far. It
/// then frees those that no change has named meanwhile. A restart begins the wait again.
///
/// ## Reading
///
/// A snapshot is kept while it can be pinned, for at least a minute, and while it is being read.
/// The changes to undo are in memory for the newest snapshots, and for older ones in the runs that
/// later generations were first written as. Once a node's runs exceed half its memory, read-ahead
/// is turned off, and a batch asks the disk for all its pages at once.
///
/// The lists and rows that were read last are kept decoded, and patched to any recent snapshot. Of
/// a long list only the sampled part may be kept, and a dense one is a bitmap. Scrubs and backups
/// bypass the caches. A scrub also compares each segment's size with its list, and each household's
/// degree with its row.
///
/// ## Heap
///
/// These are shares of what the heap has beyond 192 MiB and the households, for all of a node's
/// stores together. Each thread has buffers of its own, so the stores use at most one core for
/// every 128 MiB of heap.
///
/// | part | size |
/// |---|---|
/// | memtables | about a 32nd, and up to twice as much again while they wait to be written. Days add up to three quarters to that. |
/// | details that wait for a flush | up to twice a memtable, and one request more |
/// | Bloom filters | at most a tenth, at up to 16 bits a record. A restart rebuilds them in the background. |
/// | look-ups of a snapshot that is being applied | up to five times a memtable |
/// | sorted changes for pins | at most a 16th |
/// | cached targets | at most a 64th |
/// | the newest snapshots' changes | at most half a memtable |
/// | cached lists and rows | six memtables, and at most half as much again for finding them. As few as two in a small heap, or on few cores once the runs exceed half the node's memory. |
@NullMarked
package reach.store.engine;

import org.jspecify.annotations.NullMarked;
