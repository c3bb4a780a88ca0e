package reach.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Each case has a JVM of its own, with a node's access to the Vector API.
class SimdTest {
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "4, true"})
  void aJvmWithFewCoresNeverTakesTheVectorLoops(int cores, boolean mayTakeThem) throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:ActiveProcessorCount=" + cores,
                "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Packing.class.getName())
            .redirectErrorStream(true)
            .start();

    String printed = jvm.inputReader().readAllAsString();
    assertThat(printed).contains("same true");
    // This JVM may have few cores itself.
    if (!mayTakeThem || Simd.ENABLED) {
      assertThat(printed).contains("vectors " + mayTakeThem);
    }
  }

  static final class Packing {
    private Packing() {}

    static void main() {
      int[] values = new SplittableRandom(1).ints(1_000, 0, 5_000).toArray();
      var writer = new WireWriter();
      writer.writePacked(values, values.length);
      boolean same = Arrays.equals(values, new WireReader(writer.toBytes()).readPacked());
      System.out.printf("vectors %b, same %b%n", Simd.inUse(), same);
    }
  }
}
