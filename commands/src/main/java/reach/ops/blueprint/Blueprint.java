package reach.ops.blueprint;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.IPAddress;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.node.NodeFile;
import reach.node.SettingsFile;
import reach.sketch.Sharding;

/// `blueprint.json`: all that is needed to make the folder of any node, now or later.
///
/// @param local whether `up` runs the nodes on this machine
/// @param added the members that joined after the founders
/// @param javaOptions JVM options for every node, after those of its roles
public record Blueprint(
    int version,
    String clusterId,
    boolean local,
    Sharding sharding,
    boolean https,
    int pinSeconds,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pinSecondsChosen,
    int deadSeconds,
    List<String> javaOptions,
    List<Member> founders,
    List<Member> added) {
  public static final int VERSION = 1;

  public Blueprint {
    for (Role role : Role.values()) {
      require(count(founders, role) > 0, "no node has the role " + role.label());
    }
    long voters = count(founders, Role.CATALOG);
    require(
        voters % 2 == 1 && voters <= 5,
        "the catalog needs 1, 3 or 5 nodes (5 is best), got " + voters);

    require(pinSeconds >= 0, "--pin-seconds must not be negative, got " + pinSeconds);
    require(deadSeconds >= 1, "--dead-seconds must be at least 1, got " + deadSeconds);
  }

  public static Blueprint read(Path file) throws IOException {
    return SettingsFile.read(file, VERSION, Blueprint.class, NodeFile::addPinChoice);
  }

  public List<Member> members() {
    return Stream.concat(founders.stream(), added.stream()).toList();
  }

  public Blueprint with(List<Member> newcomers) {
    return new Blueprint(
        version,
        clusterId,
        local,
        sharding,
        https,
        pinSeconds,
        pinSecondsChosen,
        deadSeconds,
        javaOptions,
        founders,
        Stream.concat(added.stream(), newcomers.stream()).toList());
  }

  /// The addresses that serve the HTTP interface.
  public List<URI> urls() {
    return members().stream().filter(member -> member.has(Role.GATEWAY)).map(this::url).toList();
  }

  public URI url(Member member) {
    return URI.create((https ? "https://" : "http://") + member.http());
  }

  public static long count(List<Member> members, Role role) {
    return members.stream().filter(member -> member.has(role)).count();
  }

  /// Judged by the name alone, so that a thousand hosts need no look-ups.
  public static boolean isLoopback(Member member) {
    return isLoopback(member.host());
  }

  public static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (IPAddress.isValid(host) && InetAddress.ofLiteral(host).isLoopbackAddress());
  }
}
