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
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.manifest.Configs;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.SystemDisk;
import reach.runtime.SystemScheduler;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.file.Frames;

class SalvageTest {
  private final NodeConfig config = Configs.of(3, 1, 1);
  private final String identity = ReplicaFolders.identity(config.clusterId(), 0);
  private final LocalNetwork network = new LocalNetwork();
  private final DiskStores stores = new DiskStores();

  /// The shard nodes that may have a folder, beside the holders.
  private List<Member> others = List.of();

  @TempDir Path temp;

  @Test
  void pairsThatAreLostInBothOrdersComeFromAPeer() throws IOException {
    Member peer = config.founders().getLast();
    ReplicaFolders own = replicaIn("own");
    salvageOn(peer, replicaIn("peer")).serve(_ -> true);
    Path folder = own.current().get(0);
    for (Path run : filesIn(folder, ".pairs")) {
      Files.delete(run);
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
  void aFolderThatAMoveLeftBehindHelpsToMend() throws IOException {
    ReplicaFolders own = replicaIn("own", 0);
    salvageOn(config.founders().getLast(), replicaIn("left", 0)).serve(_ -> true);
    others = config.founders();
    Path folder = own.current().get(0);
    flipInLog(folder, 30);

    assertThat(salvageOn(config.self(), own).mend(0, folder, List.of())).isTrue();
  }

  @Test
  void lostDaysComeFromAPeer() throws IOException {
    Member peer = config.founders().getLast();
    ReplicaFolders own = replicaIn("own");
    ReplicaFolders theirs = replicaIn("peer");
    salvageOn(peer, theirs).serve(_ -> true);
    Path folder = own.current().get(0);
    var segment = RoaringBitmap.bitmapOf(3);
    for (Path each : List.of(folder, theirs.current().get(0))) {
      try (Store store = stores.open(each, identity)) {
        // A purge has the log trimmed, so the days are then only in a run.
        var erase = new Change.Erase(Households.of(List.of(Household.of("nobody"))));
        store.apply(List.of(SliceFormat.write(new Change.Redate(20_000, segment), erase)));
        do {
          store.flush();
        } while (store.compact(store.applied()));
      }
    }
    assertThat(filesIn(folder, ".changes")).isEmpty();
    for (Path run : filesIn(folder, ".pairs")) {
      Files.delete(run);
    }

    assertThat(salvageOn(config.self(), own).mend(0, folder, List.of(peer))).isTrue();

    try (Store store = stores.open(folder, identity)) {
      store.apply(List.of(SliceFormat.write(new Change.Expire(20_030, 30, segment))));
      try (SnapshotReader reader = store.read(store.applied())) {
        assertThat(reader.sizes(new int[] {2, 3})).containsExactly(10, 0);
      }
    }
  }

  @Test
  void aReplicaWhoseFaultHasPassedIsOpenedAgainButNotOverAndOver() throws IOException {
    ReplicaFolders own = replicaIn("own");
    Salvage salvage = salvageOn(config.self(), own);
    assertThat(salvage.mend(0, own.current().get(0), List.of())).isTrue();
    assertThat(salvage.mend(0, own.current().get(0), List.of())).isFalse();
  }

  @Test
  void aReplicaThatWasFoundSoundIsMendedAtOnceIfItIsDamagedThen() throws IOException {
    ReplicaFolders own = replicaIn("own");
    Path folder = own.current().get(0);
    Salvage salvage = salvageOn(config.self(), own);
    assertThat(salvage.mend(0, folder, List.of())).isTrue();
    Files.delete(filesIn(folder, ".pairs").getFirst());
    assertThat(salvage.mend(0, folder, List.of())).isTrue();
    DiskStores.verify(folder, identity);
  }

  @Test
  void aFrameComesFromAPeerThatIsDamagedInOtherBytesOfIt() throws IOException {
    Member peer = config.founders().getLast();
    ReplicaFolders own = replicaIn("own", 0);
    ReplicaFolders theirs = replicaIn("peer", 0);
    salvageOn(peer, theirs).serve(_ -> true);
    Path folder = own.current().get(0);
    flipInLog(folder, 30);
    flipInLog(theirs.current().get(0), 60);
    assertThat(salvageOn(config.self(), own).mend(0, folder, List.of(peer))).isTrue();
    DiskStores.verify(folder, identity);
  }

  @Test
  void partsAndDamagedOutlinesReachTheMender() throws IOException {
    Member peer = config.founders().getLast();
    ReplicaFolders theirs = replicaIn("peer", 0);
    salvageOn(peer, theirs).serve(_ -> true);
    ReplicaFolders own = replicaIn("own", 0);
    byte[] frame = Files.readAllBytes(filesIn(theirs.current().get(0), ".changes").getFirst());
    StoreOpener asking =
        new StoreOpener() {
          @Override
          public Store open(Path folder, String name) throws IOException {
            return stores.open(folder, name);
          }

          @Override
          public boolean mend(Path folder, String name, Donors donors) throws IOException {
            assertThat(donors.parts(new Donors.Stretch(0, 2, 10))).isEmpty();
            assertThat(donors.parts(new Donors.Stretch(0, 2, frame.length)).getFirst())
                .containsExactly(Frames.contentOf(frame));
            byte[] outline = donors.outlines(1, false).getFirst();
            flipInLog(theirs.current().get(0), frame.length - 1);
            assertThat(donors.outlines(1, false).getFirst()).isNotEqualTo(outline);
            assertThat(donors.outlines(1, true)).containsExactly(outline);
            return true;
          }
        };
    Salvage salvage = new Salvage(hostOn(config.self()), asking, own, List::of, String::valueOf);
    assertThat(salvage.mend(0, own.current().get(0), List.of(peer))).isTrue();
  }

  private static void flipInLog(Path folder, int at) throws IOException {
    Path log = filesIn(folder, ".changes").getFirst();
    byte[] bytes = Files.readAllBytes(log);
    bytes[at] ^= 1;
    Files.write(log, bytes);
  }

  private static List<Path> filesIn(Path folder, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private Salvage salvageOn(Member member, ReplicaFolders folders) {
    return new Salvage(hostOn(member), stores, folders, () -> others, String::valueOf);
  }

  private Host hostOn(Member member) {
    return new Host(
        config,
        network.join(member.rpc()),
        new SimpleMeterRegistry(),
        new SystemScheduler(),
        new SystemDisk());
  }

  /// Its changes have expired.
  private ReplicaFolders replicaIn(String data) throws IOException {
    return replicaIn(data, 1);
  }

  private ReplicaFolders replicaIn(String data, long horizon) throws IOException {
    var folders = new ReplicaFolders(new SystemDisk(), Files.createDirectory(temp.resolve(data)));
    var pairs = new PairBatch();
    IntStream.range(0, 100).forEach(i -> pairs.add(Household.of("h" + i / 2), i % 10));
    try (Store store = stores.open(folders.stage(), identity)) {
      store.apply(List.<byte[]>of(pairs.slices(config.sharding())[0]));
      store.flush();
      for (boolean busy = true; busy; ) {
        busy = store.compact(horizon);
      }
    }
    var _ = folders.install(0);
    return folders;
  }
}
