package reach.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import reach.base.Deadline;
import reach.manifest.Block;
import reach.manifest.client.ManifestClient;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;

/// Reads blocks from the other log nodes that hold them.
record BlockFetcher(Host host, ManifestClient manifest) {

  /// @param read of blocks that all have the same holders
  List<BlockParts> read(SliceRead read, Deadline deadline) {
    var holders = new ArrayList<>(manifest.layout().named(read.blocks().getFirst().holders()));
    holders.remove(host.config().self());
    // Different readers favour different holders, but a block need not enter a domain twice.
    Collections.rotate(holders, host.name().hashCode() & 0xFFFF);
    String domain = host.config().self().domain();
    holders.sort(Comparator.comparing(holder -> !holder.domain().equals(domain)));
    long bytes = read.blocks().stream().mapToLong(Block::bytes).sum();

    var hedgeDelay = LogNode.hedgeDelay(bytes * (read.end() - read.first()) / read.groups());
    byte[] request = read.toBytes(host.config().sharding());
    return read.parse(
        host.hedger()
            .callOne(
                manifest.silentLast(holders),
                new Hedger.Call(
                    SliceRead.METHOD, request, hedgeDelay, Timing.MAX_HEDGE_DELAY, deadline)));
  }
}
