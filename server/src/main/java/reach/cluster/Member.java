package reach.cluster;

import java.util.List;
import java.util.stream.Stream;

/// One node as the others know it.
///
/// @param domain its failure domain, such as a rack; copies spread across domains
/// @param port the first of three consecutive ports: HTTP, node-to-node calls and Raft
public record Member(String name, List<Role> roles, String domain, String host, int port) {
  public static final int PORTS = 3;

  public Member {
    roles = roles.stream().distinct().sorted().toList();
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  public Member withRoles(List<Role> others) {
    return new Member(name, others, domain, host, port);
  }

  public Member withVote(boolean votes) {
    return withRoles(
        Stream.of(Role.values()).filter(role -> role == Role.CATALOG ? votes : has(role)).toList());
  }

  public Address http() {
    return new Address(host, port);
  }

  public Address rpc() {
    return new Address(host, port + 1, name);
  }

  public Address raft() {
    return new Address(host, port + 2);
  }
}
