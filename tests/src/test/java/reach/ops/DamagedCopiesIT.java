package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.client.ReachClient;
import reach.faults.TestPorts;

class DamagedCopiesIT extends WithCluster {
  @Test
  void threeCopiesThatAreDamagedInDifferentPlacesAreCombined() throws Exception {
    up("--nodes", 3, "--port", TestPorts.reserve(), "--shards", 1).succeeded();
    for (String segment : List.of("a", "b", "c")) {
      ingestOnce(segment);
    }
    long before = count("a", "b", "c");
    awaitStored();
    down();
    for (int node = 0; node < 3; node++) {
      Path log = replicas(node).getFirst();
      byte[] bytes = Files.readAllBytes(log);
      bytes[bytes.length * (2 * node + 1) / 6] ^= 1;
      Files.write(log, bytes);
    }
    up().succeeded();
    assertThat(count("a", "b", "c")).isEqualTo(before).isPositive();

    down();
    for (int node = 0; node < 3; node++) {
      Path log = replicas(node).getFirst();
      byte[] bytes = Files.readAllBytes(log);
      // Each loses a checksum with its frame, as in a zeroed sector.
      int from = node == 0 ? 0 : bytes.length * 5 / 6;
      Arrays.fill(bytes, from, node == 0 ? bytes.length / 2 : bytes.length, (byte) 0);
      Files.write(log, bytes);
    }
    up().succeeded();
    assertThat(count("a", "b", "c")).isEqualTo(before);
  }

  @Test
  void copiesThatEachLostAnotherPartOfALargeBatchAreCombined() throws Exception {
    int port = TestPorts.reserve();
    up("--nodes", 3, "--port", port, "--shards", 1, "--java-option=-Xmx256m").succeeded();
    var csv = new StringBuilder("segment,household\n");
    for (int pair = 0; pair < 800_000; pair++) {
      csv.append("s").append(pair % 4).append(",h").append(pair / 4).append('\n');
    }
    try (ReachClient client = client()) {
      client.ingest(csv.toString().getBytes(UTF_8));
    }
    awaitStored();
    down();
    for (int node = 0; node < 3; node++) {
      List<Path> parts =
          replicas(node).stream()
              .sorted(Comparator.comparingLong(log -> log.toFile().lastModified()))
              .toList();
      assertThat(parts).hasSizeGreaterThan(3);
      Files.delete(node == 0 ? parts.getFirst() : parts.getLast());
    }
    up().succeeded();
    assertThat(count("s0", "s3")).isEqualTo(200_000);
  }
}
