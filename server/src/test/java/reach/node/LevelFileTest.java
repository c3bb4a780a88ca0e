package reach.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.catalog.recovery.history.FlagFiles;
import reach.runtime.SystemDisk;

class LevelFileTest {
  @Test
  void aStrayCopyOfTheFileIsPassedOver(@TempDir Path dir) throws IOException {
    Files.createFile(dir.resolve("level-7"));
    Files.createFile(dir.resolve("level-7.bak"));
    assertThat(LevelFile.levelIn(new FlagFiles(new SystemDisk(), dir, "level-"))).isEqualTo(7);
  }
}
