package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reach.faults.TestPorts;
import reach.ops.deploy.NodeProcesses;
import reach.wire.Simd;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LauncherIT {
  private static final String CACHED = "with its ahead-of-time cache";
  private static final String VECTORS = "with vector instructions";

  @TempDir Path temp;

  @Test
  void releaseHasNoDeadLinkAndRunsTheDemoWhichLeavesNothingBehind() throws Exception {
    String archive = Outcome.ofProcess(temp, Outcome.LAUNCHER, "release").succeeded().strip();
    Outcome.ofProcess(temp, "tar", "-xzf", archive, "--strip-components=1").succeeded();
    assertThat(Manual.deadLinks(temp)).isEmpty();
    assertThat(temp.resolve("THIRD-PARTY.txt"))
        .content()
        .contains("org.apache.ratis:ratis-server", "com.nimbusds:nimbus-jose-jwt")
        .doesNotContain("junit", "Unknown license");
    assertThat(Files.readString(temp.resolve("README.md")))
        .contains("./reach demo", "## Documentation")
        .doesNotContain("Maven");

    String printed = Outcome.ofProcess(temp, "./reach", "demo").succeeded();

    assertThat(printed).containsPattern("(?m)^10 .* \\d\\.\\d\\d +\\S+/\\d+ +\\w+ > .+$");
    Matcher reaches =
        Pattern.compile("(?s)Reach: (\\d+) .*? would reach (\\d+)")
            .matcher(printed.replace(",", ""));
    assertThat(reaches.find()).isTrue();
    assertThat(Double.parseDouble(reaches.group(1)))
        .isGreaterThan(1.3 * Double.parseDouble(reaches.group(2)));
    assertThat(printed).containsPattern("Cost: 3\\d\\d\\.\\d\\d .* of a budget of 400.00");
    assertThat(reaches.find()).isTrue();
    assertThat(Double.parseDouble(reaches.group(1)))
        .isGreaterThan(1.5 * Double.parseDouble(reaches.group(2)));
    Matcher folder = Pattern.compile("nodes in (.+) \\.\\.\\.").matcher(printed);
    assertThat(folder.find()).isTrue();
    assertThat(Path.of(folder.group(1))).doesNotExist();
    assertThat(NodeProcesses.running().keySet())
        .noneMatch(node -> node.startsWith(folder.group(1)));
  }

  @Test
  void aNodeUsesThePreparedCacheAndStartsWithoutOneThatIsStaleOrDamaged() throws Exception {
    String archive = Outcome.ofProcess(temp, Outcome.LAUNCHER, "release").succeeded().strip();
    Outcome.ofProcess(temp, "tar", "-xzf", archive, "--strip-components=1").succeeded();
    Files.writeString(temp.resolve("hosts"), "127.0.0.1:" + TestPorts.reserve() + "\n");
    Outcome.ofProcess(temp, "./reach", "configure", "--hosts=hosts", "--dir=cluster").succeeded();
    Path unpacked = Files.createDirectory(temp.resolve("unpacked"));
    var untouched = FileTime.fromMillis(0);
    Files.setLastModifiedTime(unpacked, untouched);
    var options = Map.of("REACH_JAVA_OPTIONS", "-Djava.io.tmpdir=" + unpacked);
    Outcome.ofProcess(options, temp, "./reach", "prepare").succeeded();
    assertThat(Files.getLastModifiedTime(unpacked)).isGreaterThan(untouched);
    String cached = logOfAStart("-Xlog:aot=info");
    assertThat(cached).contains(CACHED, "Using AOT-linked classes: true");
    assertThat(cached.contains(VECTORS)).isEqualTo(Simd.ENABLED);

    assertThat(logOfAStart("-Xshare:off")).doesNotContain(CACHED);
    List<String> unshared =
        List.of(
            "./reach",
            "up",
            "--dir=unshared",
            "--nodes=1",
            "--port=" + TestPorts.reserve(),
            "--java-option=-Xshare:off");
    try {
      Outcome.ofProcess(temp, unshared.toArray()).succeeded();
    } finally {
      Outcome.ofProcess(temp, "./reach", "down", "--dir=unshared");
    }

    Path jar = temp.resolve("lib/reach.jar");
    FileTime built = Files.getLastModifiedTime(jar);
    Files.setLastModifiedTime(jar, FileTime.from(built.toInstant().plusSeconds(60)));
    String stale = logOfAStart("");
    assertThat(stale).doesNotContain(CACHED);
    assertThat(stale.contains(VECTORS)).isEqualTo(Simd.ENABLED);

    Files.setLastModifiedTime(jar, built);
    try (var cache = new RandomAccessFile(temp.resolve("lib/reach.aot").toFile(), "rw")) {
      cache.seek(cache.length() / 2);
      cache.writeBytes("damage");
    }
    assertThat(logOfAStart("")).doesNotContain(CACHED);
  }

  private String logOfAStart(String javaOptions) throws Exception {
    Path log = temp.resolve("log");
    Process node =
        new ProcessBuilder(
                "sh", "-c", "REACH_JAVA_OPTIONS=$0 exec ./reach node cluster/nodes/*", javaOptions)
            .directory(temp.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      return await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(log), text -> text.contains("is listening"));
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void copyOfBuiltCheckoutIsRebuiltOnlyOnceItsSourcesChange() throws Exception {
    Outcome.ofProcess(
            Outcome.LAUNCHER.getParent(),
            "sh",
            "-c",
            "tar -c reach scripts pom.xml */pom.xml */src/main target/reach.jar target/lib"
                + " target/modules target/tools | tar -xm -C \"$0\"",
            temp)
        .succeeded();
    Path maven = Files.createDirectory(temp.resolve("bin")).resolve("mvn");
    Files.writeString(maven, "#!/bin/sh\necho 'no network'\nexit 1\n");
    assertThat(maven.toFile().setExecutable(true)).isTrue();
    Object[] offline = {"sh", "-c", "PATH=$PWD/bin:$PATH ./reach --version"};

    assertThat(Outcome.ofProcess(temp, offline).succeeded()).matches("reach \\d+\\.\\d+\\.\\d+\n");

    Files.writeString(temp.resolve("pom.xml"), "\n", StandardOpenOption.APPEND);
    Outcome stale = Outcome.ofProcess(temp, offline);
    assertThat(stale.exit()).isEqualTo(1);
    assertThat(stale.out()).isEmpty();
    assertThat(stale.err()).contains("no network", "the build failed");
  }
}
