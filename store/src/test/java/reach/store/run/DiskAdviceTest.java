package reach.store.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.store.file.Disk;
import reach.store.file.StoreFile;
import reach.store.record.RecordSource;
import reach.store.record.Records;

class DiskAdviceTest {
  @TempDir Path dir;

  @Test
  void runIsReadWholeOnceAndOnlyForManyScatteredReads() throws IOException {
    long[] records = IntStream.range(0, 500_000).mapToLong(i -> Records.of(i, 7 * i)).toArray();
    var file = new StoreFile(dir, StoreFile.Kind.RUN, 1);
    var writer = new RunWriter(file, Records.maskOf(records), null);
    writer.write(Disk.REAL, RecordSource.of(records), Records.END, () -> false);
    Run run = writer.open(0);
    run.map();
    int requests = Math.ceilDiv(run.summary().pages(), Run.PAGES_A_REQUEST);

    assertThat(run.warmInsteadOf(requests - 1)).isFalse();
    assertThat(run.warmInsteadOf(requests)).isTrue();
    assertThat(run.warmInsteadOf(requests)).isFalse();
    run.release();
  }

  @Test
  void nothingLargerThanTheCacheIsReadWhole() {
    assertThat(PageCache.tryFill(1L << 50)).isFalse();
    assertThat(PageCache.tryFill(RunFormat.PAGE)).isTrue();
  }

  @Test
  void pagesAreAskedForAgainOnlyAfterManyOthers() {
    var ofAllRuns = new AtomicLong();
    var hot = new AskedPages(ofAllRuns, 100);
    var other = new AskedPages(ofAllRuns, 100);

    assertThat(hot.add(3, 6)).isTrue();
    assertThat(hot.add(4, 6)).isFalse();
    assertThat(hot.add(5, 7)).isTrue();
    assertThat(other.add(3, 6)).isTrue();
    assertThat(hot.add(3, 7)).isFalse();

    assertThat(other.add(100, 200)).isTrue();
    assertThat(hot.add(4, 6)).isTrue();
  }
}
