package reach.bench.history;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.bench.workload.Mix;
import reach.generate.Recipe;
import reach.generate.market.Shape;
import reach.io.SafeFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// A [Run] on disk: a version line and then JSON, in gzip, which supplies the checksum.
///
/// Questions and batches are stored by number, so the version also covers the generator and the
/// workload. Raise it when either changes.
public final class RunFile {
  static final String SUFFIX = ".run.gz";

  private static final byte[] VERSION = "reach bench run 4\n".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] VERSION_3 = "reach bench run 3\n".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] VERSION_2 = "reach bench run 2\n".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] VERSION_1 = "reach bench run 1\n".getBytes(StandardCharsets.US_ASCII);

  private RunFile() {}

  public static void write(Path file, Run run) throws IOException {
    var zipped = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(zipped)) {
      out.write(VERSION);
      out.write(Json.write(run));
    }
    SafeFiles.replace(file, zipped.toByteArray());
  }

  public static Run read(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file)) {
      try (InputStream in = new GZIPInputStream(raw)) {
        byte[] version = in.readNBytes(VERSION.length);
        if (Arrays.equals(version, VERSION_1)) {
          return Json.read(fromVersion1(in.readAllBytes()), Run.class);
        }
        if (Arrays.equals(version, VERSION_2)) {
          return Json.read(without(in.readAllBytes(), "removals", "bands"), Run.class);
        }
        if (Arrays.equals(version, VERSION_3)) {
          return Json.read(without(in.readAllBytes(), "bands"), Run.class);
        }
        if (!Arrays.equals(version, VERSION)) {
          throw new Refusal(Reason.MISMATCH, file + " is not a version 1 to 4 benchmark run");
        }
        return Json.read(in.readAllBytes(), Run.class);
      } catch (IOException e) {
        throw new Refusal(Reason.DAMAGED, file + " is damaged: " + e.getMessage());
      }
    }
  }

  /// Turns off the parts of a recipe that the file's version did not have.
  private static byte[] without(byte[] json, String... parts) {
    ObjectNode run = Json.read(json, ObjectNode.class);
    for (String part : parts) {
      run.withObjectProperty("recipe").put(part, false);
    }
    return Json.write(run);
  }

  /// Version 1 knew only the classic shapes, as `WIDE` and `DEEP`.
  private static byte[] fromVersion1(byte[] json) {
    ObjectNode run = Json.read(json, ObjectNode.class);
    JsonNode old = run.path("recipe");
    Shape shape = Shape.valueOf("CLASSIC_" + old.path("shape").asString());
    run.putPOJO("recipe", new Recipe(shape, old.path("seed").asLong(), old.path("pairs").asLong()));
    run.put("warm_up_micros", 0);
    run.path("exchanges").forEach(exchange -> ((ObjectNode) exchange).putPOJO("mix", Mix.CLASSIC));
    return Json.write(run);
  }
}
