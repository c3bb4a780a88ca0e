package reach.shard;

import java.util.function.BooleanSupplier;
import reach.log.LogReader;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;

/// What the replicas of one node share.
///
/// @param compactionDue wakes a compaction thread
/// @param outOfHeap see [Replicas#exhaustHeap]
record ShardContext(
    Host host,
    ManifestClient manifest,
    LogReader log,
    DiskHealth diskHealth,
    QueryLanes lanes,
    QueryLoad queries,
    Runnable compactionDue,
    BooleanSupplier outOfHeap) {}
