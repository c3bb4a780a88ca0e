package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What the catalog's leader tells a node with each heartbeat.
///
/// @param viewVersion a node with an older view fetches the new one. It is not sent along, because
///   it is large and a deputy can fetch it once for many nodes.
/// @param silentLogs the log nodes that do not answer the leader
/// @param backedUp whether ingest must wait, as the unapplied blocks could overfill a node's heap
/// @param unservable why a batch could not be served if it were acknowledged now; absent if it
///   could
/// @param full why the shard nodes have no room for more households; absent if they have
/// @param overfull whether they have none even for an erasure's or a restore's
/// @param room what the next leader goes by for the groups that it has not heard of
/// @param logBlocks how many blocks are not truncated
/// @param applied absent until a leader has polled the replicas
public record Bulletin(
    String leader,
    Progress progress,
    long viewVersion,
    List<String> silentLogs,
    boolean backedUp,
    @Nullable String unservable,
    @Nullable String full,
    boolean overfull,
    @Nullable Room room,
    int logBlocks,
    @Nullable Applied applied) {
  /// Through which snapshot each [reach.manifest.client.SendWindow] may count the log as applied.
  ///
  /// @param ageMillis how long before this bulletin the replicas were asked
  public record Applied(long forLive, long forBulk, long ageMillis) {
    public Applied aged(long millis) {
      return new Applied(forLive, forBulk, millis);
    }
  }

  /// @param largestGroup in households
  /// @param origin of the last [Restore] to empty the cluster before the count, or 0
  /// @param smallestLimit of the shard nodes, in households, which paces a restore
  /// @param replicaBytes how much more most replicas of every group can write, if all write alike;
  ///   absent below level 8
  public record Room(
      long largestGroup,
      long origin,
      long smallestLimit,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long replicaBytes) {
    public Room(long largestGroup, long origin, long smallestLimit) {
      this(largestGroup, origin, smallestLimit, null);
    }
  }

  /// With an empty log, and nothing known of the shard nodes' room.
  public Bulletin(
      String leader,
      Progress progress,
      long viewVersion,
      List<String> silentLogs,
      boolean backedUp,
      @Nullable String unservable,
      @Nullable String full,
      boolean overfull) {
    this(
        leader,
        progress,
        viewVersion,
        silentLogs,
        backedUp,
        unservable,
        full,
        overfull,
        null,
        0,
        null);
  }

  /// For shard nodes that are not overfull.
  public Bulletin(
      String leader,
      Progress progress,
      long viewVersion,
      List<String> silentLogs,
      boolean backedUp,
      @Nullable String unservable,
      @Nullable String full) {
    this(leader, progress, viewVersion, silentLogs, backedUp, unservable, full, false);
  }
}
