package reach.log;

import java.time.Duration;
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
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// Reads blocks from the other log nodes that hold them.
record BlockFetcher(Host host, ManifestClient manifest) {

  /// Asks for the bytes of a block's file. From format level 10 on.
  static final String COPY = "log.copy";

  /// @param read of blocks that all have the same holders
  List<BlockParts> read(SliceRead read, Deadline deadline) {
    long bytes = read.blocks().stream().mapToLong(Block::bytes).sum();
    return read.parse(
        ask(
            read.blocks().getFirst(),
            SliceRead.METHOD,
            read.toBytes(host.config().sharding()),
            bytes * (read.end() - read.first()) / read.groups(),
            deadline));
  }

  /// The file that the manifest names, which its receiver must check.
  byte[] copy(Block block, Deadline deadline) {
    if (FormatLevel.current() >= FormatLevel.FOURTH) {
      return ask(block, COPY, Versioned.write(block.id()), block.bytes(), deadline);
    }
    int groups = host.config().sharding().groups();
    var all = new SliceRead(List.of(block), groups, 0, groups);
    return BlockFormat.encode(block.id(), read(all, deadline).getFirst());
  }

  private byte[] ask(
      Block block, String method, byte[] request, long replyBytes, Deadline deadline) {
    var holders = new ArrayList<>(manifest.layout().named(block.holders()));
    holders.remove(host.config().self());
    // Different readers favour different holders, but a block need not enter a domain twice.
    Collections.rotate(holders, host.name().hashCode() & 0xFFFF);
    String domain = host.config().self().domain();
    holders.sort(Comparator.comparing(holder -> !holder.domain().equals(domain)));
    Duration hedgeDelay = LogNode.hedgeDelay(replyBytes);
    return host.hedger()
        .callOne(
            manifest.silentLast(holders),
            new Hedger.Call(method, request, hedgeDelay, Timing.MAX_HEDGE_DELAY, deadline));
  }
}
