package reach.faults;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/// Finds which node opened a loopback connection, from Linux's `/proc`. Thread-safe.
///
/// One reading serves all the connections that were open by then, since 48 nodes have thousands.
final class SocketOwners {
  static final String NOBODY = "";

  private record Ports(int from, int to) {}

  private final Supplier<Map<String, Long>> pids;
  private Map<Ports, String> owners = Map.of();
  private long readAtNanos = System.nanoTime();

  /// @param pids each node's current process
  SocketOwners(Supplier<Map<String, Long>> pids) {
    this.pids = pids;
  }

  /// @param openAtNanos a time at which the connection was open
  synchronized String find(int fromPort, int toPort, long openAtNanos) throws IOException {
    if (readAtNanos - openAtNanos <= 0) {
      readAtNanos = System.nanoTime();
      owners = read();
    }
    return owners.getOrDefault(new Ports(fromPort, toPort), NOBODY);
  }

  private Map<Ports, String> read() throws IOException {
    Map<String, String> holders = new HashMap<>();
    pids.get().forEach((node, pid) -> addFiles(node, pid, holders));
    Map<Ports, String> found = new HashMap<>();
    // Twice, since a table that changes while it is read can skip a row.
    for (String table :
        List.of("/proc/net/tcp6", "/proc/net/tcp", "/proc/net/tcp6", "/proc/net/tcp")) {
      if (!Files.exists(Path.of(table))) {
        continue;
      }
      for (String line : Files.readAllLines(Path.of(table))) {
        String[] fields = line.strip().split(" +", -1);
        String holder = holders.get("socket:[" + fields[9] + "]");
        if (holder != null) {
          found.put(new Ports(port(fields[1]), port(fields[2])), holder);
        }
      }
    }
    return found;
  }

  private static int port(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }

  private static void addFiles(String node, long pid, Map<String, String> holders) {
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
      descriptors.forEach(descriptor -> holders.put(target(descriptor), node));
    } catch (IOException | DirectoryIteratorException _) {
      // The process has ended.
    }
  }

  private static String target(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException closed) {
      return "";
    }
  }
}
