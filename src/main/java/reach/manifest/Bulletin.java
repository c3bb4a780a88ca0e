package reach.manifest;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// What the catalog's leader tells a node with each heartbeat.
///
/// @param view present when the node may have an older one
/// @param silentLogs the log nodes that do not answer the leader
/// @param backedUp whether some group is so far behind the log that ingest should wait
public record Bulletin(
    String leader,
    Progress progress,
    @Nullable View view,
    List<String> silentLogs,
    boolean backedUp) {}
