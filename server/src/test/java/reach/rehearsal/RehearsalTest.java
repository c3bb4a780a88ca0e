package reach.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Deadline;

class RehearsalTest {
  @TempDir Path data;

  @Test
  void everyQuestionIsAnsweredAndNoFileIsLeftOfThisRunOrAKilledOne() throws IOException {
    Path folder = Files.createDirectory(data.resolve("rehearsal"));
    Files.writeString(folder.resolve("index"), "half written");

    assertThat(Rehearsal.drill(folder, true, true)).isTrue();
    assertThat(data).isEmptyDirectory();
  }

  @Test
  void aDiskThatFailsEndsOnlyTheRehearsal() throws IOException {
    Path file = Files.createFile(data.resolve("file"));

    assertThat(Rehearsal.drill(file.resolve("rehearsal"), true, true)).isFalse();
  }

  @Test
  void oneThatHangsIsNotWaitedForForEver() {
    var nanos = new AtomicLong();
    var disk = new Semaphore(0);
    Duration patience = Duration.ofSeconds(10);
    try (var rehearsal =
        new Rehearsal(disk::acquireUninterruptibly, new Deadline(nanos::get, patience.toNanos()))) {
      assertThat(rehearsal.isWorthWaitingFor()).isTrue();
      nanos.set(patience.toNanos() + 1);
      assertThat(rehearsal.isWorthWaitingFor()).isFalse();
    } finally {
      disk.release();
    }
  }
}
