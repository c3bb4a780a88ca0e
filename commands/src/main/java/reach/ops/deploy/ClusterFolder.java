package reach.ops.deploy;

import static reach.base.Checks.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import reach.cluster.Authority;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.io.OwnFiles;
import reach.node.FolderLock;
import reach.node.NodeFile;
import reach.node.SettingsFile;
import reach.ops.blueprint.Blueprint;
import tools.jackson.databind.node.ObjectNode;

/// The folder that describes a cluster.
///
///     blueprint.json    see [Blueprint]
///     ca.key, ca.pem    the certificate authority
///     token             the first operator token
///     cluster.json      addresses and processes, for clients
///     forgotten/NAME    empty; the cluster has forgotten that node
///     nodes/NAME/       node.json, founders.json, jvm.options, secrets/, data/, members/, node.log
public final class ClusterFolder {
  private static final String BLUEPRINT = "blueprint.json";
  private static final String LISTING = "cluster.json";
  private static final String FORGOTTEN = "forgotten";
  static final String DATA = "data";

  /// The mode bit of a folder such as `/tmp`.
  private static final int STICKY = 01000;

  private static final String SECRETS = "secrets";
  private static final String MEMBERS = "members";

  /// @param stopped whether `down` has ended the processes; their pids stay, as numbers
  private record Listing(List<URI> urls, List<Entry> nodes, boolean stopped) {}

  /// @param pid of the process that `up` last saw or started; null on other machines
  private record Entry(
      String name, List<String> roles, @Nullable Long pid, String data, URI url, String folder) {}

  private final Path dir;

  private ClusterFolder(Path dir) throws IOException {
    this.dir = dir.toRealPath();
  }

  /// A folder that may or may not hold a cluster yet.
  public static ClusterFolder at(Path dir) throws IOException {
    require(!Files.isRegularFile(dir), dir + " is a file, not a folder");
    return new ClusterFolder(OwnFiles.createFolder(dir));
  }

  public static ClusterFolder existing(Path dir) throws IOException {
    require(holdsCluster(dir), dir + " holds no cluster");
    return new ClusterFolder(dir);
  }

  public static boolean holdsCluster(Path dir) {
    return Files.exists(dir.resolve(BLUEPRINT));
  }

  public Path dir() {
    return dir;
  }

  public Path node(Member member) {
    return dir.resolve("nodes").resolve(member.name());
  }

  public String token() throws IOException {
    return Files.readString(dir.resolve("token")).strip();
  }

  /// Keeps two commands from changing the cluster at once.
  public FolderLock lock() throws IOException {
    return FolderLock.take(dir, Duration.ofMinutes(2));
  }

  public Blueprint blueprint() throws IOException {
    return Blueprint.read(dir.resolve(BLUEPRINT));
  }

  /// Saves the blueprint, and makes the folder of every node that has none. Existing ones are left
  /// as they are, since the operator may have edited them. Safe to repeat after an interruption.
  public void build(Blueprint blueprint) throws IOException {
    if (!holdsCluster(dir)) {
      claim();
      Authority.create(blueprint.clusterId()).save(dir);
    }
    OwnFiles.write(dir.resolve(BLUEPRINT), SettingsFile.format(blueprint));
    List<Member> missing =
        blueprint.members().stream()
            .filter(member -> !Files.exists(node(member).resolve(NodeFile.NAME)))
            .toList();
    if (missing.isEmpty()) {
      return;
    }
    Authority authority = Authority.load(dir);
    String founders =
        Json.MAPPER.writeValueAsString(
            new NodeFile.Founders(NodeFile.VERSION, blueprint.founders(), blueprint.added()));
    Duration lifetime = certificateLifetime(blueprint);
    missing.parallelStream()
        .forEach(member -> buildNode(member, blueprint, authority, lifetime, founders));
  }

  /// How long new certificates last: as long as those of the last [#reissue]. The oldest node's
  /// shows that, also in a folder that an earlier release made.
  public Duration certificateLifetime(Blueprint blueprint) throws IOException {
    for (Member member : blueprint.members()) {
      try {
        return Authority.lifetimeIn(node(member).resolve(SECRETS));
      } catch (IOException _) {
        // A missing or damaged certificate must not bar its own replacement.
      }
    }
    return Authority.LIFETIME;
  }

  /// Gives every node a new key and certificate, from the same authority.
  public void reissue(Blueprint blueprint, Duration lifetime) throws IOException {
    Authority authority = Authority.load(dir);
    for (Member member : blueprint.members()) {
      authority.certify(member.name(), member.host(), node(member).resolve(SECRETS), lifetime);
    }
  }

  /// Replaces every secret, so that none of the earlier ones is accepted. Safe to repeat.
  public void replaceAuthority(Blueprint blueprint) throws IOException {
    Authority authority = Authority.replacement(blueprint.clusterId());
    Duration lifetime = certificateLifetime(blueprint);
    authority.save(dir);
    for (Member member : blueprint.members()) {
      authority.issue(
          member.name(), List.of(member.host()), node(member).resolve(SECRETS), lifetime);
    }
  }

  /// Writes `cluster.json`.
  public void list(Blueprint blueprint, Map<Member, Long> pids) throws IOException {
    List<Entry> entries = new ArrayList<>();
    List<URI> urls = new ArrayList<>();
    for (Member member : members(blueprint)) {
      List<String> roles = new ArrayList<>(member.roles().stream().map(Role::label).toList());
      if (member.has(Role.GATEWAY)) {
        roles.add("solver");
        urls.add(blueprint.url(member));
      }
      Path folder = node(member);
      entries.add(
          new Entry(
              member.name(),
              roles,
              pids.get(member),
              folder.resolve(DATA).toString(),
              blueprint.url(member),
              folder.toString()));
    }
    OwnFiles.write(dir.resolve(LISTING), SettingsFile.format(new Listing(urls, entries, false)));
  }

  /// The blueprint's members that are not forgotten.
  public List<Member> members(Blueprint blueprint) {
    return blueprint.members().stream()
        .filter(member -> !Files.exists(dir.resolve(FORGOTTEN).resolve(member.name())))
        .toList();
  }

  /// Takes a node off `cluster.json`, now and whenever that is written again.
  public void forget(Blueprint blueprint, Member member) throws IOException {
    OwnFiles.write(OwnFiles.createFolder(dir.resolve(FORGOTTEN)).resolve(member.name()), "");
    Path file = dir.resolve(LISTING);
    if (Files.exists(file) && Json.MAPPER.readTree(file) instanceof ObjectNode listing) {
      listing
          .withArrayProperty("nodes")
          .removeIf(node -> node.path("name").asString().equals(member.name()));
      listing
          .withArrayProperty("urls")
          .removeIf(url -> url.asString().equals(blueprint.url(member).toString()));
      OwnFiles.write(file, SettingsFile.format(listing));
    }
  }

  void listAsStopped() throws IOException {
    Path file = dir.resolve(LISTING);
    if (Files.exists(file) && Json.MAPPER.readTree(file) instanceof ObjectNode listing) {
      OwnFiles.write(file, SettingsFile.format(listing.put("stopped", true)));
    }
  }

  /// Refuses to overwrite files that are not ours, and makes the folder private.
  private void claim() throws IOException {
    for (String name : List.of("nodes", LISTING, "token", "ca.key", "ca.pem")) {
      require(
          !Files.exists(dir.resolve(name)),
          "%s holds no cluster, but has a '%s' that a new one would replace".formatted(dir, name));
    }
    require(
        ((int) Files.getAttribute(dir, "unix:mode") & STICKY) == 0,
        dir + " is shared among users, and cannot hold a cluster's secrets; name a folder in it");
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx------"));
  }

  private void buildNode(
      Member member, Blueprint blueprint, Authority authority, Duration lifetime, String founders) {
    NodeFile settings =
        new NodeFile(
            NodeFile.VERSION,
            blueprint.clusterId(),
            member,
            blueprint.sharding(),
            Blueprint.isLoopback(member) ? member.host() : "0.0.0.0",
            blueprint.https(),
            DATA,
            SECRETS,
            MEMBERS,
            blueprint.pinSeconds(),
            blueprint.pinSecondsChosen(),
            blueprint.deadSeconds());
    try {
      Path folder = OwnFiles.createFolder(node(member));
      OwnFiles.createFolder(folder.resolve(DATA));
      authority.issue(member.name(), List.of(member.host()), folder.resolve(SECRETS), lifetime);
      OwnFiles.write(folder.resolve(JvmOptions.NAME), JvmOptions.of(member, blueprint));
      OwnFiles.write(folder.resolve(NodeFile.FOUNDERS_NAME), founders + "\n");
      // Last, because it marks the folder as complete.
      OwnFiles.write(folder.resolve(NodeFile.NAME), SettingsFile.format(settings));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
