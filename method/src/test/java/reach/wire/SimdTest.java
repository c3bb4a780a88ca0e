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
  @CsvSource({"1, false", "4, true"})
  void onlyAJvmWithFewCoresHoldsItsVectorLoopsBack(int cores, boolean atOnce) throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:ActiveProcessorCount=" + cores,
                "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HeldThenFree.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(jvm.inputReader().readAllAsString())
        .contains("held %b, free %b, same true".formatted(atOnce && Simd.ENABLED, Simd.ENABLED));
  }

  static final class HeldThenFree {
    private HeldThenFree() {}

    static void main() {
      int[] values = new SplittableRandom(1).ints(1_000, 0, 5_000).toArray();
      Simd.holdBack(true);
      boolean held = Simd.inUse();
      var writer = new WireWriter();
      writer.writePacked(values, values.length);
      Simd.holdBack(false);
      boolean same = Arrays.equals(values, new WireReader(writer.toBytes()).readPacked());
      System.out.printf("held %b, free %b, same %b%n", held, Simd.inUse(), same);
    }
  }
}
