package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.PairBatch;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.manifest.Configs;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.Versioned;
import reach.shard.ReplicaCopier.Result;
import reach.sketch.Household;
import reach.store.Store;

/// Copies of a real store, from a source that counts what it sends and can fail.
class ReplicaCopierTest {
  private final NodeConfig config = Configs.of(3, 1, 1);
  private final String identity = ReplicaFolders.identity(config.clusterId(), 0);
  private final LocalNetwork network = new LocalNetwork();
  private final DiskStores stores = new DiskStores();
  private final ReplicaCopier.Copy copy = new ReplicaCopier.Copy(0, config.founders().getLast());
  private final List<Lease> leases = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> suspected = new CompletableFuture<>();
  private volatile long failsAt = Long.MAX_VALUE;
  private Store original;
  private List<Path> files;
  private long runBytes;
  private ReplicaFolders folders;

  /// One attempt. Its reads arrive in any order, and some after it has ended.
  private record Lease(long failsAt, AtomicLong sentOfRuns) {}

  @TempDir Path temp;

  @BeforeEach
  void serveAStore() throws IOException {
    original = stores.open(temp.resolve("original"), identity);
    var pairs = new PairBatch();
    for (int i = 0; i < 200_000; i++) {
      pairs.add(Household.of("h" + i / 4), i * 31 % 5_000);
    }
    original.apply(List.<byte[]>of(pairs.slices(config.sharding())[0]));
    do {
      original.flush();
    } while (original.compact(1));
    files = original.checkpoint().files();
    runBytes = files.stream().filter(stores::neverChanges).mapToLong(ReplicaCopierTest::size).sum();
    assertThat(runBytes).isGreaterThan(200_000);

    Host source = hostOn(copy.source());
    List<ReplicaSource.File> offered =
        files.stream()
            .map(file -> new ReplicaSource.File(file.getFileName().toString(), size(file)))
            .toList();
    source.serve(
        ReplicaSource.ACQUIRE,
        ReplicaSource.Acquire.class,
        _ -> {
          leases.add(new Lease(failsAt, new AtomicLong()));
          return new ReplicaSource.Offer(leases.size(), offered);
        });
    source.serve(
        ReplicaSource.RELEASE,
        ReplicaSource.Release.class,
        release -> release.damaged() && suspected.complete(null));
    source
        .transport()
        .serve(
            ReplicaSource.READ,
            (request, _) -> {
              var read = Versioned.read(request, ReplicaSource.Read.class);
              Path file = files.get(read.file());
              Lease lease = leases.get((int) read.lease() - 1);
              if (stores.neverChanges(file)) {
                if (bytesOfRunsBefore(file) + read.offset() >= lease.failsAt) {
                  throw new Refusal(Reason.UNAVAILABLE, "the link is down");
                }
                lease.sentOfRuns.addAndGet(read.length());
              }
              return source.disk().read(file, read.offset(), read.length());
            });
    folders = new ReplicaFolders(source.disk(), Files.createDirectory(temp.resolve("data")));
  }

  @AfterEach
  void close() {
    original.close();
  }

  @Test
  void aCopyOpensAsTheOriginal() throws IOException {
    assertThat(newProcess().copy(copy, 1, () -> {})).isEqualTo(Result.STAGED);

    assertThat(leases.getLast().sentOfRuns).hasValue(runBytes);
    assertIsWhole();
  }

  @Test
  void anInterruptedCopyGoesOnAfterARestart() throws IOException {
    interruptHalfway();
    long kept = stagedRuns().stream().mapToLong(ReplicaCopierTest::size).sum();

    assertThat(newProcess().copy(copy, 1, () -> {})).isEqualTo(Result.STAGED);
    assertThat(kept).isBetween(runBytes / 2, runBytes - 1);
    assertThat(leases.getLast().sentOfRuns).hasValue(runBytes - kept);
    assertIsWhole();
  }

  @Test
  void aFileThatWasTornMeanwhileIsFetchedAgain() throws IOException {
    interruptHalfway();
    flipABit(
        stagedRuns().stream().max(Comparator.comparingLong(ReplicaCopierTest::size)).orElseThrow());

    assertThat(newProcess().copy(copy, 1, () -> {})).isEqualTo(Result.STAGED);
    assertIsWhole();
  }

  @Test
  void anAttemptThatGetsNoFurtherIsNotWorthResuming() throws IOException {
    ReplicaCopier copier = newProcess();
    failsAt = runBytes / 2;
    assertThat(copier.copy(copy, 1, () -> {})).isEqualTo(Result.INTERRUPTED);
    assertThat(copier.interrupted()).contains(copy);

    assertThatThrownBy(() -> copier.copy(copy, 1, () -> {})).isInstanceOf(Refusal.class);
    assertThat(copier.interrupted()).isEmpty();
  }

  @Test
  void damageInAnyFileOfTheSourceFailsTheCopyAndIsReported() throws IOException {
    for (Path file : files) {
      flipABit(file);
      ReplicaCopier copier = newProcess();
      copier.clear();
      assertThatThrownBy(() -> copier.copy(copy, 1, () -> {}))
          .as("%s", file)
          .isInstanceOfSatisfying(
              Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED));
      flipABit(file);
    }
    suspected.join();
  }

  private void interruptHalfway() throws IOException {
    failsAt = runBytes / 2;
    assertThat(newProcess().copy(copy, 1, () -> {})).isEqualTo(Result.INTERRUPTED);
    failsAt = Long.MAX_VALUE;
  }

  /// Runs are copied with the largest first.
  private long bytesOfRunsBefore(Path run) {
    return files.stream()
        .filter(stores::neverChanges)
        .sorted(Comparator.comparingLong(ReplicaCopierTest::size).reversed())
        .takeWhile(other -> !other.equals(run))
        .mapToLong(ReplicaCopierTest::size)
        .sum();
  }

  private List<Path> stagedRuns() throws IOException {
    try (Stream<Path> staged = Files.list(folders.resumeStage())) {
      return staged.filter(stores::neverChanges).toList();
    }
  }

  private void assertIsWhole() throws IOException {
    try (Store store = stores.open(folders.install(0), identity);
        var reader = store.read(1)) {
      store.verify();
      assertThat(reader.pairs()).isEqualTo(200_000);
    }
  }

  private ReplicaCopier newProcess() {
    Host host = hostOn(config.self());
    return new ReplicaCopier(host, stores, new QueryLoad(host.scheduler(), () -> false), folders);
  }

  private Host hostOn(Member member) {
    return Host.of(config, network.join(member.rpc()), new SimpleMeterRegistry());
  }

  private static long size(Path file) {
    return file.toFile().length();
  }

  private static void flipABit(Path file) throws IOException {
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(bytes.length() / 2);
      int old = bytes.read();
      bytes.seek(bytes.length() / 2);
      bytes.write(old ^ 1);
    }
  }
}
