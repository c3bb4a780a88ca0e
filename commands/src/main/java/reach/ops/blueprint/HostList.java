package reach.ops.blueprint;

import static reach.base.Checks.require;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;

/// Reads the list of a cluster's machines, one node a line:
///
///     # host[:port]  roles          failure domain (default: the host)
///     10.0.1.5       catalog,log    rack-a
///     10.0.1.6       auto           rack-a
///     10.0.1.7
///
/// A node is named after its host, with `-PORT` added if the line gives a port. A line with `auto`, or
/// only a host, gives a member with no roles, for [SuggestedRoles] to fill.
public final class HostList {
  /// With a port, the longest host just fits the 255 bytes of a folder's name.
  private static final Pattern ADDRESS =
      Pattern.compile("([A-Za-z0-9](?:[A-Za-z0-9.-]{0,247}[A-Za-z0-9])?)(?::([0-9]{1,5}))?");

  private static final String AUTO = "auto";

  private HostList() {}

  public static List<Member> read(Path file, int defaultPort) throws IOException {
    List<String> lines = Files.readAllLines(file);
    List<Member> members = new ArrayList<>();
    Set<String> taken = new HashSet<>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").replaceFirst("#.*", "").strip();
      if (line.isEmpty()) {
        continue;
      }
      try {
        Member member = parse(line, defaultPort);
        for (int port = member.port(); port < member.port() + Member.PORTS; port++) {
          String address = member.host() + ":" + port;
          require(taken.add(address), address + " is taken by an earlier line; a node has 3 ports");
        }
        require(taken.add(member.name()), "an earlier line is also named " + member.name());
        members.add(member);
      } catch (Refusal e) {
        throw new Refusal(e.reason(), "%s line %d: %s".formatted(file, i + 1, e.detail()));
      }
    }
    return members;
  }

  private static Member parse(String line, int defaultPort) {
    String[] fields = line.split("\\s+", -1);
    require(
        fields.length == 1 || !fields[1].endsWith(","),
        "write the roles with no spaces, as in catalog,log");
    require(fields.length <= 3, "expected: host[:port] [roles [domain]]");
    Matcher address = ADDRESS.matcher(fields[0]);
    require(
        address.matches() && isHost(address.group(1)),
        fields[0] + " is not a host name or an IPv4 address");
    String host = address.group(1).toLowerCase(Locale.ROOT);
    String portText = address.group(2);
    int port = portText == null ? defaultPort : Integer.parseInt(portText);
    require(port >= 1 && port <= 65_536 - Member.PORTS, "a port must be 1 to 65533, got " + port);
    return new Member(
        portText == null ? host : host + "-" + port,
        roles(fields.length == 1 ? AUTO : fields[1]),
        fields.length == 3 ? fields[2] : host,
        host,
        port);
  }

  /// Clients reach a node through a URL, whose rules are the strictest.
  private static boolean isHost(String text) {
    return URI.create("//" + text).getHost() != null
        && Arrays.stream(text.split("\\.", -1)).allMatch(label -> label.length() <= 63);
  }

  private static List<Role> roles(String text) {
    return text.equalsIgnoreCase(AUTO)
        ? List.of()
        : Arrays.stream(text.split(",", -1)).map(HostList::role).toList();
  }

  private static Role role(String text) {
    return Arrays.stream(Role.values())
        .filter(role -> role.label().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.MALFORMED,
                    "'"
                        + text
                        + "' is not a role; the roles are catalog, log, shard and gateway, or auto alone"));
  }
}
