package reach.cluster;

import java.nio.file.Path;
import java.util.List;
import reach.sketch.Sharding;

/// Everything one node needs to start. None of it lives in the node's data folder.
///
/// @param clusterId tells this cluster's files from another's
/// @param founders the members that the cluster was made with; the first placement comes from them,
///   and the catalog's first voters are among them. A node added later is not listed.
/// @param added those that had been added when the node's folder was made. It can ask them for the
///   voters when no founder is left.
/// @param bind the interface to listen on
/// @param https whether gateways serve HTTPS rather than HTTP
/// @param data the folder that holds all that the node stores
/// @param secrets the folder with `ca.pem`, `node.pem`, `node.key` (PKCS #8) and `token`
/// @param members the folder in which a voter keeps what must outlast `data`
/// @param pinSeconds how long a snapshot can be pinned after the next one was made
/// @param pinSecondsChosen whether an operator gave that period, although it is the default
/// @param deadSeconds how long a node may be silent before its data is copied elsewhere
public record NodeConfig(
    String clusterId,
    Member self,
    List<Member> founders,
    List<Member> added,
    Sharding sharding,
    String bind,
    boolean https,
    Path data,
    Path secrets,
    Path members,
    int pinSeconds,
    boolean pinSecondsChosen,
    int deadSeconds) {

  public NodeConfig {
    founders = List.copyOf(founders);
    added = List.copyOf(added);
  }

  /// With no nodes added, and `members` beside `secrets`.
  public NodeConfig(
      String clusterId,
      Member self,
      List<Member> founders,
      Sharding sharding,
      String bind,
      boolean https,
      Path data,
      Path secrets,
      int pinSeconds,
      int deadSeconds) {
    this(
        clusterId,
        self,
        founders,
        List.of(),
        sharding,
        bind,
        https,
        data,
        secrets,
        membersBeside(secrets),
        pinSeconds,
        false,
        deadSeconds);
  }

  public static Path membersBeside(Path secrets) {
    return secrets.resolveSibling("members");
  }

  /// Where a gateway keeps names and past sizes while it runs.
  public Path scratch() {
    return data.resolve("names");
  }

  public List<Member> firstVoters() {
    return VoterSet.of(founders).seated();
  }
}
