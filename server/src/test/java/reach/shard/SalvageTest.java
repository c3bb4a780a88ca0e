package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.PairBatch;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.manifest.Configs;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.SystemDisk;
import reach.runtime.SystemScheduler;
import reach.sketch.Household;
import reach.store.SnapshotReader;
import reach.store.Store;

class SalvageTest {
  private final NodeConfig config = Configs.of(3, 1, 1);
  private final String identity = ReplicaFolders.identity(config.clusterId(), 0);
  private final LocalNetwork network = new LocalNetwork();
  private final DiskStores stores = new DiskStores();

  @TempDir Path temp;

  @Test
  void pairsThatAreLostInBothOrdersComeFromAPeer() throws IOException {
    Member peer = config.founders().getLast();
    ReplicaFolders own = replicaIn("own");
    salvageOn(peer, replicaIn("peer")).serve(_ -> true);
    Path folder = own.current().get(0);
    try (Stream<Path> files = Files.list(folder)) {
      for (Path run : files.filter(file -> file.toString().endsWith(".pairs")).toList()) {
        Files.delete(run);
      }
    }

    Salvage salvage = salvageOn(config.self(), own);
    assertThat(salvage.mend(0, folder, List.of())).isFalse();
    assertThat(salvage.mend(0, folder, List.of(peer))).isTrue();
    try (Store store = stores.open(folder, identity);
        SnapshotReader reader = store.read(1)) {
      store.verify();
      assertThat(IntStream.range(0, 10).map(reader::size)).containsOnly(10);
    }
  }

  @Test
  void aReplicaWhoseFaultHasPassedIsOpenedAgainButNotOverAndOver() throws IOException {
    ReplicaFolders own = replicaIn("own");
    Salvage salvage = salvageOn(config.self(), own);
    assertThat(salvage.mend(0, own.current().get(0), List.of())).isTrue();
    assertThat(salvage.mend(0, own.current().get(0), List.of())).isFalse();
  }

  private Salvage salvageOn(Member member, ReplicaFolders folders) {
    var host =
        new Host(
            config,
            network.join(member.rpc()),
            new SimpleMeterRegistry(),
            new SystemScheduler(),
            new SystemDisk());
    return new Salvage(host, stores, folders);
  }

  /// Its changes have expired.
  private ReplicaFolders replicaIn(String data) throws IOException {
    var folders = new ReplicaFolders(new SystemDisk(), Files.createDirectory(temp.resolve(data)));
    var pairs = new PairBatch();
    IntStream.range(0, 100).forEach(i -> pairs.add(Household.of("h" + i / 2), i % 10));
    try (Store store = stores.open(folders.stage(), identity)) {
      store.apply(List.<byte[]>of(pairs.slices(config.sharding())[0]));
      store.flush();
      for (boolean busy = true; busy; ) {
        busy = store.compact(1);
      }
    }
    var _ = folders.install(0);
    return folders;
  }
}
