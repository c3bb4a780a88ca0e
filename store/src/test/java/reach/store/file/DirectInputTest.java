package reach.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.store.OwnProcess;

/// The scrub opens a file for each part that it checks, so what a read leaks outside the heap adds
/// up without end.
class DirectInputTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final int READS = 20;

  @Test
  void readsLeaveNoNativeMemoryBehind(@TempDir Path dir) throws Exception {
    Path file = Files.write(dir.resolve("file"), new byte[FILE_BYTES]);
    try {
      readAll(file);
    } catch (IOException | UnsupportedOperationException _) {
      abort("this file system has no direct reads");
    }
    OwnProcess.run("-XX:NativeMemoryTracking=summary", DirectInputTest.class, file.toString());
  }

  public static void main(String[] arguments) throws IOException, JMException {
    long before = nativeBytes();
    for (int read = 0; read < READS; read++) {
      readAll(Path.of(arguments[0]));
    }
    // How many of the JDK's temporary buffers leak depends on `malloc`, so not even one may be
    // used.
    assertThat(nativeBytes() - before).isLessThan(FILE_BYTES / 4);
  }

  private static void readAll(Path file) throws IOException {
    try (InputStream in = DirectInput.open(file, 0)) {
      assertThat(in.readAllBytes()).hasSize(FILE_BYTES);
    }
  }

  /// What buffers and arenas have allocated, which the JVM tracks as "Other".
  private static long nativeBytes() throws JMException {
    Object summary =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "vmNativeMemory",
                new Object[] {new String[] {"summary", "scale=1"}},
                new String[] {String[].class.getName()});
    assertThat(summary.toString()).contains("Total: reserved=");
    var other = Pattern.compile("Other \\(reserved=(\\d+)").matcher(summary.toString());
    return other.find() ? Long.parseLong(other.group(1)) : 0;
  }
}
