package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.api.LoadSize;
import reach.api.OpenLoad;
import reach.base.Reason;
import reach.base.Refusal;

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

  @Override
  public OpenLoad openLoad() {
    loads.put("l" + ++opened, new ArrayList<>());
    return new OpenLoad("l" + opened, 1, LIMIT);
  }

  @Override
  public synchronized long stage(String load, byte[] csv) {
    assertThat(commits).as("commits before every file is sent").isZero();
    if (batchesFail) {
      throw new Refusal(Reason.UNAVAILABLE, "no gateway answered");
    }
    return Loaded.save(csv, loads.get(load));
  }

  @Override
  public LoadSize measure(String load) {
    Set<String> segments = bySegment(loads.get(load)).keySet();
    int rows = loads.get(load).size();
    long pairs =
        rows + segments.stream().mapToLong(s -> live.getOrDefault(s, Set.of()).size()).sum();
    return new LoadSize(
        rows,
        Set.copyOf(loads.get(load)).size(),
        segments.size(),
        pairs,
        pairs - rows,
        segments.size() <= 1 || pairs <= LIMIT);
  }

  @Override
  public long commit(String load) {
    assertThat(measure(load).fits()).isTrue();
    if (commits == failingCommit) {
      throw new Refusal(Reason.UNAVAILABLE, "no gateway answered");
    }
    live.putAll(bySegment(loads.remove(load)));
    return ++commits;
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
    return new Replacer(loader, this, 3, Progress.NONE).run(allowShrink);
  }

  private static List<String> pairs(int segments, int households) {
    return IntStream.range(0, segments * households)
        .mapToObj(row -> "s" + row % segments + ">h" + row)
        .collect(Collectors.toCollection(ArrayList::new));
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
  void aLongPipeIsReadTwice() {
    String household = "h".repeat(200);
    List<String> pairs =
        IntStream.range(0, Loader.CHECKED_BYTES / 200)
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
