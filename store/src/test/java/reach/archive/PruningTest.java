package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.archive.TestBackups.backUp;
import static reach.archive.TestBackups.restore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Refusal;

class PruningTest {
  @TempDir Path dir;

  private static Archive open(Path folder, Runnable step) {
    return TestBackups.open(folder, (_, _) -> step.run());
  }

  private static Archive open(Path folder) {
    return open(folder, () -> {});
  }

  private static Archive openAsNode(Path folder, Runnable step, boolean mayDelete) {
    return TestBackups.open(
        folder,
        (operation, _) -> {
          step.run();
          if (operation.equals("delete") && !mayDelete) {
            throw new IOException("denied");
          }
        });
  }

  private List<Path> filesOf(String content) throws IOException {
    String sha256 = Chunk.sha256Of(content.getBytes(UTF_8));
    try (Stream<Path> files = Files.walk(dir)) {
      return files.filter(file -> file.getFileName().toString().startsWith(sha256)).toList();
    }
  }

  private Path pathOf(String content) throws IOException {
    return filesOf(content).getFirst();
  }

  private static void saveStray(Archive archive, String content) {
    new ChunkWriter(archive, BackupGeneration.join(archive), List.of())
        .save(content.getBytes(UTF_8));
  }

  @Test
  void onlyWhatTheNewestBackupsNeedIsLeft() throws IOException {
    Archive archive = open(dir);
    backUp(archive, 1, "erased", "shared");
    backUp(archive, 2, "shared", "second");
    backUp(archive, 3, "third");
    saveStray(archive, "of a failed backup");
    Path foreign = Files.createFile(pathOf("shared").resolveSibling("notes.txt"));

    assertThat(new Pruning(archive).run(2))
        .isEqualTo(new Pruning.Result(List.of(2L, 3L), List.of(), 1, 3, List.of()));

    assertThat(restore(archive, 2)).containsExactly("shared", "second");
    assertThat(restore(archive, 3)).containsExactly("third");
    assertThatThrownBy(() -> archive.find(1L)).hasMessageContaining("no backup of snapshot 1");
    assertThat(filesOf("erased")).isEmpty();
    assertThat(filesOf("of a failed backup")).isEmpty();
    assertThat(foreign).exists();
  }

  @Test
  void aSoundBackupIsNotGivenUpForADamagedOne() throws IOException {
    Archive archive = open(dir);
    assertThatThrownBy(() -> new Pruning(archive).run(1)).hasMessageContaining("no backup");
    backUp(archive, 1, "first");
    backUp(archive, 2, "second");
    Files.delete(pathOf("second"));

    assertThatThrownBy(() -> new Pruning(archive).run(1))
        .hasMessageContainingAll("nothing was deleted", "is missing");
    assertThatThrownBy(() -> new Pruning(archive).run(0)).isInstanceOf(Refusal.class);

    assertThat(restore(archive, 1)).containsExactly("first");
    backUp(archive, 3, "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPruneThatIsStoppedAnywhereLeavesWholeBackupsAndBlocksNothing(boolean pruneAgainFirst) {
    for (int steps = 0; ; steps++) {
      Path folder = dir.resolve("after-" + steps);
      Archive archive = open(folder);
      backUp(archive, 1, "first", "shared");
      backUp(archive, 2, "shared");
      var left = new Semaphore(steps);
      Archive dying = open(folder, () -> assertThat(left.tryAcquire()).isTrue());
      try {
        new Pruning(dying).run(1);
        return;
      } catch (AssertionError _) {
        archive.lists().forEach(list -> restore(archive, list.snapshot()));
      }
      if (pruneAgainFirst) {
        assertThat(new Pruning(archive).run(1).kept()).containsExactly(2L);
        assertThat(restore(archive, 2)).containsExactly("shared");
      }
      backUp(archive, 3, "first");
      assertThat(new Pruning(archive).run(1).kept()).containsExactly(3L);
      assertThat(restore(archive, 3)).containsExactly("first");
    }
  }

  @Test
  void aBackupThatOverlapsAPruneIsWholeOrFails() {
    int succeeded = 0;
    int seeds = 150;
    for (int seed = 0; seed < seeds; seed++) {
      Path folder = dir.resolve("seed-" + seed);
      Archive archive = open(folder);
      backUp(archive, 1, "old");
      backUp(archive, 2, "kept");
      var pruner = new Turns(step -> new Pruning(open(folder, step)).run(1));
      var backup = new Turns(step -> backUp(open(folder, step), 3, "old", "new"));
      var random = new Random(seed);
      while (!pruner.done.isDone() || !backup.done.isDone()) {
        (random.nextBoolean() ? pruner : backup).take(random.nextInt(40));
      }
      if (backup.done.isCompletedExceptionally()) {
        assertThat(backup.done.exceptionNow()).hasMessageContaining("pruned");
      } else {
        assertThat(restore(archive, 3)).as("seed %d", seed).containsExactly("old", "new");
        succeeded++;
      }
    }
    assertThat(succeeded).isBetween(1, seeds - 1);
  }

  @Test
  void aBackupThatStallsDuringAPruneIsWholeOrAbsent() {
    int failed = 0;
    boolean stalled = true;
    for (int steps = 0; stalled; steps++) {
      Path folder = dir.resolve("steps-" + steps);
      Archive archive = open(folder);
      backUp(archive, 2, "before a merge");
      var backup = new Turns(step -> backUp(open(folder, step), 2, "merged"));
      backup.take(steps);
      stalled = !backup.done.isDone();
      var _ = new Pruning(archive).run(1);
      backup.take(Integer.MAX_VALUE);

      boolean succeeded = !backup.done.isCompletedExceptionally();
      failed += succeeded ? 0 : 1;
      assertThat(restore(archive, 2))
          .as("stalled after %d steps", steps)
          .containsExactly(succeeded ? "merged" : "before a merge");
      assertThat(new Pruning(archive).run(7).deletedBackups()).isZero();
    }
    assertThat(failed).isPositive();
  }

  @Test
  void aBackupThatIsOvertakenAndPrunedLeavesNoBrokenList() {
    overtakeAndPrune(true);
  }

  @Test
  void anOvertakenBackupThatCannotDeleteLeavesNoBrokenList() {
    overtakeAndPrune(false);
  }

  private void overtakeAndPrune(boolean nodesDelete) {
    boolean stalled = true;
    for (int steps = 0; stalled; steps++) {
      Path folder = dir.resolve("steps-" + steps);
      Archive archive = open(folder);
      backUp(archive, 1, "first");
      var slow =
          new Turns(step -> backUp(openAsNode(folder, step, nodesDelete), 2, "first", "slow"));
      slow.take(steps);
      stalled = !slow.done.isDone();
      backUp(archive, 3, "quick");
      var _ = new Pruning(archive).run(1);
      slow.take(Integer.MAX_VALUE);

      assertThatCode(() -> archive.lists().forEach(list -> restore(archive, list.snapshot())))
          .doesNotThrowAnyException();
      assertThat(new Pruning(archive).run(7).kept()).endsWith(3L);
      assertThat(ListName.Copy.FINAL.allIn(archive)).isEqualTo(archive.lists());
      assertThat(ListName.Copy.WITHDRAWN.allIn(archive)).isEmpty();
    }
  }

  /// Prunes overlap each other and the backups, are killed, and have every deletion arrive a second
  /// time at the end. In odd seeds the nodes' keys cannot delete.
  @Test
  void everyListRestoresWhateverPrunesAndLateDeletionsGoOn() {
    int succeeded = 0;
    for (int seed = 0; seed < 60; seed++) {
      Path folder = dir.resolve("seed-" + seed);
      Archive archive = open(folder);
      var random = new Random(seed);
      boolean nodesDelete = seed % 2 == 0;
      List<String> deleted = new ArrayList<>();
      Map<Long, List<String>> contents = new HashMap<>(Map.of(0L, List.of("a")));
      backUp(archive, 0, "a");
      List<Turns> prunes = new ArrayList<>();
      for (long snapshot = 1; snapshot <= 6; snapshot++) {
        long number = snapshot;
        int keep = 1 + random.nextInt(2);
        contents.put(number, random.ints(2, 'a', 'e').mapToObj(Character::toString).toList());
        prunes.add(
            new Turns(
                step ->
                    new Pruning(
                            TestBackups.open(
                                folder,
                                (operation, name) -> {
                                  step.run();
                                  if (operation.equals("delete")) {
                                    deleted.add(name);
                                  }
                                }))
                        .run(keep)));
        String[] texts = contents.get(number).toArray(String[]::new);
        var backup =
            new Turns(step -> backUp(openAsNode(folder, step, nodesDelete), number, texts));
        while (!backup.done.isDone()) {
          prunes.get(random.nextInt(prunes.size())).take(random.nextInt(12));
          backup.take(random.nextInt(12));
        }
        boolean saved = !backup.done.isCompletedExceptionally();
        succeeded += saved ? 1 : 0;
        assertThat(archive.find(null).snapshot() == number).as("seed %d", seed).isEqualTo(saved);
      }
      prunes.forEach(prune -> prune.take(Integer.MAX_VALUE));
      deleted.forEach(archive::delete);
      for (ListName list : archive.lists()) {
        assertThat(restore(archive, list.snapshot()))
            .as("seed %d", seed)
            .isEqualTo(contents.get(list.snapshot()));
      }
    }
    assertThat(succeeded).isBetween(60, 359);
  }

  @Test
  void aDeletionThatArrivesLateTakesNothingFromALaterBackup() {
    Archive archive = open(dir);
    backUp(archive, 1, "first");
    saveStray(archive, "second");
    List<String> late = new ArrayList<>();
    Archive recorded =
        TestBackups.open(
            dir,
            (operation, name) ->
                late.addAll(operation.equals("delete") ? List.of(name) : List.of()));
    assertThat(new Pruning(recorded).run(7).deletedChunks()).isOne();
    backUp(archive, 2, "first", "second");
    late.forEach(archive::delete);
    assertThat(restore(archive, 2)).containsExactly("first", "second");
  }

  @Test
  void aGenerationWhoseFirstWriteMayArriveLateIsNeverJoined() {
    List<String> lost = new ArrayList<>();
    Archive flaky =
        TestBackups.open(
            dir,
            (operation, name) -> {
              if (operation.equals("put") && lost.isEmpty()) {
                lost.add(name);
                throw new IOException("timed out");
              }
            });
    backUp(flaky, 1, "first");
    var _ = new Pruning(flaky).run(1);
    flaky.put(lost.getFirst(), new byte[0]);
    assertThat(lost.getFirst()).doesNotContain(BackupGeneration.join(flaky).id());
  }

  @Test
  void aFullPlaceIsPruned() {
    backUp(open(dir), 1, "first");
    backUp(open(dir), 2, "second");
    Archive full =
        TestBackups.open(
            dir,
            (operation, _) -> {
              if (operation.equals("put")) {
                throw new IOException("No space left on device");
              }
            });
    assertThat(new Pruning(full).run(1))
        .isEqualTo(new Pruning.Result(List.of(2L), List.of(), 1, 2, List.of()));
  }

  @Test
  void aSoundBackupIsNotGivenUpForOneWithWrongBytes() throws IOException {
    Archive archive = open(dir);
    backUp(archive, 1, "first");
    backUp(archive, 2, "second");
    Files.writeString(pathOf("second"), "sekond");
    assertThatThrownBy(() -> new Pruning(archive).run(1))
        .hasMessageContainingAll("nothing was deleted", "fails its checksum");
    assertThat(restore(archive, 1)).containsExactly("first");
  }

  @Test
  void aBackupAfterAPruneSendsNothingThatTheNewestHas() throws IOException {
    Archive archive = open(dir);
    backUp(archive, 1, "shared");
    var _ = new Pruning(archive).run(1);
    backUp(archive, 2, "shared", "second");
    assertThat(filesOf("shared")).hasSize(1);
  }

  @Test
  void theLastBackupOfASnapshotIsTheNewestAndARepeatAddsNone() {
    Archive archive = open(dir);
    for (String content : List.of("a", "b", "b", "c", "a")) {
      backUp(archive, 1, content);
      assertThat(restore(archive, 1)).containsExactly(content);
    }
    assertThat(archive.lists()).hasSize(4);
  }

  /// Work on another thread, which does only as many steps as it is given.
  private static final class Turns {
    private final Semaphore waiting = new Semaphore(0);
    private final Semaphore allowed = new Semaphore(0);
    final CompletableFuture<Void> done;

    Turns(Consumer<Runnable> work) {
      Runnable step =
          () -> {
            waiting.release();
            allowed.acquireUninterruptibly();
          };
      done = CompletableFuture.runAsync(() -> work.accept(step), Thread::startVirtualThread);
      var _ = done.whenComplete((_, _) -> waiting.release());
      waiting.acquireUninterruptibly();
    }

    void take(int steps) {
      for (int i = 0; i < steps && !done.isDone(); i++) {
        allowed.release();
        waiting.acquireUninterruptibly();
      }
    }
  }
}
