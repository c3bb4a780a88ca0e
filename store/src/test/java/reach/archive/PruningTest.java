package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Refusal;
import reach.sketch.SketchSpec;

class PruningTest {
  @TempDir Path dir;

  /// Runs something before each operation on a folder.
  private record Stepped(Place place, Runnable step) implements Place {
    @Override
    public boolean holds(String name, byte[] content) throws IOException {
      step.run();
      return place.holds(name, content);
    }

    @Override
    public void put(String name, byte[] content) throws IOException {
      step.run();
      place.put(name, content);
    }

    @Override
    public Optional<byte[]> get(String name, int limit) throws IOException {
      step.run();
      return place.get(name, limit);
    }

    @Override
    public List<String> list(String folder) throws IOException {
      step.run();
      return place.list(folder);
    }

    @Override
    public void delete(String name) throws IOException {
      step.run();
      place.delete(name);
    }

    @Override
    public void close() {}
  }

  private static Archive open(Path folder, Runnable step) {
    return new Archive(folder.toString(), new Stepped(new FolderPlace(folder), step));
  }

  private static Archive open(Path folder) {
    return open(folder, () -> {});
  }

  private static void backUp(Archive archive, long snapshot, String... contents) {
    Runnable unpruned = new Pruning(archive).watch();
    var chunks = Stream.of(contents).map(text -> archive.save(text.getBytes(UTF_8))).toList();
    Chunk store = new SavedStore("a/0", List.of(new SavedStore.File("f", chunks))).save(archive);
    archive.finish(
        new Backup(
            Backup.FORMAT,
            "a",
            snapshot,
            1,
            SketchSpec.DEFAULT,
            List.of(archive.save("names".getBytes(UTF_8))),
            List.of(new Backup.Group("n0", store, 0, 0))),
        unpruned);
  }

  private static List<String> restore(Archive archive, long snapshot) {
    Backup backup = archive.find(snapshot);
    backup.segmentNames().forEach(archive::load);
    SavedStore store = SavedStore.load(archive, backup.groups().getFirst().store());
    return store.files().getFirst().chunks().stream()
        .map(chunk -> new String(archive.load(chunk), UTF_8))
        .toList();
  }

  private Path pathOf(String content) {
    return dir.resolve(Chunk.of(content.getBytes(UTF_8)).path());
  }

  @Test
  void onlyWhatTheNewestBackupsNeedIsLeft() throws IOException {
    Archive archive = open(dir);
    backUp(archive, 1, "erased", "shared");
    backUp(archive, 2, "shared", "second");
    backUp(archive, 3, "third");
    archive.save("of a failed backup".getBytes(UTF_8));
    Path foreign = Files.createFile(pathOf("shared").resolveSibling("notes.txt"));

    assertThat(new Pruning(archive).run(2, false))
        .isEqualTo(new Pruning.Result(List.of(2L, 3L), 1, 3));

    assertThat(restore(archive, 2)).containsExactly("shared", "second");
    assertThat(restore(archive, 3)).containsExactly("third");
    assertThatThrownBy(() -> archive.find(1L)).hasMessageContaining("no backup of snapshot 1");
    assertThat(pathOf("erased")).doesNotExist();
    assertThat(pathOf("of a failed backup")).doesNotExist();
    assertThat(foreign).exists();
  }

  @Test
  void aSoundBackupIsNotGivenUpForADamagedOne() throws IOException {
    Archive archive = open(dir);
    assertThatThrownBy(() -> new Pruning(archive).run(1, false)).hasMessageContaining("no backup");
    backUp(archive, 1, "first");
    backUp(archive, 2, "second");
    Files.delete(pathOf("second"));

    assertThatThrownBy(() -> new Pruning(archive).run(1, false))
        .hasMessageContainingAll("nothing was deleted", "is missing");
    assertThatThrownBy(() -> new Pruning(archive).run(0, false)).isInstanceOf(Refusal.class);

    assertThat(restore(archive, 1)).containsExactly("first");
    backUp(archive, 3, "third");
  }

  @Test
  void aPruneThatIsStoppedAnywhereLeavesWholeBackupsAndCanBeFinished() {
    for (int steps = 0; ; steps++) {
      Path folder = dir.resolve("after-" + steps);
      Archive archive = open(folder);
      backUp(archive, 1, "first", "shared");
      backUp(archive, 2, "shared");
      var left = new Semaphore(steps);
      Archive dying = open(folder, () -> assertThat(left.tryAcquire()).isTrue());
      try {
        new Pruning(dying).run(1, false);
        return;
      } catch (AssertionError _) {
        archive.lists().forEach(list -> restore(archive, list.snapshot()));
      }
      assertThat(new Pruning(archive).run(1, true).kept()).containsExactly(2L);
      backUp(archive, 3, "first");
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
      var pruner = new Turns(step -> new Pruning(open(folder, step)).run(1, false));
      var backup = new Turns(step -> backUp(open(folder, step), 3, "old", "new"));
      var random = new Random(seed);
      while (!pruner.done.isDone() || !backup.done.isDone()) {
        (random.nextBoolean() ? pruner : backup).take(random.nextInt(20));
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
  void aBackupThatStallsDuringAPruneLeavesAnEarlierOneOfItsSnapshotWhole() {
    int brokenLists = 0;
    for (int steps = 0; steps < 20; steps++) {
      Path folder = dir.resolve("steps-" + steps);
      Archive archive = open(folder);
      backUp(archive, 2, "before a merge");
      var backup = new Turns(step -> backUp(open(folder, step), 2, "merged"));
      backup.take(steps);
      var _ = new Pruning(archive).run(1, false);
      List<Archive.ListName> kept = archive.lists();
      List<String> contents = restore(archive, 2);
      backup.take(Integer.MAX_VALUE);

      if (!backup.done.isCompletedExceptionally()) {
        assertThat(restore(archive, 2)).containsExactly("merged");
        continue;
      }
      if (!archive.lists().equals(kept)) {
        brokenLists++;
        assertThatThrownBy(() -> restore(archive, 2)).hasMessageContaining("is missing");
        archive.delete(archive.lists().getLast().path());
      }
      assertThat(restore(archive, 2)).as("stalled after %d steps", steps).isEqualTo(contents);
    }
    assertThat(brokenLists).isPositive();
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
