package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// A node changes no file of another cluster.
class ForeignFolderIT extends WithCluster {
  private static final String CAUSE = "holds another cluster's data";

  @Test
  void aNodeStopsOnAnotherClustersFolderOrAnyPartOfItAndChangesNothing() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    ingest("first");
    awaitStored();
    down();
    Path first = Files.move(dir(), temp.resolve("first"));
    Path foreign = first.resolve("nodes/n0/data");
    Map<Path, String> before = contents(foreign);
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    ingest("second");
    down();

    for (String part : List.of("", "history", "catalog", "shards")) {
      Path own = data(0).resolve(part);
      Files.move(own, temp.resolve("aside"));
      Files.move(foreign.resolve(part), own);

      assertThat(up().err()).as(part).contains("n0 has stopped", CAUSE);
      assertThat(Outcome.of("check", node(0)).err()).as(part).contains(CAUSE);

      Files.move(own, foreign.resolve(part));
      Files.move(temp.resolve("aside"), own);
      assertThat(contents(foreign)).as(part).isEqualTo(before);
    }

    // An earlier release left these beside its own when it took a folder over.
    Outcome.ofProcess(temp, "cp", "-R", foreign.resolve("history"), data(0)).succeeded();
    up().succeeded();
    assertThat(count("second")).isEqualTo(2);
    down();
    SafeFiles.deleteTree(dir());
    Files.move(first, dir());
    up().succeeded();
    assertThat(count("first")).isEqualTo(2);
  }

  private static Map<Path, String> contents(Path folder) throws IOException {
    var contents = new TreeMap<Path, String>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
