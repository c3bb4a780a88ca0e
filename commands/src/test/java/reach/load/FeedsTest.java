package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.api.DigestForm.HEX;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.DigestText;
import reach.base.IdRules;
import reach.load.row.Op;
import reach.load.row.RowChange;

/// Days from a column, and Delta's change feed.
class FeedsTest {
  private static final String DELTA = "segment,household,_change_type,_commit_version\n";
  private static final String UNVERSIONED = "segment,household,_change_type\n";
  private static final String OP = "--op-column=_change_type";

  private final LocalDate seen = LocalDate.now(UTC).minusDays(5);

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "#, 0",
    "#T23:59:59.999Z, 0",
    "# 09:30, 0",
    "# 23:00:00 UTC, 0",
    "#T23:00:00-05:00, 1",
    "# 01:00:00.5+02, -1",
    "#T01:00:00+0530, -1",
    "basic, 0",
    "seconds, 0",
    "seconds000000, 0",
    "seconds.123456, 0",
    "basicT185424Z, 0",
    "basicT0100+0530, -1",
    "basicT235959.5-01, 1"
  })
  void aDateOrATimeGivesItsDayInUtc(String form, int later) {
    String cell =
        form.replace("#", seen.toString())
            .replace("basic", seen.toString().replace("-", ""))
            .replace("seconds", String.valueOf(seen.toEpochDay() * 86_400 + 86_399));
    assertThat(
            Loaded.text("segment,household,seen\na,h1," + cell + "\n", "--day-column=seen").saved())
        .containsExactly("a>h1@" + seen.plusDays(later));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "NULL",
        "01/02/2026",
        "46000",
        "2026-02-30",
        "2026-01-05 09:30 EST",
        "1970-01-01",
        "9999-12-31"
      })
  void aDoubtfulDaySavesNothing(String cell) {
    String csv = "segment,household,seen\na,h1,%s\na,h2,%s\n".formatted(seen, cell);
    assertThat(Loaded.text(csv, "--day-column=seen").refusal()).contains("line 3", "the day");
  }

  @Test
  void aDayMayBeInJsonOrAPartitionAndOnlyAnAddNeedsOne() throws IOException {
    String json =
        """
        {"segment": "a", "household": 1, "op": "remove"}
        {"segment": "a", "household": 2, "op": "add", "seen": "%s"}
        """
            .formatted(seen);
    assertThat(Loaded.text(json, "--day-column=seen", "--op-column=op").saved())
        .containsExactly("-a>1", "a>2@" + seen);
    assertThat(Loaded.text(json, "--day-column=sean", "--op-column=op").refusal())
        .contains("line 2", "--day-column names");
    Path partition = Files.createDirectory(dir.resolve("dt=" + seen));
    Files.writeString(partition.resolve("a.csv"), "segment,household\na,1\n");
    assertThat(Loaded.file(dir, "--day-column=dt").saved()).containsExactly("a>1@" + seen);
  }

  @Test
  void batchesOfManyDaysGiveWhatTheRowsWouldInTurn() throws IOException {
    var random = new Random(1);
    Map<String, String> expected = new HashMap<>();
    var csv = new StringBuilder("segment,household,op,seen\n");
    for (int row = 0; row < 20_000; row++) {
      String pair = "s" + random.nextInt(9) + ">h" + random.nextInt(900);
      boolean removes = random.nextInt(3) == 0;
      LocalDate day = seen.minusDays(random.nextInt(20));
      csv.append(pair.replace('>', ',')).append(removes ? ",remove," : ",add," + day).append('\n');
      apply((removes ? "-" : "") + pair + "@" + day, expected);
    }
    Path file = Files.writeString(dir.resolve("a.csv"), csv);
    Map<String, String> saved = new HashMap<>();

    var options = Loaded.options("--op-column=op", "--day-column=seen");
    new Loader(List.of(file), InputStream.nullInputStream(), options)
        .load(
            (batch, day) -> {
              List<String> rows = new ArrayList<>();
              long count = Loaded.save(batch, rows);
              synchronized (saved) {
                rows.forEach(row -> apply(row + "@" + day, saved));
              }
              return count;
            },
            4,
            Progress.NONE);

    assertThat(saved).isNotEmpty().isEqualTo(expected);
  }

  @Test
  void lateRowsAfterRemovalsKeepBatchesLarge() throws IOException {
    var csv = new StringBuilder("segment,household,op,seen\n");
    for (int household = 0; household < 1_000; household++) {
      csv.append(
          "a,#,add,%s\na,#,remove,\na,#,add,%s\n"
              .formatted(seen, seen.minusDays(1))
              .replace("#", "h" + household));
    }
    Path file = Files.writeString(dir.resolve("a.csv"), csv);
    List<LocalDate> batches = new ArrayList<>();

    var options = Loaded.options("--op-column=op", "--day-column=seen");
    new Loader(List.of(file), InputStream.nullInputStream(), options)
        .load((_, day) -> batches.add(day) ? 1 : 0, 1, Progress.NONE);

    assertThat(batches).containsExactly(seen, seen.minusDays(1));
  }

  @Test
  void aJsonNumberWithAFractionIsAUnixTime() {
    String json =
        "{\"segment\": \"a\", \"household\": 1, \"seen\": %d.75}\n"
            .formatted(seen.toEpochDay() * 86_400 + 86_399);
    assertThat(Loaded.text(json, "--day-column=seen").saved()).containsExactly("a>1@" + seen);
  }

  @Test
  void aFolderWhoseTimesRunAgainstItsNumbersSavesNothing() throws IOException {
    for (int age = 1; age <= 2; age++) {
      Path log =
          Files.writeString(dir.resolve("log-" + age + ".csv"), "segment,household,op\na,1,add\n");
      Files.setLastModifiedTime(log, FileTime.from(Instant.now().minus(Duration.ofDays(age))));
    }
    assertThatThrownBy(() -> Loaded.file(dir, "--op-column=op")).hasMessageContaining("oldest");
  }

  private static void apply(String change, Map<String, String> days) {
    String[] parts = change.split("@", -1);
    if (change.startsWith("-")) {
      days.remove(parts[0].substring(1));
    } else {
      days.merge(parts[0], parts[1], (one, other) -> one.compareTo(other) > 0 ? one : other);
    }
  }

  @Test
  void aPreimageIsPassedOverOnlyWhereThePairStays() {
    String rows =
        """
        a,h1,insert
        a,h1,update_preimage
        a,h1,update_postimage
        a,h2,update_preimage
        a,h3,update_preimage
        b,h2,update_postimage
        a,h3,update_postimage
        b,h4,update_preimage
        c,h4,update_postimage
        a,h3,delete
        """;
    assertThat(Loaded.text(UNVERSIONED + rows, OP).saved())
        .containsExactly("a>h1", "a>h1", "-a>h2", "b>h2", "a>h3", "-b>h4", "c>h4", "-a>h3");
  }

  @Test
  void twoMovesOfAHouseholdAreNotTakenForOneThoughSortingLinesUpAPair() {
    String sorted =
        """
        segment,household,_change_type
        lead,h1,update_preimage
        trial,h1,update_preimage
        paid,h1,update_postimage
        trial,h1,update_postimage
        """;
    assertThat(Loaded.text(sorted, OP).refusal()).contains("_commit_version");
  }

  @Test
  void aCommitsRowsMayComeInAnyOrder() throws IOException {
    var random = new Random(2);
    Set<String> table = new HashSet<>();
    Set<String> loaded = new HashSet<>();
    var csv = new StringBuilder(DELTA);
    for (int version = 0; version < 200; version++) {
      List<String> rows = new ArrayList<>();
      for (String pair : table.stream().sorted().filter(_ -> random.nextInt(4) == 0).toList()) {
        table.remove(pair);
        rows.add(pair + (random.nextBoolean() ? ",delete," : ",update_preimage,") + version);
      }
      for (int tries = 0; tries < 9; tries++) {
        String pair = "s" + random.nextInt(5) + ",h" + random.nextInt(9);
        if (table.add(pair)) {
          rows.add(pair + (random.nextBoolean() ? ",insert," : ",update_postimage,") + version);
        }
      }
      Collections.shuffle(rows, random);
      rows.forEach(row -> csv.append(row).append('\n'));
    }

    for (String row : Loaded.file(Files.writeString(dir.resolve("a.csv"), csv), OP).saved()) {
      String pair = row.replace("-", "").replace('>', ',');
      boolean _ = row.startsWith("-") ? loaded.remove(pair) : loaded.add(pair);
    }

    assertThat(loaded).isNotEmpty().isEqualTo(table);
  }

  @Test
  void rowsWhoseOrderIsInDoubtSaveNothing() throws IOException {
    assertThat(Loaded.text(DELTA + "a,h1,delete,2\na,h1,insert,1\n", OP).refusal())
        .contains("line 3", "sort the rows");
    assertThat(
            Loaded.text(UNVERSIONED + "a,h1,update_postimage\na,h1,update_preimage\n", OP)
                .refusal())
        .contains("line 3", "_commit_version");
    Path later =
        Files.writeString(dir.resolve("later.csv"), DELTA + "a,h1,delete,2\nb,h1,delete,2\n");
    Path earlier = Files.writeString(dir.resolve("earlier.csv"), DELTA + "a,h1,insert,1\n");
    var loader =
        new Loader(List.of(later, earlier), InputStream.nullInputStream(), Loaded.options(OP));
    assertThat(Loaded.of(loader).refusal())
        .contains("earlier.csv", "commit 1 comes after commit 2");
  }

  @Test
  void aFeedWithNoneOfDeltasOwnWordsKeepsItsOrderWhateverItsVersions() {
    String deletes = "a,h2,delete,7\na,h3,delete,3\n";
    assertThat(Loaded.text(DELTA + deletes + "a,h2,add,1\na,h3,add,9\na,h3,delete,\n", OP).saved())
        .containsExactly("-a>h2", "-a>h3", "a>h2", "a>h3", "-a>h3");
    assertThat(Loaded.text(DELTA + deletes + "a,h2,insert,5\n", OP).refusal())
        .contains("commit 5 comes after commit 7");
    assertThat(Loaded.text(DELTA + "a,h2,insert,9\n" + deletes, OP).refusal())
        .contains("commit 7 comes after commit 9");
    assertThat(Loaded.text(DELTA + "a,h2,delete,\na,h2,insert,5\n", OP).refusal())
        .contains("line 3", "not a whole number");
  }

  @Test
  void theVersionsColumnIsFoundInAnyCase() {
    String header = "SEGMENT,HOUSEHOLD,_CHANGE_TYPE,_COMMIT_VERSION\n";
    assertThat(Loaded.text(header + "a,h1,insert,2\na,h1,delete,1\n", OP).refusal())
        .contains("sort the rows");
  }

  @Test
  void aCommitMayGoOnInTheNextFile() throws IOException {
    Path first = Files.writeString(dir.resolve("part-0.csv"), DELTA + "a,h1,insert,1\n");
    Path second =
        Files.writeString(dir.resolve("part-1.csv"), DELTA + "a,h1,delete,1\na,h2,delete,1\n");
    var loader =
        new Loader(List.of(first, second), InputStream.nullInputStream(), Loaded.options(OP));
    assertThat(Loaded.of(loader).saved()).containsExactly("a>h1", "-a>h2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "h1,update_preimage h2,update_postimage h2,update_preimage h1,update_postimage",
        "h1,update_preimage h2,update_preimage h2,update_postimage h3,update_postimage",
        "h1,insert h2,insert h1,delete",
        "h1,delete h1,insert",
        "h1,delete h1,update_preimage h1,update_postimage",
        "h1,insert h1,update_preimage"
      })
  void withoutVersionsAPairThatIsBothAddedAndRemovedSavesNothing(String rows) {
    String csv = UNVERSIONED + "a," + rows.replace(" ", "\na,") + "\n";
    assertThat(Loaded.text(csv, OP).refusal())
        .contains("both added and removed", "_commit_version");
  }

  @Test
  void withoutVersionsAFeedInAnyOrderIsLoadedRightOrRefused() {
    var random = new Random(3);
    int accepted = 0;
    for (int trial = 0; trial < 300; trial++) {
      Set<String> table = new TreeSet<>(List.of("0", "1", "2", "3", "4", "5"));
      Set<String> loaded = new HashSet<>(table);
      List<String> changes = new ArrayList<>();
      for (int step = 0; step < 4; step++) {
        String from = List.copyOf(table).get(random.nextInt(table.size()));
        String to = random.nextInt(3) == 0 ? from : String.valueOf(random.nextInt(12));
        if (random.nextBoolean() && (to.equals(from) || !table.contains(to))) {
          table.remove(from);
          table.add(to);
          changes.add("a,h%s,update_preimage\na,h%s,update_postimage\n".formatted(from, to));
        } else {
          changes.add("a,h%s,%s\n".formatted(to, table.add(to) ? "insert" : "delete"));
          if (changes.getLast().contains("delete")) {
            table.remove(to);
          }
        }
      }
      Collections.shuffle(changes, random);
      Loaded result = Loaded.text(UNVERSIONED + String.join("", changes), OP);
      if (result.report().succeeded()) {
        accepted++;
        for (String row : result.saved()) {
          String household = row.substring(row.indexOf('h') + 1);
          boolean _ = row.startsWith("-") ? loaded.remove(household) : loaded.add(household);
        }
        assertThat(loaded).as("%s", changes).isEqualTo(table);
      }
    }
    assertThat(accepted).isBetween(100, 250);
  }

  @Test
  void manyAddsAndRemovalsInOneSegmentAreNotTakenForEachOther() {
    var pairs = new UnorderedPairs(Integer.MAX_VALUE);
    var random = new Random(4);
    for (int row = 0; row < 600_000; row++) {
      byte[] household = Long.toString(random.nextLong()).getBytes(UTF_8);
      var pair = new PairChange(new byte[] {'a'}, household, row % 2 == 0, null);
      if (pair.removes()) {
        pairs.remove(pair);
      } else {
        pairs.add(pair);
      }
    }
    assertThat(pairs.isInDoubt()).isFalse();
  }

  @Test
  void withoutVersionsAFeedTooLongToRememberMayGoOnlyOneWay() {
    var pairs = new UnorderedPairs(2);
    for (byte household = 0; household < 9; household++) {
      pairs.add(new PairChange(new byte[] {'a'}, new byte[] {household}, false, null));
    }
    assertThat(pairs.isInDoubt()).isFalse();
    pairs.remove(new PairChange(new byte[] {'a'}, new byte[] {8}, true, null));
    assertThatThrownBy(pairs::refuseIfInDoubt).hasMessageContaining("too many rows");
  }

  @Test
  void aPauseSendsTheRowsOfACommitThatMayGoOn() {
    var commits = new DeltaCommits();
    List<PairChange> out = new ArrayList<>();
    give(commits, Op.INSERT, "1", out);
    give(commits, Op.DELETE, "2", out);
    commits.pause(out::add);
    assertThat(out).extracting(PairChange::removes).containsExactly(true, false);

    give(commits, Op.DELETE, "1", out);
    give(commits, Op.INSERT, "2", out);
    commits.send(out::add);
    assertThat(texts(out)).containsExactly("-2", "1", "2");
  }

  @Test
  void anUpdateWhosePreimagesComeLastWaitsForOnePauseOnly() {
    var commits = new DeltaCommits();
    List<PairChange> out = new ArrayList<>();
    give(commits, Op.UPDATE_POSTIMAGE, "new", out);
    give(commits, Op.UPDATE_PREIMAGE, "old", out);
    commits.pause(out::add);
    assertThat(texts(out)).containsExactly("new");
    commits.pause(out::add);
    assertThat(texts(out)).containsExactly("new", "-old");
  }

  @Test
  void aPauseWithinEveryUpdateRemovesNoPairThatStays() {
    var commits = new DeltaCommits();
    List<PairChange> out = new ArrayList<>();
    for (String household : List.of("1", "2", "3")) {
      give(commits, Op.UPDATE_PREIMAGE, household, out);
      commits.pause(out::add);
      give(commits, Op.UPDATE_POSTIMAGE, household, out);
    }
    commits.end(out::add);
    assertThat(texts(out)).containsExactly("1", "2", "3");
  }

  @Test
  void aDeletionThatHasOnlyItsKeyIsRefusedOutsideDeltasFeed() {
    assertThat(
            Loaded.text("household,segments,op\nh1,a|b,add\nh2,,delete\n", "--op-column=op")
                .refusal())
        .contains("line 3", "only its key");
    String first = "{\"household\": 1, \"segments\": [\"a\"], \"op\": \"add\"}\n";
    for (String segments : List.of("\"segments\": null, ", "")) {
      String second = "{\"household\": 2, %s\"op\": \"delete\"}\n".formatted(segments);
      assertThat(Loaded.text(first + second, "--op-column=op").refusal()).contains("only its key");
    }
    String delta =
        "household,segments,_change_type,_commit_version\nh1,a|b,insert,1\nh2,,delete,1\n";
    assertThat(Loaded.text(delta, OP).saved()).containsExactly("a>h1", "b>h1");
  }

  /// It overwrites a table, in any order and with pauses, and respells some of its digests.
  @ParameterizedTest
  @CsvSource({"200000, 16777216", "7, 16777216", "50, 512"})
  void aCommitOfAnyLengthLeavesItsAddsWhetherOrNotSpellingsAreJoined(int held, int heapBytes) {
    var random = new Random(5);
    List<String> before = new ArrayList<>();
    List<String> after = new ArrayList<>();
    for (int household = 0; household < 2_000; household++) {
      byte[] digest = new byte[32];
      random.nextBytes(digest);
      String hex = HexFormat.of().formatHex(digest);
      List<String> spellings =
          List.of(hex, hex.toUpperCase(Locale.ROOT), Base64.getEncoder().encodeToString(digest));
      for (List<String> table : List.of(before, after)) {
        if (random.nextInt(5) > 0) {
          table.add(spellings.get(random.nextInt(3)));
        }
      }
    }
    List<String> rows = new ArrayList<>(after);
    before.forEach(household -> rows.add("-" + household));
    Collections.shuffle(rows, random);
    var commits = new DeltaCommits(held, heapBytes);
    List<PairChange> out = new ArrayList<>();
    for (String row : rows) {
      give(commits, row.startsWith("-") ? Op.DELETE : Op.INSERT, row.replace("-", ""), out);
      if (random.nextInt(300) == 0) {
        commits.pause(out::add);
      }
    }
    commits.end(out::add);

    UnaryOperator<String> joined = id -> IdRules.foldDigest(DigestText.converted(id, HEX));
    for (UnaryOperator<String> stored : List.of(joined, UnaryOperator.<String>identity())) {
      Set<String> segment = new HashSet<>(before.stream().map(stored).toList());
      for (PairChange change : out) {
        String household = stored.apply(new String(change.household(), UTF_8));
        boolean _ = change.removes() ? segment.remove(household) : segment.add(household);
      }
      assertThat(segment).isEqualTo(Set.copyOf(after.stream().map(stored).toList()));
    }
  }

  @Test
  void anAddThatIsSentAgainKeepsItsDay() throws IOException {
    String header = DELTA.replace("\n", ",seen\n");
    String lower = "ab".repeat(16);
    String upper = lower.toUpperCase(Locale.ROOT);
    Files.writeString(dir.resolve("p-0.csv"), header + "a,%s,insert,1,%s\n".formatted(lower, seen));
    Files.writeString(dir.resolve("p-1.csv"), header + "a,%s,delete,1,\n".formatted(upper));
    String add = "a>" + lower + "@" + seen;
    assertThat(Loaded.file(dir, OP, "--day-column=seen").saved())
        .containsExactly(add, "-a>" + upper, add);
  }

  private static List<String> texts(List<PairChange> changes) {
    return changes.stream()
        .map(pair -> (pair.removes() ? "-" : "") + new String(pair.household(), UTF_8))
        .toList();
  }

  private static void give(DeltaCommits commits, Op op, String household, List<PairChange> out) {
    var pair = new PairChange(new byte[] {'a'}, household.getBytes(UTF_8), !op.adds(), null);
    commits.add(List.of(pair), new RowChange(op, null, 1), out::add);
  }
}
