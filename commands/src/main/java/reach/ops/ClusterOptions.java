package reach.ops;

import static java.util.Objects.requireNonNullElse;
import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import reach.api.PinPeriod;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.ops.blueprint.Blueprint;
import reach.sketch.Sharding;

/// The settings that are chosen once, when `up` or `configure` makes a cluster.
final class ClusterOptions {
  private static final int DEFAULT_SHARDS = 600;
  private static final int DEFAULT_DEAD_SECONDS = 60;

  /// Past these numbers of groups, the stream needs relays, and plans need hubs.
  private static final int GROUPS_WITHOUT_RELAYS = 8;

  private static final int GROUPS_WITHOUT_HUBS = 24;

  private static final int MAX_USUAL_GROUPS = 200;

  @Option(
      names = "--shards",
      paramLabel = "S",
      description = "Shards. Default: " + DEFAULT_SHARDS + ".")
  private @Nullable Integer shards;

  @Option(
      names = "--groups",
      paramLabel = "G",
      description =
          "Groups of shards, each stored and asked as one. Default: one for every three shard"
              + " nodes, less spares in a large cluster; 2 to 200. Data can spread over at most 3 × G nodes.")
  private @Nullable Integer groups;

  @Option(
      names = "--pin-seconds",
      paramLabel = "SECONDS",
      description =
          "How long a snapshot can be pinned after the next was made. Default: "
              + PinPeriod.DEFAULT_SECONDS
              + ".")
  private @Nullable Integer pinSeconds;

  @Option(
      names = "--dead-seconds",
      paramLabel = "SECONDS",
      description =
          "How long a node may be silent before its data is copied elsewhere. Default: "
              + DEFAULT_DEAD_SECONDS
              + ".")
  private @Nullable Integer deadSeconds;

  @Option(
      names = "--java-option",
      paramLabel = "OPTION",
      showDefaultValue = Visibility.NEVER,
      description = "An extra JVM option for every node, such as --java-option=-Xmx3g.")
  private List<String> javaOptions = new ArrayList<>();

  Blueprint found(List<Member> founders, boolean local, boolean https) {
    int shardCount = requireNonNullElse(shards, DEFAULT_SHARDS);
    int usual = groupsFor((int) Blueprint.count(founders, Role.SHARD));
    return new Blueprint(
        Blueprint.VERSION,
        UUID.randomUUID().toString(),
        local,
        new Sharding(shardCount, requireNonNullElse(groups, Math.min(shardCount, usual))),
        https,
        requireNonNullElse(pinSeconds, PinPeriod.DEFAULT_SECONDS),
        pinSeconds != null && pinSeconds == PinPeriod.DEFAULT_SECONDS,
        requireNonNullElse(deadSeconds, DEFAULT_DEAD_SECONDS),
        javaOptions,
        founders,
        List.of());
  }

  /// One replica for each shard node. A node that is also a relay or a hub would make its group the
  /// slowest, so a tenth of the nodes are left spare for relays, and a quarter for hubs.
  private static int groupsFor(int shardNodes) {
    int withNoSpares = Math.min(shardNodes / 3, GROUPS_WITHOUT_RELAYS);
    int withRelays = Math.min(shardNodes * 3 / 10, GROUPS_WITHOUT_HUBS);
    int withHubs = shardNodes / 4;
    return Math.clamp(Math.max(withNoSpares, Math.max(withRelays, withHubs)), 2, MAX_USUAL_GROUPS);
  }

  /// Refuses an option that an existing cluster would have to ignore.
  void checkUnchanged(Blueprint existing) {
    unchanged("--shards", shards, existing.sharding().shards());
    require(
        groups == null || groups == existing.sharding().groups(),
        "this cluster was made with --groups %d; leave the option out. `reach regroup` changes the groups"
            .formatted(existing.sharding().groups()));
    unchanged("--pin-seconds", pinSeconds, existing.pinSeconds());
    unchanged("--dead-seconds", deadSeconds, existing.deadSeconds());
    unchanged("--java-option", javaOptions.isEmpty() ? null : javaOptions, existing.javaOptions());
  }

  static void unchanged(String option, @Nullable Object given, Object existing) {
    require(
        given == null || given.equals(existing),
        "this cluster was made with %s %s, which cannot become %s; leave the option out, or use a new --dir"
            .formatted(option, existing, given));
  }
}
