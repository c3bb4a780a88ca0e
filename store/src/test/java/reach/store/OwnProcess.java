package reach.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;

/// For tests of memory, which need a JVM to themselves.
public final class OwnProcess {
  private OwnProcess() {}

  /// Runs a class's `main` in a new JVM, which must end well.
  public static void run(String option, Class<?> program, String... arguments) throws Exception {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            option,
            "-XX:+UseG1GC",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            program.getName());
    builder.command().addAll(List.of(arguments));
    Process process = builder.redirectErrorStream(true).start();
    try (var output = process.inputReader()) {
      String printed = String.join("\n", output.lines().toList());
      assertThat(process.waitFor()).as(printed).isZero();
    }
  }
}
