package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.api.FormSetting;
import reach.base.Deadline;
import reach.base.IdRules;
import reach.base.Scope;
import reach.gateway.batch.Batch;
import reach.gateway.batch.BatchCsv;
import reach.gateway.batch.DigestFolder;
import reach.gateway.batch.SwapGuard;
import reach.names.Dictionary;
import reach.names.MemoryCatalog;
import reach.sketch.Sharding;

/// Times one thread from CSV bytes to slices. Its arguments are the number of segments to draw from
/// and the number of consecutive rows that share a household. A third, `lower`, `upper` or
/// `base64`, makes the households SHA-256 digests that are written so. The first pass meets new
/// names.
final class IngestBenchmark {
  private static final int BATCHES = 100;
  private static final int ROWS = 100_000;
  private static final DigestSettings SETTINGS =
      DigestSettings.NEW.with(new FormSetting(64, DigestForm.HEX));
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private IngestBenchmark() {}

  static void main(String[] args) throws IOException {
    List<byte[]> batches =
        batches(
            Integer.parseInt(args[0]), Integer.parseInt(args[1]), args.length > 2 ? args[2] : "");
    Path dir = Files.createTempDirectory("ingest");
    try (var dictionary = Dictionary.open(dir, new MemoryCatalog())) {
      for (int pass = 0; pass < 5; pass++) {
        long start = System.nanoTime();
        for (byte[] csv : batches) {
          BatchCsv.read(
              new ByteArrayInputStream(csv),
              new IdRules(),
              Scope.ALL,
              "",
              (_, _, _, _, _, _) -> {});
        }
        long parsed = System.nanoTime();
        long allocated = THREADS.getCurrentThreadAllocatedBytes();
        for (byte[] csv : batches) {
          try (var batch =
              new Batch(
                  dictionary,
                  dir,
                  0,
                  _ -> {},
                  () -> {},
                  new DigestFolder(false, SETTINGS, () -> SETTINGS))) {
            BatchCsv.read(
                new ByteArrayInputStream(csv),
                new IdRules(),
                Scope.ALL,
                "",
                new SwapGuard(dictionary.names(), Scope.ALL, batch));
            batch.finish(Deadline.after(Duration.ofMinutes(1))).slices(new Sharding(600, 200));
          }
        }
        System.out.printf(
            "M rows/s: parsing alone %.1f, to slices %.2f, with %d bytes a row%n",
            1e3 * BATCHES * ROWS / (parsed - start),
            1e3 * BATCHES * ROWS / (System.nanoTime() - parsed),
            (THREADS.getCurrentThreadAllocatedBytes() - allocated) / (BATCHES * ROWS));
      }
    }
    Files.delete(dir);
  }

  private static List<byte[]> batches(int segments, int degree, String spelling) {
    HexFormat hex = spelling.equals("upper") ? HexFormat.of().withUpperCase() : HexFormat.of();
    var random = new Random(1);
    List<byte[]> batches = new ArrayList<>();
    for (int batch = 0; batch < BATCHES; batch++) {
      var csv = new StringBuilder("segment,household\n");
      for (int row = batch * ROWS; row < (batch + 1) * ROWS; row++) {
        int segment = random.nextInt(segments);
        csv.append("vendor" + segment % 199 + "/topic" + segment % 53 + "/" + segment);
        long household = 100_000_000L + row / degree;
        String digest = hex.toHexDigits(household * 0x9e3779b97f4a7c15L).repeat(4);
        if (spelling.equals("base64")) {
          digest = DigestText.converted(digest, DigestForm.BASE64);
        }
        csv.append("," + (spelling.isEmpty() ? "hh" + household : digest) + "\n");
      }
      batches.add(csv.toString().getBytes(UTF_8));
    }
    return batches;
  }
}
