package reach.faults;

import java.io.IOException;
import java.net.NetworkInterface;
import java.util.List;
import java.util.stream.Collectors;

/// Drops packets in the kernel, so that TCP backs off as it does on a real network. Needs root,
/// `nft`, and the network namespace that `scripts/faults` makes for it.
final class PacketFilter implements AutoCloseable {
  private static final String TABLE = "ip reach_faults";

  /// Drops this share of the packets to and from these ports, until it is closed.
  PacketFilter(List<Integer> ports, int percent) throws IOException, InterruptedException {
    if (!Boolean.getBoolean("reach.faults.namespace")
        || !NetworkInterface.networkInterfaces().allMatch(n -> n.getName().equals("lo"))) {
      throw new IOException("packets are dropped only in a network namespace of the run's own");
    }
    String set = ports.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    String drop = percent < 100 ? "numgen random mod 100 < %d drop".formatted(percent) : "drop";
    // On the way in, since a sender is told of what is dropped on the way out.
    Shell.run(
        "nft",
        "table %s { chain in { type filter hook input priority 0; tcp dport %s %s; tcp sport %s %s; }; }"
            .formatted(TABLE, set, drop, set, drop));
  }

  @Override
  public void close() throws IOException, InterruptedException {
    Shell.run("nft", "delete table " + TABLE);
  }
}
