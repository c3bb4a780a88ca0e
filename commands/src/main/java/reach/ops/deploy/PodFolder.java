package reach.ops.deploy;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.base.Json;
import reach.cluster.Authority;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.io.OwnFiles;
import reach.ops.blueprint.Blueprint;

/// The one folder that all the pods of a cluster in Kubernetes read. It has no folders inside, so
/// that it can be a Secret.
///
///     blueprint.json, cluster.json       as in a [ClusterFolder]
///     ca.pem, node.pem, node.key, token  the secrets of every node
///     SET.options                        the JVM's options for the pods of one StatefulSet
public record PodFolder(Path dir) {
  /// Its name in a cluster's folder.
  public static final String NAME = "pods";

  private static final String BLUEPRINT = "blueprint.json";
  private static final String LISTING = "cluster.json";

  /// The parts of a pod's lasting host name.
  ///
  /// @param namespace with all that follows it
  private record Pod(String name, String set, String service, String namespace) {
    private static final Pattern HOST =
        Pattern.compile("(([^.]+)-\\d+)\\.([^.]+)\\.([^.]+\\.svc(?:\\..+)?)");

    static Pod of(Member member) {
      Matcher host = HOST.matcher(member.host());
      require(
          host.matches(),
          "a pod's host is POD.SERVICE.NAMESPACE.svc, such as store-0.nodes.reach.svc, not "
              + member.host());
      return new Pod(host.group(1), host.group(2), host.group(3), host.group(4));
    }

    /// Its own and its fellows', and those of the Services through which clients may come.
    Stream<String> certifiedHosts() {
      return Stream.of("*." + service + "." + namespace, "*." + namespace)
          .flatMap(
              host ->
                  host.endsWith(".svc")
                      ? Stream.of(host, host + ".cluster.local")
                      : Stream.of(host));
    }
  }

  /// Refuses members that cannot be the pods of StatefulSets.
  public static void check(List<Member> members) {
    Set<String> names = new HashSet<>();
    Map<String, List<Role>> roles = new HashMap<>();
    for (Member member : members) {
      Pod pod = Pod.of(member);
      require(names.add(pod.name), "two lines name the pod " + pod.name);
      require(
          !member.roles().isEmpty()
              && roles.computeIfAbsent(pod.set, _ -> member.roles()).equals(member.roles()),
          "give every pod of the StatefulSet " + pod.set + " the same roles");
    }
  }

  /// Whether the folder is one of these. A cluster's own has no node's certificate.
  public boolean exists() {
    return Files.exists(dir.resolve(BLUEPRINT)) && Files.exists(dir.resolve("node.pem"));
  }

  /// Writes it anew from the folder of its cluster, but for options that are there already, since
  /// the operator may have edited them.
  public void write(Path cluster, Blueprint blueprint, Duration certificateLifetime)
      throws IOException {
    List<String> hosts =
        blueprint.members().stream().map(Pod::of).flatMap(Pod::certifiedHosts).toList();
    Authority.load(cluster).issue(NAME, hosts, dir, certificateLifetime);
    for (String name : List.of(BLUEPRINT, LISTING)) {
      OwnFiles.write(dir.resolve(name), Files.readString(cluster.resolve(name)));
    }
    Map<String, String> options = new TreeMap<>();
    blueprint
        .members()
        .forEach(member -> options.put(Pod.of(member).set, JvmOptions.ofPod(member, blueprint)));
    for (var set : options.entrySet()) {
      Path file = dir.resolve(set.getKey() + ".options");
      if (!Files.exists(file)) {
        OwnFiles.write(file, set.getValue());
      }
    }
  }

  /// The configuration of the node that runs in a pod.
  ///
  /// @param volumes where the pod's own `data` and `members` are mounted
  public NodeConfig configOf(String pod, Path volumes, String bind) throws IOException {
    Blueprint blueprint = Blueprint.read(dir.resolve(BLUEPRINT));
    List<Member> named =
        blueprint.members().stream().filter(member -> Pod.of(member).name.equals(pod)).toList();
    require(
        !named.isEmpty(),
        "the cluster has no pod %s; add its line to the list, run `configure` again, and update the Secret"
            .formatted(pod));
    Path data = volumes.toAbsolutePath().resolve(ClusterFolder.DATA);
    require(Files.isDirectory(data), "no volume is mounted at " + data);
    return new NodeConfig(
        blueprint.clusterId(),
        named.size() == 1 ? named.getFirst() : firstListed(named),
        blueprint.founders(),
        blueprint.added(),
        blueprint.sharding(),
        bind,
        blueprint.https(),
        data,
        dir.toAbsolutePath(),
        NodeConfig.membersBeside(data),
        blueprint.pinSeconds(),
        blueprint.pinSecondsChosen(),
        blueprint.deadSeconds());
  }

  /// A pod whose line has changed stays the old node until that is forgotten.
  private Member firstListed(List<Member> nodes) {
    List<String> listed = Json.MAPPER.readTree(dir.resolve(LISTING)).findValuesAsString("name");
    return nodes.stream()
        .filter(node -> listed.contains(node.name()))
        .findFirst()
        .orElse(nodes.getLast());
  }
}
