package reach.ops;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import reach.Main;

/// What a command printed, and its exit code.
record Outcome(int exit, String out, String err) {
  static final Path LAUNCHER = Path.of("reach").toAbsolutePath();

  /// Runs a command in this process.
  static Outcome of(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new Outcome(exit, out.toString(), err.toString());
  }

  /// Runs a program in a folder, and reads both its streams to their end. So it never returns if a
  /// node has kept hold of one.
  static Outcome ofProcess(Path folder, Object... command) throws Exception {
    return ofProcess(Map.of(), folder, command);
  }

  /// The same, with more environment variables.
  static Outcome ofProcess(Map<String, String> environment, Path folder, Object... command)
      throws Exception {
    var builder = new ProcessBuilder(Stream.of(command).map(String::valueOf).toList());
    builder.environment().putAll(environment);
    Process process = builder.directory(folder.toFile()).start();
    FutureTask<String> err = new FutureTask<>(() -> text(process.getErrorStream()));
    Thread.ofPlatform().daemon().start(err);
    String out = text(process.getInputStream());
    return new Outcome(process.waitFor(), out, err.get());
  }

  /// What the command printed, provided that it succeeded.
  String succeeded() {
    if (exit != 0) {
      throw new AssertionError("the command failed: " + this);
    }
    return out;
  }

  private static String text(InputStream stream) throws IOException {
    return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
  }
}
