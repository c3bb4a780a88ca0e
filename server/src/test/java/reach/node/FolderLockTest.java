package reach.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
  @TempDir Path folder;

  @Test
  void aReaderWritesNothing() throws IOException {
    try (var _ = FolderLock.share(folder)) {
      assertThat(folder).isEmptyDirectory();
    }
  }

  @Test
  void aReaderAndAHolderKeepEachOtherOut() throws IOException {
    try (var _ = FolderLock.take(folder, Duration.ZERO)) {
      assertThatThrownBy(() -> FolderLock.share(folder)).hasMessageContaining("in use");
    }
    try (var _ = FolderLock.share(folder)) {
      assertThatThrownBy(() -> FolderLock.take(folder, Duration.ZERO))
          .hasMessageContaining("in use");
    }
  }
}
