package reach.store.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Reason;
import reach.base.Refusal;
import reach.io.DirectReads;
import reach.store.file.Disk;
import reach.store.file.StoreFile;
import reach.store.record.Probe;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.tree.Tree;

/// One large run adds some pairs, and a small one removes every hundredth. Neither is cached.
@EnabledOnOs(OS.LINUX)
class DirectSearchTest {
  private static final int REMOVED_SHARE = 100;

  /// The households are even, so the next one never has a pair.
  private static final long[] ADDED =
      new SplittableRandom(1).longs(1_200_000, 0, 1L << 60).map(r -> r & -4).sorted().toArray();

  @TempDir Path dir;
  private OutgrownCache outgrown;
  private Run large;
  private Tree tree;

  @BeforeEach
  void writeRuns() throws Exception {
    outgrown = new OutgrownCache();
    large = write(1, ADDED);
    Run removals =
        write(2, every(REMOVED_SHARE).mapToLong(i -> ADDED[i] | Records.REMOVAL).toArray());
    tree = Tree.EMPTY.with(List.of(large, removals));
  }

  @AfterEach
  void release() {
    tree.runs().forEach(Run::release);
    outgrown.close();
  }

  @Test
  void scatteredAndDenseKeysAreFoundInAllTheRuns() {
    checkEvery(4_001);
    checkEvery(7);
  }

  @Test
  void mostPagesThatAreLookedUpStayOutOfTheCache() {
    assumeTrue(DirectReads.cachedPages(large.pages).isEmpty(), "this file system is in memory");

    checkEvery(4_001);

    assertThat(DirectReads.cachedPages(large.pages).cardinality()).isBetween(1, 40);
  }

  @Test
  void aRunThatAMergeHasDeletedIsStillSearched() throws IOException {
    Files.delete(large.file().path());

    checkEvery(4_001);
  }

  @Test
  void aDamagedPageIsRefused() throws Exception {
    try (var file = new RandomAccessFile(large.file().path().toFile(), "rws")) {
      long at = 500L * RunFormat.PAGE + 2_000;
      file.seek(at);
      int sound = file.read();
      file.seek(at);
      file.write(sound ^ 1);
    }
    evict(large.file());

    assertThatThrownBy(() -> checkEvery(7))
        .isInstanceOfSatisfying(
            Refusal.class, e -> assertThat(e.reason()).isEqualTo(Reason.DAMAGED));
  }

  @Test
  void aReleasedRunLeavesNoFileOpen() throws IOException {
    checkEvery(4_001);

    large.release();
    tree = Tree.EMPTY.with(tree.runs().skip(1).toList());

    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      for (Path link : open.toList()) {
        assertThat(link.toFile().getCanonicalPath())
            .isNotEqualTo(large.file().path().toRealPath().toString());
      }
    }
  }

  @Test
  void aReadPastTheEndOfAFileGivesNoPage() {
    int descriptor = DirectReads.openFile(large.file().path());
    assumeTrue(descriptor >= 0, "this file system has no direct reads");
    try (DirectReads batch = DirectReads.borrow().orElseThrow()) {
      int inside = batch.add(descriptor, 3);
      int beyond = batch.add(descriptor, 1 << 20);
      int closed = batch.add(-1, 3);
      batch.readAll();

      assertThat(batch.page(inside)).isPresent();
      assertThat(batch.page(beyond)).isEmpty();
      assertThat(batch.page(closed)).isEmpty();
    } finally {
      DirectReads.closeFile(descriptor);
    }
  }

  /// Looks up some of the pairs, each with the next household's.
  private void checkEvery(int step) {
    var probe = new Probe();
    every(step)
        .mapToLong(i -> ADDED[i] | Records.REMOVAL)
        .flatMap(key -> LongStream.of(key, key + 2))
        .forEach(probe.keys::add);
    probe.start();

    tree.search(probe, new RunReader());

    assertThat(IntStream.range(0, probe.keys.size).map(probe::sum).toArray())
        .isEqualTo(
            every(step).flatMap(i -> IntStream.of(i % REMOVED_SHARE == 0 ? 0 : 1, 0)).toArray());
  }

  private static IntStream every(int step) {
    return IntStream.iterate(0, i -> i < ADDED.length, i -> i + step);
  }

  private Run write(long salt, long[] records) throws Exception {
    var file = new StoreFile(dir, StoreFile.Kind.RUN, salt);
    var writer = new RunWriter(file, Records.maskOf(records), null);
    writer.write(Disk.REAL, RecordSource.of(records), Records.END, () -> false);
    Run run = writer.open(0);
    run.map();
    evict(file);
    return run;
  }

  private static void evict(StoreFile file) throws Exception {
    new ProcessBuilder("dd", "if=" + file.path(), "iflag=nocache", "count=0").start().waitFor();
  }
}
