package reach.shard;

import reach.host.Host;
import reach.log.LogReader;
import reach.manifest.ManifestClient;

/// What the replicas of one node share.
///
/// @param compactionDue wakes a compaction thread
record ShardContext(
    Host host,
    ManifestClient manifest,
    LogReader log,
    DiskHealth diskHealth,
    Runnable compactionDue) {}
