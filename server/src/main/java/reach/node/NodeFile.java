package reach.node;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.sketch.Sharding;
import tools.jackson.databind.node.ObjectNode;

/// `node.json`: the settings in a node's folder. [NodeConfig] describes the fields. The founders
/// are beside it in `founders.json`, since there may be a thousand, and they never change.
///
/// @param data relative to the folder, unless absolute; so are `secrets` and `members`
public record NodeFile(
    int version,
    String clusterId,
    Member self,
    Sharding sharding,
    String bind,
    boolean https,
    String data,
    String secrets,
    String members,
    int pinSeconds,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pinSecondsChosen,
    int deadSeconds) {
  public static final int VERSION = 1;
  public static final String NAME = "node.json";
  public static final String FOUNDERS_NAME = "founders.json";

  /// The content of `founders.json`.
  public record Founders(int version, List<Member> founders, List<Member> added) {}

  public NodeFile {
    require(pinSeconds >= 0, "pin_seconds must not be negative, got " + pinSeconds);
    require(deadSeconds >= 1, "dead_seconds must be at least 1, got " + deadSeconds);
  }

  /// Reads the configuration in a node's folder.
  public static NodeConfig load(Path folder) throws IOException {
    require(
        Files.exists(folder.resolve(NAME)),
        "%s is not a node's folder: it has no %s".formatted(folder, NAME));
    Path home = folder.toRealPath();
    NodeFile file =
        SettingsFile.read(home.resolve(NAME), VERSION, NodeFile.class, NodeFile::complete);
    // Files from before 0.7.0 list no added nodes.
    Founders others =
        SettingsFile.read(
            home.resolve(FOUNDERS_NAME),
            VERSION,
            Founders.class,
            tree -> tree.withArrayProperty("added"));
    List<Member> founders = others.founders();
    for (Member founder : founders) {
      require(
          !founder.name().equals(file.self.name()) || founder.equals(file.self),
          "%s: the roles, domain, host and port of a node cannot change, and the others know this one as %s"
              .formatted(home.resolve(NAME), founder));
    }
    return new NodeConfig(
        file.clusterId,
        file.self,
        founders,
        others.added(),
        file.sharding,
        file.bind,
        file.https,
        home.resolve(file.data),
        home.resolve(file.secrets),
        home.resolve(file.members),
        file.pinSeconds,
        file.pinSecondsChosen,
        file.deadSeconds);
  }

  /// Files have this field only if it is true.
  public static void addPinChoice(ObjectNode file) {
    file.putIfAbsent("pin_seconds_chosen", file.booleanNode(false));
  }

  private static void complete(ObjectNode file) {
    addPinChoice(file);
    // Files from before 0.7.0 do not name the folder.
    if (!file.has("members")) {
      Path secrets = Path.of(file.path("secrets").asString(""));
      file.put("members", NodeConfig.membersBeside(secrets).toString());
    }
  }
}
