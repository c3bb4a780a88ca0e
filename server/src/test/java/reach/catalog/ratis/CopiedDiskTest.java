package reach.catalog.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.catalog.recovery.VoterReport.DiskState;

/// Older copies of a voter's files that are put back.
class CopiedDiskTest {
  @TempDir Path dir;

  @Test
  void aCopyThatIsWrittenOverTheFilesIsSuspect() throws IOException {
    catchUp();
    byte[] copied = Files.readAllBytes(dir.resolve("joined"));
    catchUp();
    assertThat(state()).isEqualTo(DiskState.WHOLE);
    Files.write(dir.resolve("joined"), copied);
    assertThat(state()).isEqualTo(DiskState.SUSPECT);
  }

  private void catchUp() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      disk.markCaughtUp();
    }
  }

  private DiskState state() throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      return disk.diskState();
    }
  }
}
