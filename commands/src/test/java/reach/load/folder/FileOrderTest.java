package reach.load.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Refusal;

class FileOrderTest {
  private static final String UUID_A = "9a1b2c3d-1111-4222-8333-444444444444";
  private static final String UUID_B = "0f1b2c3d-aaaa-4222-8333-444444444444";

  private static List<Path> inOrder(List<Path> files) {
    return Uncheck.get(() -> FileOrder.of(files, _ -> Instant.EPOCH));
  }

  /// Each name is followed by `@` and the second at which its file was written.
  private static List<Path> inOrderWithTimes(String names) throws IOException {
    Map<Path, Instant> times = new HashMap<>();
    for (String name : names.split(" ", -1)) {
      String[] parts = name.split("@", -1);
      times.put(Path.of(parts[0]), Instant.ofEpochSecond(Long.parseLong(parts[1])));
    }
    return FileOrder.of(List.copyOf(times.keySet()), times::get);
  }

  private static List<Path> paths(String names) {
    return Stream.of(names.split(" ", -1)).map(Path::of).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "only-12-11-26.csv",
        "part-9.csv part-10.csv part-100.csv",
        "part-00000 part-00001 part-00017",
        "000000_0 000001_0 000004_0",
        "batch-100.csv batch-200.csv batch-1000.csv",
        "c-1101.csv c-1102.csv c-1103.csv",
        "topic+0+0000000900.json topic+0+0000010000.json",
        "v1.9.csv v1.10.csv",
        "c-2027-01-07-09-9.csv c-2027-01-07-09-10.csv c-2027-01-07-09-60.csv c-2027-01-07-10-1.csv",
        "c_2027010709_0059.csv c_2027010709_0060.csv",
        "2027-01-07T0930-0099.csv 2027-01-07T0930-0100.csv",
        "2027/01/31.csv 2027/01/32.csv 2027/02/1.csv",
        "2026-10-25T0215+0200.csv 2026-10-25T0245+0200.csv",
        "1799317805.csv 1801011200.csv",
        "c-1799353538.250.csv c-1799353538.500.csv",
        "01-05-2027.csv 01-06-2027.csv",
        "2026-12-31.csv.gz 2027-01-01.csv",
        "2026-9-30.csv 2026-10-1.csv 2027-1-2.csv",
        "c_202612.csv c_202701.csv",
        "2026-12/c.csv 2027-01/c.csv",
        "202701061200.csv 20270107.csv",
        "e.2027-01-07.9.csv e.2027-01-07.10.csv e.2027-01-08.1.csv",
        "20270107T9.csv 20270107T10.csv",
        "2027-01-07T09:59:59Z.csv 2027-01-07T10:00:00Z.csv 2027-01-08T01:00:00Z.csv",
        "2027-01-07-2030.csv 2027-02-01-2030.csv 2028-01-01-2030.csv",
        "year=2026/month=12/day=31/0.csv year=2027/month=1/day=1/0.csv",
        "dt=2027-01-07/hour=9/p-0.csv dt=2027-01-07/hour=9/p-1.csv dt=2027-01-07/hour=10/p-0.csv",
        "dt=2027-01-07/part-00001-" + UUID_A + ".csv dt=2027-01-08/part-00000-" + UUID_B + ".csv",
        "2027/01/07/10/s-1-2027-01-07-10-09-59-"
            + UUID_A
            + " 2027/01/07/10/s-1-2027-01-07-10-30-05-"
            + UUID_B
      })
  void filesGoByATimeThatStartsWithItsYearAndThenByOneCounter(String names) {
    List<Path> files = paths(names);
    assertThat(inOrder(files.reversed())).isEqualTo(files);
    assertThat(inOrder(files)).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c.csv c-2.csv",
        "monday.csv tuesday.csv",
        "op=add/c.csv op=remove/c.csv",
        "c_12-11-26.csv c_01-10-27.csv",
        "c_12-2026.csv c_01-2027.csv",
        "c_122026.csv c_012027.csv",
        "c_1231.csv c_0101.csv",
        "c_2027-Jan-31.csv c_2027-Feb-01.csv",
        "2027/31-01-2027.csv 2027/01-02-2027.csv",
        "2027/02-01-2027.csv 2027/01-02-2027.csv",
        "02-01-2027.csv 01-02-2027.csv",
        "2027-01-07/12-31-26.csv 2027-01-07/01-01-27.csv",
        "store_1_2027-01-08.csv store_2_2027-01-07.csv",
        "00000009.csv 0000000A.csv 00000010.csv",
        "part-1.csv part-01.csv",
        "part-1.csv part-1.csv.gz",
        "part-0-" + UUID_A + ".csv part-1-" + UUID_B + ".csv",
        "1799000000.csv 1798000000000.csv",
        "c-1799353538.25.csv c-1799353538.5.csv",
        "2027-01-07T10:30:05.25.csv 2027-01-07T10:30:05.5.csv",
        "2027-01-07T10:30:05.csv 2027-01-07T10:30:05.5.csv",
        "20270107T930.csv 20270107T1030.csv",
        "2027-01-07-11.csv 2027-01-07-1030.csv",
        "2026-10-25T0245+0200.csv 2026-10-25T0215+0100.csv",
        "2026-10-25T02-45-00+02.csv 2026-10-25T02-15-00+01.csv",
        "2026-11-01T0145-0400.csv 2026-11-01T0115-0500.csv",
        "2026-11-01_01-45-00-04-00.csv 2026-11-01_01-15-00-05-00.csv",
        "2027-01-07_12-30PM.csv 2027-01-07_01-30PM.csv",
        "2026-10-25T02:30+02:00.csv 2026-10-25T02:10+01:00.csv"
      })
  void namesWithNoSureOrderAreRefused(String names) {
    for (List<Path> files : List.of(paths(names), paths(names).reversed())) {
      assertThatThrownBy(() -> inOrder(files)).hasMessageContaining("name the files");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "changes.1.csv.gz@0 changes.2.csv.gz@0 changes.3.csv.gz@0",
        "changes.csv.4@0 changes.csv.5.gz@0",
        "web2.1.csv@0 web2.2.csv@0",
        "export-2027-01-10/changes.1.csv@0 export-2027-01-10/changes.2.csv@0",
        "daily.0/c.csv@0 daily.1/c.csv@0",
        "c-1.csv@40 c-2.csv@20 c-3.csv@0",
        "c_001.csv@90000 c_002.csv@0",
        "c.2027-01-07.1.csv@90 c.2027-01-07.2.csv@0",
        "c-1.csv@30000 c-2.csv@10000 c-3.csv@20000"
      })
  void aCounterThatMayFallWithTimeIsRefused(String names) {
    assertThatThrownBy(() -> inOrderWithTimes(names)).hasMessageContaining("the oldest first");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-00000.csv@100 part-00001.csv@0",
        "part-1.csv@1 part-2.csv@0",
        "data_0.csv@3 data_1.csv@0",
        "out/part.0.parquet@0 out/part.1.parquet@0",
        "part-8.csv@50 part-9.csv@90 part-10.csv@0",
        "c-1.csv@0 c-2.csv@90000",
        "c.2027-01-07.1.csv@0 c.2027-01-07.2.csv@0",
        "c.1799317805.csv@0 c.1801011200.csv@0",
        "c.000.csv@0 c.001.csv@0",
        "2027-01-07.csv@90000 2027-01-08.csv@0"
      })
  void filesThatWereWrittenOrCopiedTogetherGoByTheirNames(String names) throws IOException {
    assertThat(inOrderWithTimes(names)).isEqualTo(paths(names.replaceAll("@\\d+", "")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MM-dd-uuuu",
        "dd.MM.uuuu",
        "d-M-uu",
        "uu-MM-dd",
        "MMdduuuu",
        "ddMMuuuu",
        "MMdduu",
        "ddMMuu",
        "Mdduuuu",
        "ddMMuuuuHHmm",
        "MMdduuHHmmss",
        "M/d/uuuu/'part'",
        "MMM dd uuuu",
        "dd-MMM-uuuu",
        "uuuu-MMM-dd",
        "uuuu/dd-MM-uuuu",
        "uuuu/MM-dd-uuuu",
        "uuuu/MM/dd-MM-uuuu",
        "dd-MM-uuuu-HH-mm",
        "HH-mm_uuuu-MM-dd",
        "uuuu-MM-dd_hh-mma",
        "uuuu-M-d_H-m",
        "uuuuMMddHHmmss"
      })
  void noFormOfTimeIsReadOutOfOrder(String form) {
    var format = DateTimeFormatter.ofPattern("'c_'" + form + "'.csv'", Locale.US);
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      var start = LocalDateTime.of(2026, 1, 1, 0, 0).plusHours(random.nextInt(24 * 730));
      int hours = 1 + random.nextInt(1 << random.nextInt(14));
      List<Path> files =
          Stream.of(start, start.plusHours(hours))
              .map(time -> Path.of(time.format(format)))
              .distinct()
              .toList();
      try {
        assertThat(inOrder(files.reversed())).isEqualTo(files);
      } catch (Refusal refusal) {
        assertThat(refusal).hasMessageContaining("name the files");
      }
    }
  }
}
