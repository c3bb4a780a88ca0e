package reach.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.faults.TestPorts;

class BenchIT {
  @Test
  void measuresAndChecksAClusterOfItsOwnAndCleansUp(@TempDir Path folder)
      throws IOException, InterruptedException {
    String command =
        "./reach bench --checkout=. --nodes=3 --shards=6 --pairs=200k --planners=2 --ingest=10k"
            + " --batch-rows=1000 --warmup=2 --seconds=3 --ingest-alone=1"
            + " --check-answers=24 --check-seconds=0";
    Path cluster = folder.resolve("cluster");
    Path log = folder.resolve("log");
    List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.addAll(List.of("--dir=" + cluster, "--port=" + TestPorts.reserve()));
    Process bench =
        new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    int status = bench.waitFor();
    assertThat(Files.readString(log))
        .contains(
            "largest of 3 nodes", "bytes/pair/replica", "quality worst", "broken promises: 0");
    assertThat(Files.readString(log).split("== at a glance ==|== end ==", -1)[1])
        .hasSizeLessThan(1_500)
        .containsPattern("all plans: .* solving \\d")
        .containsPattern("slowest 1%: .* solving \\d")
        .contains("snapshots/s", "ingest alone: nodes");
    assertThat(status).isZero();
    assertThat(cluster).doesNotExist();
  }

  @Test
  void timesPlansAtSnapshotsThatTheClusterHas(@TempDir Path folder)
      throws IOException, InterruptedException {
    String dir = "--dir=" + folder.resolve("cluster");
    try {
      reach(folder, "up", dir, "--nodes=3", "--shards=6", "--port=" + TestPorts.reserve());
      reach(folder, "bench", dir, "--pairs=200k", "--load-rows=20000", "--phases=load");
      assertThat(reach(folder, "bench", "paths", dir, "--pairs=200k", "--only=pinned"))
          .containsPattern("plan pinned halfway back +\\d");
    } finally {
      reach(folder, "down", dir);
    }
  }

  private static String reach(Path folder, String... arguments)
      throws IOException, InterruptedException {
    Path log = Files.createTempFile(folder, "log", "");
    List<String> words = new ArrayList<>(List.of("./reach"));
    words.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(words).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    int status = process.waitFor();
    String output = Files.readString(log);
    assertThat(status).as(output).isZero();
    return output;
  }
}
