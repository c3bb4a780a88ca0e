package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.RegroupingStatus;
import reach.cluster.Role;

/// The cluster as its nodes described it after the request arrived.
///
/// @param healthy every node that is not drained is up and has caught up, all data has its full
///   number of verified copies, no group is moving, and no spool is left
/// @param truncated the newest snapshot whose block the log has dropped
/// @param logBytes the size of one copy of the blocks that the log keeps
/// @param unavailableShards the shards that no replica can answer for
/// @param unservable why batches are refused, if they are: they could never be served
/// @param warnings what an operator should know, though it does not make the cluster unhealthy
/// @param level its [reach.wire.FormatLevel]; absent before 0.7.0
/// @param groups how many answer for the newest snapshot. Below format level 9 the leader leaves it
///   to the gateway.
/// @param regrouping absent unless one is under way, or the last has failed
public record ClusterStatus(
    boolean healthy,
    String leader,
    long snapshot,
    long truncated,
    long logBytes,
    int missingBlockCopies,
    int missingGroupCopies,
    int movingGroups,
    List<String> unavailableShards,
    List<Node> nodes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String unservable,
    List<String> warnings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer level,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer groups,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RegroupingStatus regrouping) {

  /// The call that the catalog's leader answers with a status.
  public static final String METHOD = "control.status";

  /// How the warning of an unfinished restore begins, in every release.
  public static final String RESTORING = "The cluster is being restored";

  /// How the warning begins of the groups from before a regrouping.
  public static final String KEPT_FOR_PINS = "Pins keep the groups from before a regrouping";

  /// How the warning begins that names the load which holds up a regrouping.
  public static final String AWAITS_A_LOAD = "The regrouping waits for an open load";

  /// How the warning begins of a cluster that is full.
  public static final String FULL = "No pairs can be added";

  /// How the warning begins that names segments, which may be any team's.
  public static final String DOUBTED = "Copies differed in these segments";

  public ClusterStatus {
    // A 0.3.0 cluster sends none.
    warnings = Objects.requireNonNullElse(warnings, List.of());
  }

  /// With no word of groups.
  public ClusterStatus(
      boolean healthy,
      String leader,
      long snapshot,
      long truncated,
      long logBytes,
      int missingBlockCopies,
      int missingGroupCopies,
      int movingGroups,
      List<String> unavailableShards,
      List<Node> nodes,
      @Nullable String unservable,
      List<String> warnings,
      @Nullable Integer level) {
    this(
        healthy,
        leader,
        snapshot,
        truncated,
        logBytes,
        missingBlockCopies,
        missingGroupCopies,
        movingGroups,
        unavailableShards,
        nodes,
        unservable,
        warnings,
        level,
        null,
        null);
  }

  public ClusterStatus withGroups(int serving, @Nullable RegroupingStatus progress) {
    return new ClusterStatus(
        healthy,
        leader,
        snapshot,
        truncated,
        logBytes,
        missingBlockCopies,
        missingGroupCopies,
        movingGroups,
        unavailableShards,
        nodes,
        unservable,
        warnings,
        level,
        serving,
        progress);
  }

  public ClusterStatus withWarnings(List<String> more) {
    return withOnly(Stream.concat(warnings.stream(), more.stream()).toList());
  }

  /// As a team's token may see it: with only the warnings that explain its refusals, and are known
  /// to name nothing of another team's.
  public ClusterStatus forATeam() {
    return withOnly(
        warnings.stream()
            .filter(warning -> Stream.of(RESTORING, FULL).anyMatch(warning::startsWith))
            .toList());
  }

  private ClusterStatus withOnly(List<String> changed) {
    return new ClusterStatus(
        healthy,
        leader,
        snapshot,
        truncated,
        logBytes,
        missingBlockCopies,
        missingGroupCopies,
        movingGroups,
        unavailableShards,
        nodes,
        unservable,
        changed,
        level,
        groups,
        regrouping);
  }

  /// Whether a restore has begun and not ended. The nodes may be healthy all the same.
  public boolean awaitsRestore() {
    return warnings.stream().anyMatch(warning -> warning.startsWith(RESTORING));
  }

  /// The level that an upgrade would move the cluster to.
  public int newestLevel() {
    return nodes.stream()
        .filter(Node::mustBeUpgraded)
        .mapToInt(Node::levelOrZero)
        .reduce(Objects.requireNonNullElse(level, 0), Math::max);
  }

  /// The nodes that keep the cluster from [#newestLevel].
  public List<String> oldNodes() {
    int newest = newestLevel();
    return nodes.stream()
        .filter(node -> node.mustBeUpgraded() && node.levelOrZero() < newest)
        .map(Node::name)
        .toList();
  }

  /// One member.
  ///
  /// @param boot grows each time the node starts or finds damage; 0 before its first start
  /// @param ready whether it has caught up in all its roles
  /// @param lag how many snapshots its slowest replica is behind
  /// @param drained whether it is draining and holds nothing any more, so that it may be turned off
  /// @param groups how many groups are placed on it
  /// @param diskBytes what its blocks and replicas take
  /// @param converting how far it has come in converting replicas from 0.3.0, while it does
  /// @param version the release that it runs, if it answered
  /// @param level the newest that the release has on which it last started
  public record Node(
      String name,
      List<Role> roles,
      String domain,
      boolean alive,
      long boot,
      boolean ready,
      long lag,
      boolean draining,
      boolean drained,
      int groups,
      long diskBytes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String converting,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String version,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer level) {
    /// A drained node may be off, unless it is one of the catalog's voters.
    public boolean mustRun() {
      return !drained || roles.contains(Role.CATALOG);
    }

    /// A drained node still serves its other roles for as long as it runs.
    public boolean mustBeUpgraded() {
      return mustRun() || alive;
    }

    private int levelOrZero() {
      return Objects.requireNonNullElse(level, 0);
    }
  }
}
