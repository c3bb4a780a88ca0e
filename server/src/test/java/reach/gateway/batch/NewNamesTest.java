package reach.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Reason;
import reach.base.Refusal;
import reach.names.NameList;

class NewNamesTest {
  @TempDir Path dir;

  @Test
  @EnabledOnOs(OS.LINUX)
  void namesThatTheDiskHasChangedAreRefused() throws IOException {
    var names = new NameList();
    while (!names.full()) {
      names.add("autos/sedan-intenders");
    }
    try (var queue = new NewNames(dir)) {
      int lists = 0;
      for (long before = -1; queue.heapBytes() > before; lists++) {
        before = queue.heapBytes();
        queue.add(names);
      }
      try (var file = new RandomAccessFile(openFileIn(dir).toFile(), "rw")) {
        file.seek(7);
        file.write('r');
      }
      for (int held = 1; held < lists; held++) {
        assertThat(queue.remove().packed()).isEqualTo(names.packed());
      }
      assertThatThrownBy(queue::remove)
          .isInstanceOfSatisfying(
              Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.DAMAGED));
    }
  }

  /// The file has no name left, so it is reached through its descriptor.
  private static Path openFileIn(Path dir) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(link -> leadsInto(link, dir)).findAny().orElseThrow();
    }
  }

  private static boolean leadsInto(Path link, Path dir) {
    try {
      return Files.readSymbolicLink(link).startsWith(dir.toRealPath());
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }
}
