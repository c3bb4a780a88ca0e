package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import reach.faults.TestPorts;

/// Hardened machines mount `/tmp` so that nothing in it can run.
@EnabledOnOs(OS.LINUX)
class NoexecIT extends WithCluster {
  /// The cache and the checkout may be under `/tmp` too, so they get mounts of their own.
  private static final String HARDEN =
      """
      mount --bind /tmp /tmp && mount -o remount,bind,noexec /tmp &&
      for folder in "$XDG_CACHE_HOME" "$(dirname "$0")"; do
        mount --bind "$folder" "$folder" && mount -o remount,bind,exec "$folder" || exit
      done && exec "$0" "$@"
      """;

  @Test
  void nodesStartAndTakePairs() throws Exception {
    assumeTrue(Outcome.ofProcess(temp, "unshare", "-m", "true").exit() == 0, "it needs root");
    var cache = Files.createDirectory(temp.resolve("a user's cache"));
    Outcome.ofProcess(
            Map.of("XDG_CACHE_HOME", cache.toString()),
            temp,
            "unshare",
            "-m",
            "sh",
            "-c",
            HARDEN,
            Outcome.LAUNCHER,
            "up",
            "--dir",
            dir(),
            "--port",
            TestPorts.reserve(),
            "--nodes",
            1)
        .succeeded();
    ingest("a");
    assertThat(count("a")).isEqualTo(2);
  }
}
