package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;

/// Programs that were written from the manual keep working.
class JavaExampleIT extends WithCluster {
  private static final Path ROOT = Outcome.LAUNCHER.getParent();

  @Test
  void todaysExampleAndThatOfRelease030RunOnTheDocumentedClassPath() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    List<String> examples =
        List.of(
            Manual.javaExample(ROOT.resolve("docs/planning.md")),
            Files.readString(ROOT.resolve("tests/src/test/resources/reach/ops/example-0.3.0.txt")));

    for (String example : examples) {
      Outcome outcome =
          Outcome.ofProcess(
              ROOT,
              Path.of(System.getProperty("java.home"), "bin", "java"),
              "-cp",
              "target/reach.jar:target/lib/*",
              Files.writeString(temp.resolve("Example.java"), example),
              folder().blueprint().urls().getFirst(),
              dir().resolve("token"));
      assertThat(outcome.succeeded()).startsWith("1 households on snapshot");
    }
  }
}
