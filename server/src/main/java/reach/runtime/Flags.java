package reach.runtime;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/// Switches for measuring, read from a file.
public final class Flags {
  private static volatile Properties now = new Properties();

  static {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          Thread.sleep(200);
          try (var in = Files.newInputStream(Path.of("/tmp/reach-flags"))) {
            var read = new Properties();
            read.load(in);
            now = read;
          }
        } catch (Exception _) {
          // No switches.
        }
      }
    });
  }

  public static int get(String name, int usual) {
    String value = now.getProperty(name);
    return value == null ? usual : Integer.parseInt(value);
  }
}
