package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.Fence;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.log.BlockParts;
import reach.log.BlockWriter;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.Command;
import reach.manifest.IdempotencyKey;
import reach.manifest.ManifestReader;
import reach.manifest.Token;
import reach.manifest.client.Administration;
import reach.manifest.client.Authenticator;
import reach.sketch.SketchSpec;

/// The block writer and the manifest's client, as a gateway uses them.
class GatewayViewTest {
  private static void play(Consumer<Cluster> script) {
    Cluster.simulate(
        1,
        new Cluster.Shape(4, 3, 4, 3, 2, 1, 4),
        PlantedBug.NONE,
        cluster -> {
          cluster.clients.busy = false;
          cluster.awaitHealthy();
          script.accept(cluster);
        });
  }

  private static Deadline soon(SimNode node) {
    return node.process.after(Duration.ofSeconds(2));
  }

  /// Sends batches at once, and collects for each its snapshot or the reason for its refusal.
  private static List<Object> flood(Cluster cluster, int batches, byte[] slice) {
    return flood(cluster, Collections.nCopies(batches, ChangeRequest.PLAIN), slice);
  }

  private static List<Object> flood(Cluster cluster, List<ChangeRequest> requests, byte[] slice) {
    SimNode gateway = cluster.nodes.getFirst();
    var outcomes = new ArrayList<>();
    for (ChangeRequest request : requests) {
      gateway.process.spawn(
          () -> {
            try {
              var parts = BlockParts.of(new byte[][] {slice});
              outcomes.add(gateway.writer.append(parts, request, soon(gateway)).snapshot());
            } catch (Refusal refusal) {
              outcomes.add(refusal.reason());
            }
          });
    }
    cluster.await("every outcome", () -> outcomes.size() == requests.size());
    return outcomes;
  }

  @Test
  void concurrentBatchesShareABlock() {
    play(cluster -> assertThat(flood(cluster, 200, FakeStore.slice(1))).containsOnly(1L, 2L));
  }

  /// The log nodes audit their blocks many times in 20 s, and after 90 s they have deleted this
  /// one.
  @ParameterizedTest
  @CsvSource({"9, 0, 1", "9, 20, 1", "9, 90, 2", "10, 0, 1"})
  void anOvertakenBatchIsWrittenAgainOnlyIfItsRepeatIsLate(int level, int seconds, long writes) {
    play(
        cluster -> {
          cluster.raft.commit(new Command.Found("first", SketchSpec.DEFAULT, level));
          cluster.passSeconds(5);
          SimNode gateway = cluster.nodes.getFirst();
          var meters = new SimpleMeterRegistry();
          ((CompositeMeterRegistry) gateway.host.meters()).add(meters);
          var outcomes = new ArrayList<>();
          gateway.process.spawn(
              () -> {
                var adding = new ChangeRequest(null, null, List.of(Kind.ADDS), null, null);
                var removing =
                    new ChangeRequest(
                        new IdempotencyKey(1, 2, 3),
                        null,
                        List.of(Kind.REMOVES),
                        new Fence(0, 0, 0),
                        null);
                var parts = BlockParts.of(new byte[][] {FakeStore.slice(2)});
                long first =
                    gateway
                        .writer
                        .append(
                            BlockParts.of(new byte[][] {FakeStore.slice(1)}), adding, soon(gateway))
                        .snapshot();
                try {
                  gateway.writer.append(parts, removing, soon(gateway));
                } catch (Refusal refusal) {
                  outcomes.add(refusal.reason());
                }
                gateway.process.await(new CompletableFuture<>(), Duration.ofSeconds(seconds));
                long mark = gateway.manifest.submit(new Command.Read(), soon(gateway)).number();
                var repeat = removing.behind(new Fence(mark, 0, 1));
                outcomes.add(
                    gateway.writer.append(parts, repeat, soon(gateway)).snapshot() - first);
              });
          cluster.await("the repeat", () -> outcomes.size() == 2);
          assertThat(outcomes).containsExactly(Reason.OVERTAKEN, 1L);
          assertThat(meters.timer("reach.ingest.sync").count()).isEqualTo(1 + writes);
          cluster.awaitHealthy();
        });
  }

  @Test
  void aBatchWhoseSenderGoesWhileItsBlockIsStoredIsLeftOutOfTheCommit() {
    play(
        cluster -> {
          SimNode gateway = cluster.nodes.getFirst();
          var outcomes = new ArrayList<>();
          for (int batch = 0; batch < 3; batch++) {
            var looks = new AtomicInteger(batch == 1 ? 0 : -100);
            gateway.process.spawn(
                () -> {
                  try {
                    var parts = BlockParts.of(new byte[][] {FakeStore.slice(1)});
                    gateway.writer.append(
                        parts,
                        ChangeRequest.PLAIN,
                        () -> looks.incrementAndGet() > 1,
                        soon(gateway));
                    outcomes.add("saved");
                  } catch (Refusal refusal) {
                    outcomes.add(refusal.reason());
                  }
                });
          }
          cluster.await("every outcome", () -> outcomes.size() == 3);
          assertThat(outcomes).containsExactlyInAnyOrder("saved", "saved", Reason.UNAVAILABLE);
        });
  }

  /// A store applies it before the block's batches, though the catalog may have judged it after.
  @Test
  void aDeletionSharesNoBlock() {
    play(
        cluster -> {
          SimNode gateway = cluster.nodes.getFirst();
          BlockParts batch = BlockParts.of(new byte[][] {FakeStore.slice(1)});
          BlockParts deletion = BlockParts.sharing(1, new Change.Delete(new int[] {1}));
          var snapshots = new ArrayList<Long>();
          for (BlockParts parts : List.of(batch, deletion, deletion, deletion)) {
            gateway.process.spawn(
                () ->
                    snapshots.add(
                        gateway
                            .writer
                            .append(parts, ChangeRequest.PLAIN, soon(gateway))
                            .snapshot()));
          }
          cluster.await("every outcome", () -> snapshots.size() == 4);
          assertThat(snapshots).doesNotHaveDuplicates();
        });
  }

  @Test
  void aLateBlockOfARestoreFailsNoBatchThatWaitedWithIt() {
    var late = new ChangeRequest(null, new ChangeRequest.Restored(1L << 40));
    var plain = ChangeRequest.PLAIN;
    play(
        cluster ->
            assertThat(flood(cluster, List.of(plain, late, plain, plain), FakeStore.slice(1)))
                .filteredOn(Reason.class::isInstance)
                .containsExactly(Reason.CONFLICT));
  }

  @Test
  void aStalledLogRefusesBatchesInBoundedMemoryAndRecovers() {
    play(
        cluster -> {
          cluster.raft.holding = command -> command instanceof Command.Commit;
          assertThat(flood(cluster, 200, new byte[2 << 20]))
              .containsOnly(Reason.OVERLOADED, Reason.UNAVAILABLE);
          assertThat(flood(cluster, 1, new byte[BlockWriter.MAX_BATCH_BYTES + 1]))
              .containsExactly(Reason.TOO_LARGE);
          cluster.raft.holding = _ -> false;
          cluster.demandProgress();
        });
  }

  @Test
  void aTokenWorksEverywhereAtOnceAndStopsWithinASecondOfRevocation() {
    play(
        cluster -> {
          SimNode one = cluster.node("n0");
          SimNode other = cluster.node("n1");
          String secret =
              cluster.on(
                  one,
                  n ->
                      new Administration(n.manifest)
                          .createToken(
                              new Token("ann", Token.Role.PLANNER, ""), () -> {}, soon(n)));
          assertThat(authenticate(cluster, other, secret).map(Token::name)).contains("ann");
          assertThat(authenticate(cluster, other, secret + "x")).isEmpty();
          cluster.on(
              one,
              n -> {
                new Administration(n.manifest).revokeToken("ann", soon(n));
                return n;
              });
          cluster.nodes.forEach(node -> cluster.network.cut("" + node, "n1"));
          cluster.passSeconds(1);
          assertThatThrownBy(() -> authenticate(cluster, other, secret))
              .isInstanceOf(Refusal.class);
          cluster.network.heal();
          assertThat(authenticate(cluster, other, secret)).isEmpty();
        });
  }

  @Test
  void aSpecOfASolverThatNoGatewayHasGetsASuccessor() {
    play(
        cluster -> {
          SimNode gateway = cluster.node("n0");
          var older = new SketchSpec(7, 500, 3, 9_000, SketchSpec.SOLVER_VERSION - 1);
          var retired =
              cluster.on(
                  gateway, n -> new Administration(n.manifest).changeSpec(_ -> older, soon(n)));
          cluster.passSeconds(3);
          var head = cluster.on(gateway, n -> n.manifest.head(soon(n)));
          assertThat(head.specAt(retired.sinceSnapshot())).isEqualTo(retired);
          assertThat(head.specs().getLast())
              .isEqualTo(
                  new ManifestReader.ActiveSpec(
                      retired.number() + 1,
                      retired.sinceSnapshot() + 1,
                      older.withSolver(SketchSpec.SOLVER_VERSION)));
          var newer = new SketchSpec(7, 500, 3, 9_000, SketchSpec.SOLVER_VERSION + 1);
          var left =
              cluster.on(
                  gateway, n -> new Administration(n.manifest).changeSpec(_ -> newer, soon(n)));
          cluster.passSeconds(3);
          assertThat(cluster.raft.truth.newestSpec())
              .isEqualTo(
                  new ManifestReader.ActiveSpec(
                      left.number() + 1,
                      left.sinceSnapshot() + 1,
                      newer.withSolver(SketchSpec.SOLVER_VERSION)));
        });
  }

  private static Optional<Token> authenticate(Cluster cluster, SimNode gateway, String secret) {
    return cluster.on(
        gateway, node -> new Authenticator(node.manifest).authenticate(secret, soon(node)));
  }
}
