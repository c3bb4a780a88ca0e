package reach.faults;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/// Makes what the next release might be, from this checkout's sources. It has one more format
/// level, at which messages, the catalog's commands and the stores' indexes have versions that this
/// build refuses. Its solver is a new one that makes other picks.
final class NextBuild {
  private static final String RAISED =
      "(reach.wire.FormatLevel.current() == reach.wire.FormatLevel.NEWEST ? 1 : 0)";

  /// Other classes have these constants compiled in.
  private static final Pattern INLINED = Pattern.compile("FormatLevel\\.NEWEST|SOLVER_VERSION");

  private record Edit(String file, String pattern, String replacement) {}

  private static final List<Edit> EDITS =
      List.of(
          new Edit("wire/FormatLevel.java", "int NEWEST = ", "$0 1 + "),
          new Edit("sketch/SketchSpec.java", "int SOLVER_VERSION = ", "$0 1 + "),
          new Edit(
              "solver/Solver.java",
              "SketchSpec spec = active.spec\\(\\);",
              "$0 spec = new SketchSpec(~spec.seed(), spec.coveredHouseholds(), spec.degreeCap(), spec.sketchPairs(), spec.solver());"),
          writingNext("runtime/Versioned.java"),
          readingNext("runtime/Versioned.java", "VERSION"),
          writingNext("question/Request.java"),
          readingNext("question/Request.java", "VERSION"),
          writingNext("state/IndexFormat.java"),
          readingNext("state/IndexFormat.java", "version"));

  private NextBuild() {}

  private static Edit writingNext(String file) {
    return new Edit(file, "writeVarint\\(VERSION", "$0 + " + RAISED);
  }

  private static Edit readingNext(String file, String version) {
    return new Edit(
        file,
        "in.expectVersion\\(.*, %s\\);".formatted(version),
        "reach.base.Checks.require(in.readVarint() <= VERSION + 1, \"too new\");");
  }

  /// Fills a new folder as a release is laid out, and returns its launcher.
  static String make(Path folder) throws IOException, InterruptedException {
    Path launcher = Path.of(LocalCluster.LAUNCHER).toRealPath();
    Shell.run(launcher.toString(), "build");
    Process fingerprint =
        new ProcessBuilder(launcher.resolveSibling("scripts/fingerprint").toString()).start();
    Path built =
        launcher.resolveSibling("target/builds").resolve(fingerprint.inputReader().readLine());
    Path lib = Files.createDirectories(folder.resolve("lib"));
    List<String> jars = new ArrayList<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(built, "*.jar")) {
      for (Path jar : all) {
        jars.add(Files.copy(jar, lib.resolve(jar.getFileName())).toString());
      }
    }
    var unused = new ArrayList<>(EDITS);
    for (String module : List.of("method", "store", "server")) {
      String classes = folder.resolve("classes").resolve(module).toString();
      var javac =
          new ArrayList<>(
              List.of("-proc:none", "-nowarn", "-d", classes, "-cp", String.join(":", jars)));
      javac.addAll(
          changedSources(
              launcher.resolveSibling(module + "/src/main/java"),
              folder.resolve("sources"),
              unused));
      runTool("javac", javac);
      runTool(
          "jar",
          List.of("-uf", lib.resolve("reach-" + module + ".jar").toString(), "-C", classes, "."));
    }
    if (!unused.isEmpty()) {
      throw new IllegalStateException("the sources no longer have a place for " + unused);
    }
    return Files.copy(launcher, folder.resolve("reach"), StandardCopyOption.COPY_ATTRIBUTES)
        .toString();
  }

  /// Writes the sources that must be compiled again, and takes the edits made off `unused`.
  private static List<String> changedSources(Path from, Path to, List<Edit> unused)
      throws IOException {
    List<String> written = new ArrayList<>();
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String original = Files.readString(file);
        String text = original;
        for (Edit edit : EDITS) {
          if (file.endsWith(edit.file) && Pattern.compile(edit.pattern).matcher(text).find()) {
            text = text.replaceAll(edit.pattern, edit.replacement);
            unused.remove(edit);
          }
        }
        if (!text.equals(original) || INLINED.matcher(text).find()) {
          Path copy = to.resolve(from.relativize(file));
          Files.createDirectories(copy.getParent());
          written.add(Files.writeString(copy, text).toString());
        }
      }
    }
    return written;
  }

  private static void runTool(String name, List<String> arguments) throws IOException {
    if (ToolProvider.findFirst(name)
            .orElseThrow()
            .run(System.out, System.err, arguments.toArray(String[]::new))
        != 0) {
      throw new IOException(name + " failed");
    }
  }
}
