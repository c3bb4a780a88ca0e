package reach.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.client.ManifestClient;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.sketch.Sharding;
import reach.store.OwnProcess;

class SliceServerTest {
  private static final int BLOCKS = 4;
  private static final int POLLS = 32;

  /// As when a node that was paused finds them all waiting. Small slices need only a short reply,
  /// and large ones need the replies to take turns.
  @ParameterizedTest
  @ValueSource(strings = {"2500000", "7000000"})
  void manyPollsOfReplicasThatAreBehindFitASmallHeap(String sliceBytes, @TempDir Path dir)
      throws Exception {
    OwnProcess.run("-Xmx128m", SliceServerTest.class, dir.toString(), sliceBytes);
  }

  @Test
  void onePollBringsEachOfItsGroupsTheirOwnSlices(@TempDir Path dir) throws Exception {
    List<SliceReply> replies =
        poll(serverOf(dir, BlockParts.of(new byte[][] {{0}, {1}, {2}})), 2, 0);

    assertThat(replies).hasSize(2);
    assertThat(replies.getFirst().slices()).hasSize(BLOCKS).containsOnly(new byte[] {2});
    assertThat(replies.getLast().slices()).hasSize(BLOCKS).containsOnly(new byte[] {0});
  }

  @Test
  void aReplyDoesNotRepeatALargeSharedPart(@TempDir Path dir) throws Exception {
    var parts = new BlockParts(new byte[1 << 20], new byte[3][0]);

    assertThat(poll(serverOf(dir, parts), 0, 1, 2)).hasSize(1);
  }

  private static List<SliceReply> poll(SliceServer server, Integer... groups) {
    var request = new LogReader.Request(List.of(groups), 0, BLOCKS, 0, Integer.MAX_VALUE);
    return SliceReply.fromBytes(server.follow(request, Deadline.after(Duration.ofMinutes(5))));
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          System.err.println(failure);
          Runtime.getRuntime().halt(1);
        });
    int sliceBytes = Integer.parseInt(arguments[1]);
    SliceServer server =
        serverOf(Path.of(arguments[0]), BlockParts.of(new byte[][] {new byte[sliceBytes]}));
    var request = new LogReader.Request(List.of(0), 0, BLOCKS, 0, Integer.MAX_VALUE);
    Callable<Integer> poll =
        () -> server.follow(request, Deadline.after(Duration.ofMinutes(5))).length;
    try (var replicas = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var bytes : replicas.invokeAll(Collections.nCopies(POLLS, poll))) {
        assertThat(bytes.get()).isStrictlyBetween(sliceBytes, 2 * sliceBytes);
      }
    }
  }

  private static SliceServer serverOf(Path data, BlockParts parts) throws Exception {
    int groups = parts.slices().length;
    var self = new Member("n0", List.of(Role.values()), "rack", "localhost", 0);
    var config =
        new NodeConfig(
            "test",
            self,
            List.of(self),
            new Sharding(groups, groups),
            "",
            false,
            data,
            data,
            3_600,
            60);
    var host = Host.of(config, new LocalNetwork().join(self.rpc()), new CompositeMeterRegistry());
    var manifest =
        new ManifestClient(
            config, new MemoryCatalog(command -> command), host.hedger(), (_, _, _) -> {});
    var files = new BlockFiles(host.disk(), data, groups);
    var blocks = new ArrayList<Block>();
    for (int number = 1; number <= BLOCKS; number++) {
      var id = new BlockId(1_000, number);
      byte[] bytes = BlockFormat.encode(id, parts);
      files.put(bytes);
      blocks.add(
          new Block(id, BlockFormat.header(bytes, groups).checksum(), bytes.length, List.of("n0")));
    }
    var tail = new TailCache(host.scheduler(), manifest);
    tail.extend(new BlockPage(0, BLOCKS, blocks));
    return new SliceServer(
        host,
        manifest,
        tail,
        new BandReader(
            host,
            new BlockCutter(files, host.config().sharding()),
            new BlockFetcher(host, manifest)));
  }
}
