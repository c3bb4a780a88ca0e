package reach.ops;

import static reach.base.Checks.require;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.cluster.Authority;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.HostList;
import reach.ops.blueprint.ListWarnings;
import reach.ops.blueprint.RoleCounts;
import reach.ops.blueprint.SuggestedRoles;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.PodFolder;

/// `reach configure`.
@Command(
    name = "configure",
    description = {
      "Makes the configuration and certificates for a cluster of many machines.",
      "Each node gets a folder D/nodes/NAME to copy to its machine. To add nodes, add lines to the"
          + " list and run this again."
    })
public final class ConfigureCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      required = true,
      description =
          "One node a line: host[:port] [role,role... [failure domain]]. Roles that are left out, or given as auto, are chosen for you.")
  private Path hosts;

  @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's folder.")
  private Path dir;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of a node's three ports, where its line gives none.")
  private int port = UpCommand.DEFAULT_PORT;

  @Option(
      names = "--dense",
      description =
          "Choose roles for over 100M pairs a host: more shard nodes, which also hold the log, and"
              + " fewer gateways.")
  private boolean dense;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "How many gateways the list should have, where roles are chosen for you. Default: a"
              + " quarter of the hosts, from 2 to 24, and then an eighth, up to 64.")
  private @Nullable Integer gateways;

  @Option(
      names = "--plain-http",
      description = "Serve HTTP beyond loopback too, such as behind a proxy that ends TLS.")
  private boolean plainHttp;

  @Option(
      names = "--reissue-days",
      paramLabel = "DAYS",
      description =
          "Give every node a new certificate that lasts this long, as later ones then do.")
  private @Nullable Integer reissueDays;

  @Option(
      names = "--new-authority",
      description =
          "Replace the authority, the founding token and every node's key, after one has leaked."
              + " The whole cluster must then be restarted.")
  private boolean newAuthority;

  @Option(
      names = "--kubernetes",
      description =
          "The hosts are pods of StatefulSets. Also make D/pods, the Secret that they all read.")
  private boolean kubernetes;

  @Mixin private ClusterOptions options;

  @Override
  public Integer call() throws IOException {
    long maxDays = Authority.LIFETIME.toDays();
    require(
        reissueDays == null || (reissueDays >= 1 && reissueDays <= maxDays),
        "--reissue-days must be 1 to " + maxDays);
    List<Member> listed = HostList.read(hosts, port);
    require(
        gateways == null || (gateways >= RoleCounts.MIN_GATEWAYS && gateways <= listed.size()),
        "--gateways must be at least %d, and at most the list's %d hosts"
            .formatted(RoleCounts.MIN_GATEWAYS, listed.size()));
    var pods = new PodFolder(dir.resolve(PodFolder.NAME));
    kubernetes |= pods.exists();
    if (kubernetes) {
      PodFolder.check(listed);
    }
    ClusterFolder folder = ClusterFolder.at(dir);
    try (var _ = folder.lock()) {
      boolean https = !plainHttp && !listed.stream().allMatch(Blueprint::isLoopback);
      boolean existed = ClusterFolder.holdsCluster(dir);
      Blueprint blueprint =
          existed
              ? grown(folder, listed, https)
              : options.found(
                  SuggestedRoles.fill(listed, List.of(), dense, gateways),
                  /* local= */ false,
                  https);
      folder.build(blueprint);
      if (newAuthority) {
        folder.replaceAuthority(blueprint);
      }
      if (reissueDays != null) {
        folder.reissue(blueprint, Duration.ofDays(reissueDays));
      }
      folder.list(blueprint, Map.of());
      ListWarnings.of(folder.members(blueprint), listed)
          .forEach(warning -> spec.commandLine().getErr().println("warning: " + warning));
      report(blueprint);
      if (kubernetes) {
        pods.write(dir, blueprint, folder.certificateLifetime(blueprint));
        spec.commandLine()
            .getOut()
            .printf("Make the pods' Secret from %s, as docs/kubernetes.md shows.%n", pods.dir());
      } else {
        sayWhatToCopy(folder.dir().resolve("nodes"), existed);
      }
    }
    return 0;
  }

  /// Nodes that are no longer listed keep their folders: `drain` is what removes a node.
  private Blueprint grown(ClusterFolder folder, List<Member> lines, boolean https)
      throws IOException {
    Blueprint existing = folder.blueprint();
    require(!existing.local(), dir + " was made by `up`; add nodes with `up --nodes`");
    options.checkUnchanged(existing);
    require(
        existing.https() || !https,
        "this cluster serves plain HTTP; pass --plain-http to keep it so beyond loopback");
    require(
        !existing.https() || !plainHttp,
        "this cluster serves HTTPS, which cannot change; leave --plain-http out, or use a new --dir");
    requireVoters(folder.members(existing), lines);
    List<Member> listed = SuggestedRoles.fill(lines, existing.members(), dense, gateways);
    Map<String, Member> known =
        existing.members().stream().collect(Collectors.toMap(Member::name, member -> member));
    for (Member member : listed) {
      require(
          known.getOrDefault(member.name(), member).equals(member),
          "the roles, port and domain of %s cannot change; drain it and add a new node"
              .formatted(member.name()));
    }
    List<Member> added = listed.stream().filter(m -> !known.containsKey(m.name())).toList();
    added.stream()
        .filter(member -> member.has(Role.CATALOG))
        .forEach(
            member ->
                spec.commandLine()
                    .getOut()
                    .printf(
                        "%s gets a vote only from `reach voter replace` or `add`, once it runs.%n",
                        member.name()));
    return existing.with(added);
  }

  /// A line with another host or port is a new node, which does not get the old one's vote by
  /// itself.
  private static void requireVoters(List<Member> existing, List<Member> lines) {
    Set<String> listed = lines.stream().map(Member::name).collect(Collectors.toSet());
    for (Member member : existing) {
      require(
          !member.has(Role.CATALOG) || listed.contains(member.name()),
          "%s is a voter, so its line cannot be renamed or removed; put it back. To replace its machine, point %s at the new one and start its folder there with an empty data/. To move its vote, add a line for the new machine, and run `reach voter replace`, `drain` and `forget`. An added node that has never joined needs only `forget`"
              .formatted(member.name(), member.host()));
    }
  }

  private void report(Blueprint blueprint) {
    spec.commandLine()
        .getOut()
        .printf(
            "Configured %d nodes, with %d shards in %d groups.%n"
                + "Roles: %s. cluster.json gives each node's.%n",
            blueprint.members().size(),
            blueprint.sharding().shards(),
            blueprint.sharding().groups(),
            Arrays.stream(Role.values())
                .map(role -> Blueprint.count(blueprint.members(), role) + " " + role.label())
                .collect(Collectors.joining(", ")));
  }

  /// A running node's folder must not be copied again, since the one here has no data.
  private void sayWhatToCopy(Path nodes, boolean existed) {
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "Copy %s in %s to its machine, and run `reach node FOLDER` there.%n",
        existed ? "only each new node's folder" : "each folder", nodes);
    if (!existed) {
      out.printf("Then found the cluster, once: `reach init --dir %s`.%n", dir);
    } else if (newAuthority) {
      out.println(
          "Stop every other node, give each the new files of its secrets/, and start them. Users need the new ca.pem.");
      out.println(
          "Issued tokens whose secrets do not begin with reach_ then end. Revoke them, and issue new ones.");
    } else if (reissueDays != null) {
      out.println(
          "Give every other node just its new secrets/node.pem and node.key, and restart them one at a time.");
    }
  }
}
