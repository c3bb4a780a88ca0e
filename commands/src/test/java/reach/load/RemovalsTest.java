package reach.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.DigestForm;
import reach.api.DigestText;
import reach.load.folder.Inputs;

class RemovalsTest {
  @TempDir Path dir;

  @Test
  void removeTakesOutEveryPair() {
    assertThat(Loaded.text("household,segments\n1,a|b\n", "--remove").saved())
        .containsExactly("-a>1", "-b>1");
    assertThatThrownBy(() -> Loaded.text("", "--remove", "--op-column", "op"))
        .hasMessageContaining("not both");
  }

  @Test
  void anOpColumnIsReadInAnyCaseAndFormat() throws IOException {
    String csv = "Action,segment,household\nADD,a,1\n Remove ,a,1\ndelete,b,1\n";
    assertThat(Loaded.text(csv, "--op-column", "action").saved())
        .containsExactly("a>1", "-a>1", "-b>1");
    assertThat(
            Loaded.text("{\"segment\":\"a\",\"household\":1,\"op\":\"DELETE\"}", "--op-column=op")
                .saved())
        .containsExactly("-a>1");
    Path partition = Files.createDirectory(dir.resolve("op=remove"));
    Files.writeString(partition.resolve("a.csv"), "segment,household\na,1\n");
    assertThat(Loaded.file(dir, "--op-column", "op").saved()).containsExactly("-a>1");
  }

  @Test
  void aDoubtfulOpSavesNothing() {
    String header = "segment,household,op\n";
    assertThat(Loaded.text(header + "a,1,add\na,2,upsert\n", "--op-column", "op").refusal())
        .contains("line 3", "upsert", "add, remove or delete");
    assertThat(Loaded.text(header + "a,1,\n", "--op-column", "op").refusal()).contains("line 2");
    assertThat(Loaded.text(header + "a,1,add\n", "--op-column", "verb").refusal())
        .contains("--op-column names");
    assertThat(Loaded.text(header + "a,1,add\n").refusal()).contains("--op-column");
    assertThat(Loaded.text(header + "a,1,add\n", "--remove").refusal()).contains("--op-column");
  }

  @Test
  void theLastRowForAPairWinsAcrossFilesWhileBatchesOvertakeEachOther() throws IOException {
    var random = new Random(1);
    Set<String> expected = new HashSet<>();
    List<Path> files = new ArrayList<>();
    for (int file = 9; file > 0; file--) {
      var csv = new StringBuilder("segment,household,op\n");
      for (int row = file == 5 ? 900_000 : 300; row > 0; row--) {
        String segment = "s" + random.nextInt(9);
        int household = random.nextInt(100);
        boolean removes = random.nextBoolean();
        csv.append(segment).append(',').append(household).append(removes ? ",remove\n" : ",add\n");
        apply((removes ? "-" : "") + segment + ">" + household, expected);
      }
      files.add(Files.writeString(dir.resolve(file + ".csv"), csv));
    }
    Set<String> saved = new HashSet<>();
    var batches = new AtomicInteger();

    LoadReport report =
        new Loader(files, InputStream.nullInputStream(), Loaded.options("--op-column", "op"))
            .load(
                (csv, _) -> {
                  LockSupport.parkNanos(batches.incrementAndGet() % 3 == 0 ? 30_000_000 : 0);
                  List<String> rows = new ArrayList<>();
                  Loaded.save(csv, rows);
                  synchronized (saved) {
                    rows.forEach(row -> apply(row, saved));
                  }
                  return 1;
                },
                4,
                Progress.NONE);

    assertThat(report.errors()).isEmpty();
    assertThat(saved).isEqualTo(expected);
  }

  @Test
  void allSpellingsOfADigestStayInOneLaneAndSoInOrder() {
    var random = new Random(3);
    var csv = new StringBuilder("segment,household,op\n");
    for (int household = 0; household < 200; household++) {
      String id = new UUID(random.nextLong(), random.nextLong()).toString();
      csv.append("s,%s,add\ns,%s,remove\n".formatted(id, id.toUpperCase(Locale.ROOT)));
      String hex = id.replace("-", "");
      csv.append(
          "s,%s,add\ns,%s,remove\n".formatted(hex, DigestText.converted(hex, DigestForm.BASE64)));
    }
    var input = new ByteArrayInputStream(csv.toString().getBytes(StandardCharsets.UTF_8));
    Set<String> leftBySomeLane = ConcurrentHashMap.newKeySet();

    LoadReport report =
        new Loader(List.of(Path.of("-")), input, Loaded.options("--op-column", "op"))
            .load(
                (batch, _) -> {
                  List<String> rows = new ArrayList<>();
                  Loaded.save(batch, rows);
                  Set<String> left = new HashSet<>();
                  rows.forEach(row -> apply(inHex(row).toLowerCase(Locale.ROOT), left));
                  leftBySomeLane.addAll(left);
                  return 1;
                },
                8,
                Progress.NONE);

    assertThat(report.pairs()).isEqualTo(800);
    assertThat(leftBySomeLane).isEmpty();
  }

  private static String inHex(String row) {
    return Pattern.compile("[\\w+/]{22}==")
        .matcher(row)
        .replaceAll(id -> DigestText.converted(id.group(), DigestForm.HEX));
  }

  @Test
  void aBadInputStopsThoseAfterIt() throws IOException {
    String header = "segment,household,op\n";
    Path after = Files.writeString(dir.resolve("after.csv"), header + "z,1,add\n");
    String row = "a," + "h".repeat(200) + ",add\n";
    byte[] pipe =
        (header + row.repeat(Inputs.CHECKED_BYTES / 200) + "a,,add\n")
            .getBytes(StandardCharsets.UTF_8);

    Loaded loaded =
        Loaded.of(
            new Loader(
                List.of(Path.of("-"), after),
                new ByteArrayInputStream(pipe),
                Loaded.options("--op-column", "op")));

    assertThat(loaded.pairs()).isNotEmpty().doesNotContain("z>1");
    assertThat(loaded.report().errors().getLast()).contains("none after it was read");
  }

  private static void apply(String row, Set<String> pairs) {
    if (row.startsWith("-")) {
      pairs.remove(row.substring(1));
    } else {
      pairs.add(row);
    }
  }
}
