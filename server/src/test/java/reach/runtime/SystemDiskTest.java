package reach.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemDiskTest {
  @TempDir Path dir;

  @Test
  void onlyAnAbsentFolderIsTakenForEmpty() throws IOException {
    var disk = new SystemDisk();
    assertThat(disk.list(dir.resolve("absent"))).isEmpty();
    Path unreadable = Files.createSymbolicLink(dir.resolve("loop"), Path.of("loop"));
    assertThatThrownBy(() -> disk.list(unreadable)).isInstanceOf(IOException.class);
  }
}
