package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.client.ReachClient;
import reach.faults.Clocks;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// Pairs expire in a cluster whose nodes' dates the test moves.
class ExpiryIT extends WithCluster {
  private static final LocalDate START = LocalDate.of(2031, 3, 1);

  private Clocks clocks;

  @Test
  void pairsLastTheirDaysThroughWrongClocksAnOutageAndARestore() throws Exception {
    clocks = new Clocks(temp.resolve("clocks"));
    clocks.set(Clocks.ALL, START);
    up("--nodes", 3, "--port", TestPorts.reserve(), clocks.option()).succeeded();
    load("web/a", 1);
    load("crm/a", 1);

    assertThat(launch("expire", "--prefix", "web/", "--days", 30).succeeded())
        .contains("30    web/");
    load("web/a", 2, "--day", START.minusDays(29));
    load("web/a", 4, "--day", START.minusDays(20));
    assertThat(load("web/a", 8, "--day", START.minusDays(30)).err()).contains("dropped 8 rows");
    load("web/a", 16, "--day", START.plusDays(1));
    assertSweptTo(1 + 2 + 4 + 16);

    for (String node : List.of("n0", "n1", "n2")) {
      clocks.set(node, START.plusYears(1));
      try (ReachClient client = client()) {
        client.setExpiry("web/", 30);
      }
      clocks.mend(node);
    }
    assertSweptTo(1 + 2 + 4 + 16);

    clocks.set(Clocks.ALL, START.plusDays(1));
    assertSweptTo(1 + 4 + 16);
    Path place = temp.resolve("backups");
    run("backup", "--to", place).succeeded();

    kill(0, 1, 2);
    clocks.set(Clocks.ALL, START.plusDays(29));
    up().succeeded();
    load("web/a", 32);
    assertHeldAt(START.plusDays(29), 1 + 4 + 16 + 32);
    launch("expire", "--confirm-date", START.plusDays(29)).succeeded();
    assertSweptTo(1 + 16 + 32);

    clocks.set(Clocks.ALL, START.plusYears(1));
    assertHeldAt(START.plusYears(1), 1 + 16 + 32);
    kill(0, 1, 2);
    up().succeeded();
    assertHeldAt(START.plusYears(1), 1 + 16 + 32);
    clocks.set(Clocks.ALL, START.plusDays(29));
    assertThat(launch("expire", "--confirm-date", START.plusYears(1)).err())
        .contains("clocks show " + START.plusDays(29));
    assertSweptTo(1 + 16 + 32);

    moveAndConfirm(START.plusDays(58));
    assertSweptTo(32);

    down();
    SafeFiles.deleteTree(dir());
    clocks.set(Clocks.ALL, START.plusDays(10));
    up("--nodes", 1, "--port", TestPorts.reserve(), clocks.option()).succeeded();
    run("restore", "--from", place).succeeded();
    assertThat(count("web/a")).isEqualTo(1 + 16);
    moveAndConfirm(START.plusDays(30));
    assertSweptTo(16);
    assertThat(count("crm/a")).isEqualTo(1);
  }

  /// Loads households that no call with another count has.
  private Outcome load(String segment, int count, Object... options) throws Exception {
    Stream<String> rows = IntStream.range(0, count).mapToObj(i -> segment + ",h-" + (count + i));
    Path file =
        Files.write(
            temp.resolve("pairs.csv"),
            Stream.concat(Stream.of("segment,household"), rows).toList());
    Outcome outcome = launch("load", Stream.concat(Stream.of(file), Stream.of(options)).toArray());
    outcome.succeeded();
    return outcome;
  }

  private void moveAndConfirm(LocalDate date) throws Exception {
    clocks.set(Clocks.ALL, date);
    try (ReachClient client = client()) {
      client.confirmDate(date);
    }
  }

  private void assertHeldAt(LocalDate date, long pairs) throws Exception {
    await().atMost(WAIT).until(() -> launch("status").out().contains("--confirm-date " + date));
    assertThat(count("web/a")).isEqualTo(pairs);
  }

  private void assertSweptTo(long pairs) throws Exception {
    await()
        .atMost(WAIT)
        .until(() -> get(0, "/metrics").body().contains("\nreach_expiry_lag_seconds 0.0\n"));
    assertThat(count("web/a")).isEqualTo(pairs);
  }
}
