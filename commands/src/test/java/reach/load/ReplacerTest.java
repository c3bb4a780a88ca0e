package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.api.LoadSize;
import reach.api.OpenLoad;
import reach.api.SegmentList;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Shrinkage;
import reach.load.folder.Inputs;

/// Against a cluster of plain sets, whose commits may change 100 pairs.
class ReplacerTest implements Replacer.Cluster {
  private static final int LIMIT = 100;

  private final Map<String, Set<String>> live = new HashMap<>();
  private final Map<String, List<String>> loads = new HashMap<>();
  private int opened;
  private int commits;
  private int failingCommit = -1;
  private boolean batchesFail;
  private boolean allowShrink;
  private long pairsAtCommit;
  private long expired;
  private Runnable afterCommit = () -> {};
  private LoadSize.@Nullable Shrunk shrunk;

  /// Whether the replacement is of the prefix `s`, and the load that carries it.
  private boolean refreshes;

  private String prefixLoad = "";

  private final PrefixRefresh refresh =
      new PrefixRefresh() {
        private List<SegmentList.Entry> pinned = List.of();

        @Override
        public OpenLoad openLoad() {
          OpenLoad load = ReplacerTest.this.openLoad();
          prefixLoad = load.load();
          pinned = segmentsNow();
          return load;
        }

        @Override
        public List<SegmentList.Entry> segments() {
          return pinned;
        }

        @Override
        public List<SegmentList.Entry> segmentsNow() {
          return underPrefix().map(id -> new SegmentList.Entry(id, live.get(id).size())).toList();
        }

        @Override
        public long empty(List<String> segments) {
          assertThat(loads).as("parts that are not committed").isEmpty();
          segments.forEach(live::remove);
          return commits + 1L;
        }
      };

  private Stream<String> underPrefix() {
    return live.keySet().stream().filter(id -> id.startsWith("s"));
  }

  private List<String> emptiedBy(String load) {
    Set<String> named = bySegment(loads.get(load)).keySet();
    return underPrefix().filter(id -> load.equals(prefixLoad) && !named.contains(id)).toList();
  }

  @Override
  public OpenLoad openLoad() {
    loads.put("l" + ++opened, new ArrayList<>());
    return new OpenLoad("l" + opened, 1, LIMIT);
  }

  @Override
  public synchronized long stage(String load, byte[] csv, LocalDate day) {
    assertThat(commits).as("commits before every file is sent").isZero();
    if (batchesFail) {
      throw new Refusal(Reason.UNAVAILABLE, "no gateway answered");
    }
    return Loaded.save(csv, loads.get(load));
  }

  @Override
  public LoadSize measure(String load) {
    Set<String> segments = new HashSet<>(bySegment(loads.get(load)).keySet());
    segments.addAll(emptiedBy(load));
    int rows = loads.get(load).size();
    long pairs =
        rows + segments.stream().mapToLong(s -> live.getOrDefault(s, Set.of()).size()).sum();
    return new LoadSize(
        rows,
        Set.copyOf(loads.get(load)).size(),
        segments.size() - emptiedBy(load).size(),
        pairs,
        pairs - rows,
        emptiedBy(load).size(),
        segments.size() <= 1 || pairs <= LIMIT,
        shrunk);
  }

  @Override
  public long expired(String load) {
    return expired;
  }

  @Override
  public List<String> emptyAmong(List<String> segments, long snapshot) {
    return segments.stream().filter(id -> !live.containsKey(id)).toList();
  }

  @Override
  public long commit(String load) {
    assertThat(measure(load).fits()).isTrue();
    if (commits == failingCommit) {
      throw new Refusal(Reason.UNAVAILABLE, "no gateway answered");
    }
    emptiedBy(load).forEach(live::remove);
    live.putAll(bySegment(loads.remove(load)));
    afterCommit.run();
    return ++commits;
  }

  @Override
  public long commitUnlessShrinking(String load) {
    Shrinkage.check(measure(load).distinctPairs(), pairsAtCommit, Shrinkage.WAIVER_OF_COMMIT);
    return commit(load);
  }

  @Override
  public void abandon(String load) {
    assertThat(loads.remove(load)).isNotNull();
  }

  private static Map<String, Set<String>> bySegment(List<String> pairs) {
    Map<String, Set<String>> segments = new HashMap<>();
    pairs.stream()
        .map(pair -> pair.split(">", -1))
        .forEach(ids -> segments.computeIfAbsent(ids[0], _ -> new HashSet<>()).add(ids[1]));
    return segments;
  }

  private Replacer.Result replace(List<String> pairs) {
    commits = 0;
    String csv = "segment,household\n" + String.join("\n", pairs).replace('>', ',');
    var stdin = new ByteArrayInputStream(csv.getBytes(UTF_8));
    var loader = new Loader(List.of(Path.of("-")), stdin, Loaded.options());
    var replacer = new Replacer(loader, this, 3, Progress.NONE);
    if (refreshes) {
      replacer.setRefresh(refresh);
    }
    return replacer.run(allowShrink);
  }

  private static List<String> pairs(int segments, int households) {
    return IntStream.range(0, segments * households)
        .mapToObj(row -> "s" + row % segments + ">h" + row)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  @Test
  void rowsThatGiveManyHouseholdsOneIdDoNotReplaceEvenASmallSegment() {
    replace(pairs(1, 900));
    List<String> masked = IntStream.range(0, 900).mapToObj(row -> "s0>h" + row % 26).toList();

    assertThatThrownBy(() -> replace(masked)).hasMessageContaining("only 26 distinct pairs");
    assertThat(live.get("s0")).hasSize(900);
    assertThat(replace(pairs(1, 26)).pairs()).isEqualTo(26);
    assertThat(replace(masked).pairs()).isEqualTo(26);
  }

  @Test
  void aSegmentWhoseRowsHaveAllExpiredIsNamed() {
    expired = 5;
    afterCommit = () -> live.remove("s1");

    assertThat(replace(pairs(2, 5)).expired()).containsExactly("s1");
  }

  @Test
  void aSplitLoadIsJudgedWholeForShrinkingBeforeAnyCommit() {
    // No part holds 10,000 pairs.
    live.putAll(bySegment(pairs(200, 60)));
    var before = Map.copyOf(live);
    assertThatThrownBy(() -> replace(pairs(200, 30)))
        .hasMessageContainingAll(
            "6,000 distinct rows", "12,000 pairs", "--allow-shrink", "Nothing was changed");
    assertThat(live).isEqualTo(before);
    assertThat(loads).isEmpty();

    allowShrink = true;
    assertThat(replace(pairs(200, 30)).commits()).isGreaterThan(1);
    assertThat(live).isEqualTo(bySegment(pairs(200, 30)));
  }

  @Test
  void oneSegmentThatShrinksTooMuchStopsEveryCommit() {
    shrunk = new LoadSize.Shrunk("s1", 1, 12_000);
    assertThatThrownBy(() -> replace(pairs(10, 30)))
        .hasMessageContainingAll("segment \"s1\"", "--allow-shrink", "Nothing was changed");
    assertThat(live).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-0000%d-9f3c-c000.csv",
        "000%d_part_00.csv",
        "data_%d.csv",
        "pairs-00000000000%d.csv"
      })
  void aGapInThePartsIsRefusedOnlyIfItsPairsAreMissingToo(String name, @TempDir Path folder)
      throws IOException {
    List<String> all = pairs(4, 10);
    for (int part : List.of(0, 1, 3)) {
      String rows = String.join("\n", all.subList(10 * part, 10 * part + 10)).replace('>', ',');
      Files.writeString(folder.resolve(name.formatted(part)), "segment,household\n" + rows + "\n");
    }
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), Loaded.options());
    for (int day = 0; day < 2; day++) {
      commits = 0;
      assertThat(new Replacer(loader, this, 3, Progress.NONE).run(false).commits()).isOne();
    }

    commits = 0;
    live.putAll(bySegment(all));
    assertThatThrownBy(() -> new Replacer(loader, this, 3, Progress.NONE).run(false))
        .hasMessageContainingAll("no part 2", "Nothing was changed");
  }

  @Test
  void anExportThatLacksOnlyItsLastPartIsRefusedIfItHasAManifest(@TempDir Path folder)
      throws IOException {
    Files.writeString(folder.resolve("part-00000.csv"), "segment,household\ns0,h1\n");
    Files.writeString(folder.resolve("manifest"), "s3://b/part-00000.csv\ns3://b/part-00001.csv\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("part-00001.csv");
  }

  @Test
  @ExpectedToFail(
      value = "it has the same bytes as the export of an audience that shrank by a quarter",
      withExceptions = MultipleFailuresError.class)
  void anExportThatLacksOnlyItsLastPartReplacesNothingThoughItHasNoManifest(@TempDir Path folder)
      throws IOException {
    List<String> all = pairs(1, 40);
    live.putAll(bySegment(all));
    for (int part = 0; part < 3; part++) {
      String rows = String.join("\n", all.subList(10 * part, 10 * part + 10)).replace('>', ',');
      Files.writeString(
          folder.resolve("part-0000%d.csv".formatted(part)), "segment,household\n" + rows + "\n");
    }
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), Loaded.options());

    var _ = catchThrowable(() -> new Replacer(loader, this, 3, Progress.NONE).run(false));

    assertSoftly(promise -> promise.assertThat(live).isEqualTo(bySegment(all)));
  }

  @Test
  void segmentsThatGrowAfterTheyAreMeasuredAreStillGuarded() {
    pairsAtCommit = 50_000;
    assertThatThrownBy(() -> replace(pairs(1, 10)))
        .hasMessageEndingWith("pass --allow-shrink. Nothing was changed.");
  }

  @Test
  void segmentsThatGrowDuringASplitLoadAreStillGuarded() {
    pairsAtCommit = 50_000;
    assertThatThrownBy(() -> replace(pairs(2, LIMIT))).hasMessageContaining("--allow-shrink");
  }

  @Test
  void soAreTheSegmentsThatASplitRefreshWouldEmpty() {
    refreshes = true;
    live.put("s-retired", Set.of("h"));
    afterCommit = () -> live.put("s-retired", Set.copyOf(pairs(1, 20_000)));
    assertThatThrownBy(() -> replace(pairs(2, LIMIT))).hasMessageContaining("--allow-shrink");
    assertThat(live.get("s-retired")).hasSize(20_000);
  }

  @Test
  void aSplitRefreshAlsoEmptiesASegmentThatWasNamedAfterItBegan() {
    refreshes = true;
    afterCommit = () -> live.put("s-stray", Set.of("h"));
    assertThat(replace(pairs(2, LIMIT)).emptied()).containsExactly("s-stray");
    assertThat(live).containsOnlyKeys("s0", "s1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstPartThatIsMissingOrALastOneOfNoBytesIsAGap(boolean last, @TempDir Path folder)
      throws IOException {
    live.putAll(bySegment(pairs(1, 4)));
    for (int part = last ? 0 : 1; part < 4; part++) {
      String text = last && part == 3 ? "" : "segment,household\ns0,h%d\n".formatted(part);
      Files.writeString(folder.resolve("part-0000%d.csv".formatted(part)), text);
    }
    var options = Loaded.options();
    options.setReplacing(true);
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), options);
    assertThatThrownBy(() -> new Replacer(loader, this, 3, Progress.NONE).run(false))
        .hasMessageContainingAll(last ? "no byte in" : "no part 0", "Nothing was changed");
  }

  @Test
  void aPartThatItsChecksumShowsToHaveBeenWrittenEmptyIsNoGap(@TempDir Path folder)
      throws IOException {
    Path checksum = Files.writeString(folder.resolve(".part-00000.csv.crc"), "crc\0\0\0\2\0sum1");
    assertThatThrownBy(() -> shrinkByAQuarterWithAnEmptyPart(folder, false))
        .hasMessageContaining("no byte in");
    Files.writeString(checksum, "crc\0\0\0\2\0");
    shrinkByAQuarterWithAnEmptyPart(folder, false);
  }

  @Test
  void aWholeExportWithAnEmptyPartAndNoChecksumsMayShrinkOnRequest(@TempDir Path folder)
      throws IOException {
    assertThatThrownBy(() -> shrinkByAQuarterWithAnEmptyPart(folder, false))
        .hasMessageContainingAll("part-00000.csv", "--allow-shrink");
    shrinkByAQuarterWithAnEmptyPart(folder, true);
  }

  @Test
  void soMayOneWhoseManifestSaysThatThePartIsEmpty(@TempDir Path folder) throws IOException {
    List<String> entries =
        Stream.of(0, 1, 2, 3)
            .map(
                part ->
                    "{\"url\": \"s3://b/part-0000%d.csv\", \"meta\": {\"content_length\": %d}}"
                        .formatted(part, part == 0 ? 0 : 24))
            .toList();
    Files.writeString(folder.resolve("manifest"), "{\"entries\": " + entries + "}");
    shrinkByAQuarterWithAnEmptyPart(folder, false);
  }

  private void shrinkByAQuarterWithAnEmptyPart(Path folder, boolean allowShrink)
      throws IOException {
    live.putAll(bySegment(pairs(1, 4)));
    for (int part = 0; part < 4; part++) {
      String text = part == 0 ? "" : "segment,household\ns0,h%d\n".formatted(part);
      Files.writeString(folder.resolve("part-0000%d.csv".formatted(part)), text);
    }
    var options = Loaded.options();
    options.setReplacing(true);
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), options);
    assertThat(new Replacer(loader, this, 3, Progress.NONE).run(allowShrink).commits()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-000%d.csv", "000%d.csv"})
  void partsOfFourDigitsMayCountFromOne(String name, @TempDir Path folder) throws IOException {
    live.putAll(bySegment(pairs(1, 9)));
    for (int part = 1; part <= 8; part++) {
      Files.writeString(
          folder.resolve(name.formatted(part)), "segment,household\ns0,h%d\n".formatted(part));
    }
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), Loaded.options());
    assertThat(new Replacer(loader, this, 3, Progress.NONE).run(false).commits()).isOne();
  }

  @Test
  void aGapInOnePartitionIsNotFilledByAnothersPart(@TempDir Path folder) throws IOException {
    List<String> all = pairs(1, 8);
    for (int part : List.of(0, 1, 2, 3, 4, 5, 7)) {
      Files.writeString(
          Files.createDirectories(folder.resolve("bucket=" + part / 4))
              .resolve("part-0000%d.csv".formatted(part % 4)),
          "segment,household\n" + all.get(part).replace('>', ',') + "\n");
    }
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), Loaded.options());
    assertThat(new Replacer(loader, this, 3, Progress.NONE).run(false).commits()).isOne();

    commits = 0;
    live.putAll(bySegment(all));
    assertThatThrownBy(() -> new Replacer(loader, this, 3, Progress.NONE).run(false))
        .hasMessageContainingAll("no part 2", "bucket=1", "Nothing was changed");
  }

  @Test
  void halfOfAnExportGivenTwiceIsRefusedAsShrinking() {
    live.putAll(bySegment(pairs(200, 60)));
    List<String> twice = pairs(200, 30);
    twice.addAll(pairs(200, 30));

    assertThatThrownBy(() -> replace(twice))
        .hasMessageContainingAll("6,000 distinct rows", "Nothing was changed");
  }

  @Test
  void workOfAnySizeReplacesJustItsSegmentsAndWhatFitsIsOneCommit() {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<String> pairs = new ArrayList<>();
      for (int rows = 1 + random.nextInt(random.nextBoolean() ? 30 : 900); rows > 0; rows--) {
        pairs.add("s" + (int) Math.pow(40, random.nextDouble()) + ">h" + random.nextInt(500));
      }
      loads.put("whole", pairs);
      boolean fits = measure("whole").fits();
      loads.clear();
      Map<String, Set<String>> expected = new HashMap<>(live);
      expected.putAll(bySegment(pairs));

      assertThat(replace(pairs).commits() == 1).isEqualTo(fits);
      assertThat(live).isEqualTo(expected);
      assertThat(loads).isEmpty();
    }
  }

  @Test
  void aRefreshOfAnySizeLeavesItsPrefixWithExactlyTheFilesAndCountsWhatWasThere() {
    refreshes = true;
    var random = new Random(1);
    for (int round = 0; round < 100; round++) {
      live.put("other", Set.of("h"));
      List<String> pairs = pairs(1 + random.nextInt(12), 1 + random.nextInt(20));
      Map<String, Set<String>> expected = bySegment(pairs);
      long before = underPrefix().mapToLong(id -> live.get(id).size()).sum();
      List<String> retired = underPrefix().filter(id -> !expected.containsKey(id)).toList();

      Replacer.Result result = replace(pairs);

      assertThat(live.remove("other")).hasSize(1);
      assertThat(live).isEqualTo(expected);
      assertThat(result.pairsBefore()).isEqualTo(before);
      assertThat(result.segmentsEmptied()).isEqualTo(retired.size());
      assertThat(result.emptied()).containsExactlyInAnyOrderElementsOf(retired);
    }
  }

  @Test
  void aSplitRefreshThatFailsOrShrinksEmptiesNothing() {
    refreshes = true;
    live.putAll(bySegment(pairs(200, 60)));
    assertThatThrownBy(() -> replace(pairs(100, 60)))
        .hasMessageContainingAll("12,000 pairs", "Nothing was changed");

    allowShrink = true;
    failingCommit = 99;
    assertThatThrownBy(() -> replace(pairs(100, 60))).hasMessageContaining("99 of 100 commits");
    assertThat(live).hasSize(200);
  }

  @Test
  void aLongPipeIsReadTwice() {
    String household = "h".repeat(200);
    List<String> pairs =
        IntStream.range(0, Inputs.CHECKED_BYTES / 200)
            .mapToObj(row -> "s>" + household + row)
            .toList();

    assertThat(replace(pairs).commits()).isOne();
    assertThat(live.get("s")).hasSameSizeAs(pairs);
  }

  @Test
  void aBadRowOpensNoLoad() {
    List<String> pairs = pairs(3, 3);
    pairs.add("s0>");

    assertThat(replace(pairs).read().errors()).singleElement().asString().contains("line 11");
    assertThat(opened).isZero();
  }

  @Test
  void aFailureAbandonsTheLoadsAndSaysWhatChanged() {
    batchesFail = true;
    assertThatThrownBy(() -> replace(pairs(10, 30))).hasMessageEndingWith("Nothing was changed.");
    assertThat(live).isEmpty();
    batchesFail = false;
    failingCommit = 2;

    assertThatThrownBy(() -> replace(pairs(10, 30)))
        .hasMessageContaining("2 of 10 commits were made");
    assertThat(live).hasSize(2).allSatisfy((_, households) -> assertThat(households).hasSize(30));
    assertThat(loads).isEmpty();
  }
}
