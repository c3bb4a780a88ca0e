package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Three shards hold 300 households. Every count is 300 or a refusal.
@EnabledOnOs(OS.LINUX)
class CompletenessIT {
  private static final int HOUSEHOLDS = 300;
  private static final Question COUNT = Question.count(List.of("all"), null);

  private LocalCluster cluster;
  private Caller caller;

  @BeforeEach
  void load(@TempDir Path dir) throws Exception {
    cluster = new LocalCluster(dir, 8, 3, TestPorts.reserve());
    caller = new Caller(cluster);
    Csv csv = new Csv();
    IntStream.range(0, HOUSEHOLDS).forEach(household -> csv.add("all", "h" + household));
    caller.send(csv);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void countIsWholeWhileShardsMoveOrReplay() throws Exception {
    Csv numbers = new Csv();
    List.of("1", "4294967297", "9007199254740992", "9007199254740993", "9".repeat(38))
        .forEach(household -> numbers.add("numbers", household));
    caller.send(numbers);

    Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    AtomicBoolean done = new AtomicBoolean();
    List<String> urls = cluster.urls();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> asking =
          threads.submit(
              () -> {
                for (int i = 0; !done.get(); i++) {
                  replies.add(cluster.http().ask(urls.get(i % urls.size()), COUNT));
                  Thread.sleep(Duration.ofMillis(10));
                }
                return null;
              });
      try {
        List<String> holders = cluster.withRole("shard");
        cluster.drain(holders.getLast());
        cluster.kill(holders.get(0), holders.get(1));
        Disks.empty(cluster.data(holders.get(1)));
        cluster.up();
      } finally {
        done.set(true);
      }
      asking.get();
    }

    assertThat(replies)
        .filteredOn(reply -> !reply.unanswered())
        .isNotEmpty()
        .allMatch(reply -> reply.ok() && reply.body().reach() == HOUSEHOLDS);
    assertThat(caller.ask(COUNT).body().reach()).isEqualTo(HOUSEHOLDS);
    assertThat(caller.ask(Question.count(List.of("numbers"), null)).body().reach()).isEqualTo(5);
  }

  @Test
  void shardWithNoReplicaIsNamedInTheRefusal() throws Exception {
    // Having just been answered must not help.
    assertThat(caller.ask(COUNT).body().reach()).isEqualTo(HOUSEHOLDS);
    List<String> holders = cluster.withRole("shard");
    cluster.kill(holders.subList(0, 3).toArray(String[]::new));

    Reply refusal = countBriefly();
    assertThat(refusal.status()).as("%s", refusal).isEqualTo(503);
    assertThat(refusal.retryAfter()).isTrue();
    assertThat(refusal.body().detail()).containsPattern("shards? \\d");

    cluster.up();
    assertThat(caller.ask(COUNT).body().reach()).isEqualTo(HOUSEHOLDS);
  }

  @Test
  void twoDamagedCopiesAreRepairedFromTheThird() throws Exception {
    List<String> holders = cluster.withRole("shard");
    SplittableRandom random = new SplittableRandom(1);
    // Each pair in turn: the second only survives if the first was truly repaired.
    for (List<String> pair : List.of(holders.subList(0, 2), holders.subList(2, 4))) {
      cluster.kill(pair.toArray(String[]::new));
      for (String node : pair) {
        for (Path file : Disks.files(cluster.data(node))) {
          Disks.flip(file, random);
        }
      }
      cluster.up();
      assertThat(caller.ask(COUNT).body().reach()).isEqualTo(HOUSEHOLDS);
    }
  }

  @Test
  void losingEveryCopyIsNeverTakenForNoHouseholds() throws Exception {
    for (String node : cluster.withRole("shard")) {
      cluster.kill(node);
    }
    for (String node : cluster.withRole("shard")) {
      Disks.empty(cluster.data(node));
    }
    cluster.startFor(Duration.ofSeconds(8));

    // The log may still hold the batch, and then the shards are rebuilt from it.
    assertThat(countBriefly())
        .matches(reply -> reply.status() == 503 || reply.body().reach() == HOUSEHOLDS);
  }

  private Reply countBriefly() throws InterruptedException {
    return cluster
        .http()
        .post(
            caller.url() + COUNT.path(), Map.of("segments", COUNT.segments(), "timeout_ms", 5_000));
  }
}
