package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.api.When;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.runtime.LiveFiles;

/// Removing, replacing, deleting and erasing through the commands, held to plain sets.
class CorrectionsIT extends WithModel {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void removalsReplacementsAndDeletionsMatchTheModelAcrossACrash() throws Exception {
    up("--nodes", 3).succeeded();
    List<Pair> first = pairs("a/", 10, 40_000);
    List<Pair> others = pairs("b/", 10, 20_000);
    launch("load", file(first), file(others)).succeeded();
    Stream.concat(first.stream(), others.stream()).forEach(this::add);
    byte[] retried = "segment,household\nlate,h1\n".getBytes(UTF_8);
    long pinned;
    long reachAtPin;
    String load;
    try (ReachClient client = client()) {
      pinned = client.ingest(retried, TIMEOUT, Set.of(), "key").snapshot();
      reachAtPin = reach(client, List.of("a/1", "b/1"), When.NOW);
      load = client.openLoad().load();
      client.stage(load, "segment,household\nb/2,staged\n".getBytes(UTF_8), TIMEOUT, Set.of());
    }

    List<Pair> leaving =
        Stream.concat(first.stream().limit(9_000), Stream.of(new Pair("late", "h1"))).toList();
    launch("load", "--remove", file(leaving)).succeeded();
    leaving.forEach(this::remove);
    launch("load", "--op-column", "action", deltas(first), deltas(first)).succeeded();
    assertMatchesModel();

    List<Pair> refresh = pairs("a/", 3, 5_000);
    assertThat(launch("load", "--replace", file(refresh), write("segment,household\na/4,\n")).err())
        .contains("line 2", "Nothing was saved");
    assertThat(launch("load", "--replace", file(pairs("a/", 10, 5_000))).err())
        .contains("--allow-shrink", "Nothing was changed");
    assertThat(launch("load", "--replace", "--allow-shrink", file(refresh)).succeeded())
        .contains("Replaced 3 segments");
    refresh.forEach(pair -> model.remove(pair.segment()));
    refresh.forEach(this::add);
    assertThat(launch("delete", "a/5", "a/typo", "--prefix", "b/").err()).contains("a/typo");
    model.keySet().removeIf(segment -> segment.equals("a/5") || segment.startsWith("b/"));
    assertMatchesModel();

    kill(0, 1, 2);
    up().succeeded();
    try (ReachClient client = client()) {
      assertThat(client.ingest(retried, TIMEOUT, Set.of(), "key").snapshot()).isEqualTo(pinned);
      client.commit(load);
      add(new Pair("b/2", "staged"));
      var pin = new When(pinned, null, When.NOW.timeoutMs());
      assertThat(reach(client, List.of("a/1", "b/1"), pin)).isEqualTo(reachAtPin);
      assertThatThrownBy(() -> reach(client, List.of("late"), When.NOW))
          .isInstanceOfSatisfying(
              Refusal.class, gone -> assertThat(gone.segments()).contains("late"));
    }
    assertMatchesModel();
  }

  @Test
  void erasedHouseholdsLeaveEveryAnswerAndThenEveryDisk() throws Exception {
    up("--nodes", 3, "--pin-seconds", 5).succeeded();
    List<Pair> pairs = pairs("a/", 500, 600_000);
    launch("load", file(pairs)).succeeded();
    pairs.forEach(this::add);
    awaitStored();
    long bytesBefore = bytesUnder("shards");
    Set<String> erased =
        IntStream.range(HOUSEHOLDS / 20, HOUSEHOLDS)
            .mapToObj(n -> "h" + n)
            .collect(Collectors.toSet());
    String erasure;
    try (ReachClient client = client()) {
      String load = client.openLoad().load();
      client.stage(
          load, "segment,household\nnew,h1\nnew,h19999\n".getBytes(UTF_8), TIMEOUT, Set.of());
      String printed =
          launch("erase", write("\uFEFF" + String.join("\r\n", erased) + "\r\n")).succeeded();
      erasure = printed.substring(printed.indexOf("erasure-")).strip();
      assertThat(printed).contains("Found 19,000 of 19,000");
      var again = launch("erase", write("h19997\nh77777\n"));
      assertThat(again.out()).contains("Found 0 of 2", "Earlier erasures named 1");
      assertThat(again.exit()).isZero();
      var nobody = launch("erase", write("ann@example.com\n"));
      assertThat(nobody.out()).contains("Found 0 of 1");
      assertThat(nobody.exit()).isOne();
      launch("erase", "--allow-unknown", write("bob@example.com\n")).succeeded();
      assertThat(launch("erase", "--status", erasure).out()).contains("Not purged");
      client.commit(load);
      client.ingest("segment,household\nlater,h19998\n".getBytes(UTF_8));
    }
    add(new Pair("new", "h1"));
    pairs.stream().filter(pair -> erased.contains(pair.household())).forEach(this::remove);
    assertMatchesModel();

    try (ReachClient client = client()) {
      await()
          .atMost(Duration.ofMinutes(3))
          .pollInterval(Duration.ofSeconds(1))
          .until(() -> client.isPurged(erasure));
    }
    assertThat(bytesUnder("log")).isZero();
    // A twentieth of the pairs remain, and a hash of every household.
    assertThat(bytesUnder("shards")).isLessThan(bytesBefore / 2);
    launch("erase", "--status", erasure).succeeded();
    assertMatchesModel();
  }

  private long bytesUnder(String folder) throws IOException {
    try (Stream<Path> found = LiveFiles.walk(data(0).resolve(folder))) {
      return found.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
