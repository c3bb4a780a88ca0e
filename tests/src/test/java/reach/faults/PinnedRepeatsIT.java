package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import reach.faults.Question.Selection;
import reach.faults.Question.Target;

/// A sampled plan depends on its snapshot, and not on what a gateway has learnt since.
@EnabledOnOs(OS.LINUX)
class PinnedRepeatsIT {
  private static final int BATCHES = 8;
  private static final int HOUSEHOLDS_IN_A_BATCH = 40_000;
  private static final int DEGREE = 12;

  /// More than a pool that is sent to the shards.
  private static final int SEGMENTS = 300_000;

  private static final Target REGION = new Target(List.of("region"), List.of(), List.of());
  private static final Target UNBOUGHT = new Target(List.of(), List.of(), List.of("s/0"));

  private static final List<Question> PLANS =
      List.of(
          Question.plan(100, null, under("region"), null, null),
          Question.plan(30, null, null, null, REGION),
          Question.plan(300, null, under("s/0"), null, REGION),
          Question.plan(60, under("s/1"), null, null, REGION),
          Question.plan(150, under("s/"), null, List.of("s/7"), UNBOUGHT).compared());

  @TempDir Path dir;

  @Test
  void everyGatewayRepeatsASampledPlanAfterNewNamesRemovalsAndARestart() throws Exception {
    try (var cluster = new LocalCluster(dir, 3, 600, TestPorts.reserve())) {
      Caller caller = new Caller(cluster);
      IntStream.range(0, BATCHES).parallel().forEach(batch -> caller.send(batch(batch, "s/")));
      List<Reply.Body> first = PLANS.stream().map(plan -> caller.ask(plan).body()).toList();
      assertThat(first)
          .allSatisfy(plan -> assertThat(plan.sketch().sampledHouseholds()).isLessThan(200_000));
      assertThat(cluster.urls()).hasSizeGreaterThan(1);

      // These names fall under every pool's prefix, and make the small pool a huge one.
      caller.send(batch(BATCHES, "s/1/later/"));
      caller.send(batch(BATCHES + 1, "s/1/later/"));
      assertRepeated(cluster, first);

      remove(cluster, batch(0, "s/"));
      assertRepeated(cluster, first);

      cluster.killAll();
      cluster.up();
      assertRepeated(cluster, first);
    }
  }

  private static void assertRepeated(LocalCluster cluster, List<Reply.Body> first) {
    cluster.urls().parallelStream()
        .forEach(
            url -> {
              for (int i = 0; i < PLANS.size(); i++) {
                Question pinned = PLANS.get(i).pinned(first.get(i).snapshot());
                assertThat(new Caller(cluster.http(), url).ask(pinned).body())
                    .as("%s at %s", pinned, url)
                    .isEqualTo(first.get(i));
              }
            });
  }

  private static Csv batch(int number, String prefix) {
    Random random = new Random(number);
    Csv csv = new Csv();
    for (int i = 0; i < HOUSEHOLDS_IN_A_BATCH; i++) {
      String household = "h" + (number * HOUSEHOLDS_IN_A_BATCH + i);
      random
          .doubles(DEGREE)
          .forEach(rank -> csv.add(prefix + (int) (SEGMENTS * Math.pow(rank, 3)), household));
      if (i % 5 > 0) {
        csv.add("region", household);
      }
    }
    return csv;
  }

  private static void remove(LocalCluster cluster, Csv pairs) throws InterruptedException {
    String body = pairs.toString().replace("\n", ",remove\n").replaceFirst("remove", "op");
    var removal = new Http.Keyed("POST", "/v1/batches", body, "removal");
    Http http = cluster.http();
    Http.Raw answer =
        Recorder.insist(
            () -> http.change(cluster.urls().getFirst(), removal, Http.PATIENCE), Http::parse);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
  }

  private static Selection under(String prefix) {
    return new Selection(List.of(prefix), List.of());
  }
}
