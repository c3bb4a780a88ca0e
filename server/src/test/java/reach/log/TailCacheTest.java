package reach.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.Slot;
import reach.manifest.client.ManifestClient;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.rpc.Transport;
import reach.runtime.Hedgers;
import reach.runtime.SystemScheduler;
import reach.runtime.Versioned;
import reach.sketch.Sharding;

class TailCacheTest {
  @Test
  void aRecheckFindsNewHoldersAndKeepsTheRestOfTheCache() {
    var log = new AtomicReference<>(heldBy("old"));
    ManifestClient manifest = reading(log);
    // A first call loads classes, which on a busy machine can outlast a recheck's timeout.
    assertThat(manifest.page(0, Deadline.after(Duration.ofMinutes(1)))).isEqualTo(heldBy("old"));
    var tail = new TailCache(new SystemScheduler(), manifest);
    tail.extend(heldBy("old"));
    assertThat(tail.after(0)).isEqualTo(heldBy("old"));

    log.set(heldBy("new"));
    tail.recheck(2);

    List<Block> blocks = tail.after(0).blocks();
    assertThat(blocks.subList(0, 2)).isEqualTo(heldBy("old").blocks().subList(0, 2));
    assertThat(blocks.subList(2, 4)).isEqualTo(heldBy("new").from(2).blocks());
  }

  @Test
  void blocksKeepTheirSlotsAcrossASkipAndAnEra() {
    long far = 1L << 40;
    var slots = List.of(new Slot(1, 7), new Slot(2, 9), new Slot(far, 9), new Slot(far + 1, 9));
    var whole = new BlockPage(0, far + 1, heldBy("old").blocks(), slots);
    var tail = new TailCache(new SystemScheduler(), reading(new AtomicReference<>(whole)));
    tail.extend(whole.from(0, 3));
    tail.extend(whole.from(far));

    assertThat(tail.end()).isEqualTo(far + 1);
    assertThat(tail.after(0)).isEqualTo(whole);
    assertThat(tail.after(2).slots()).isEqualTo(slots.subList(2, 4));
    assertThat(tail.from(far - 1_024).slots()).isEqualTo(slots.subList(2, 4));
  }

  private static ManifestClient reading(AtomicReference<BlockPage> log) {
    var self = new Member("n0", List.of(Role.values()), "rack", "localhost", 0);
    Path unused = Path.of("unused");
    var config =
        new NodeConfig(
            "test", self, List.of(self), new Sharding(1, 1), "", false, unused, unused, 3_600, 60);
    Transport transport = new LocalNetwork().join(self.rpc());
    transport.serve(
        BlockPage.METHOD,
        (request, _) ->
            log.get().from(Versioned.read(request, BlockPage.Request.class).after()).toBytes());
    return new ManifestClient(
        config, new MemoryCatalog(command -> command), Hedgers.over(transport), (_, _, _) -> {});
  }

  private static BlockPage heldBy(String node) {
    return new BlockPage(
        0,
        4,
        LongStream.rangeClosed(1, 4)
            .mapToObj(number -> new Block(new BlockId(1, number), 0, 100, List.of(node)))
            .toList());
  }
}
