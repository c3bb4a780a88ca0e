package reach.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import reach.bench.FakeGateway.Bug;
import reach.bench.history.History;
import reach.bench.history.Run;

class BenchCommandTest {
  @TempDir Path folder;

  private record Outcome(int status, String output) {}

  private static Outcome run(List<String> words) {
    StringWriter text = new StringWriter();
    int status =
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(new PrintWriter(text))
            .setErr(new PrintWriter(text))
            .execute(words.toArray(String[]::new));
    return new Outcome(status, text.toString());
  }

  private Outcome bench(FakeGateway gateway, String... more) throws IOException {
    String usual = "--pairs=10k --planners=1 --ingest=2000 --batch-rows=400 --warmup=1 --seconds=1";
    List<String> words = words(gateway, usual);
    words.addAll(List.of(more));
    return run(words);
  }

  private List<String> words(FakeGateway gateway, String options) throws IOException {
    List<String> words = new ArrayList<>(List.of(options.split(" ", -1)));
    words.add("--url=" + gateway.url());
    words.add("--token-file=" + Files.writeString(folder.resolve("token"), "secret"));
    words.add("--history=" + folder.resolve("history"));
    return words;
  }

  @Test
  void runsOnOneClusterAreCheckedTogetherLater() throws IOException {
    try (FakeGateway gateway = new FakeGateway(Bug.NONE)) {
      assertThat(bench(gateway, "--phases=load", "--part=0/2", "--load-rows=3000").status())
          .isZero();
      assertThat(bench(gateway, "--phases=load", "--part=1/2", "--load-rows=3000").status())
          .isZero();
      assertThat(bench(gateway, "--phases=plan"))
          .matches(first -> first.output().contains("first 1 s after the load, wait"))
          .matches(first -> first.status() == 0);
      assertThat(bench(gateway, "--phases=plan", "--mix=new-targets"))
          .matches(second -> second.output().contains("warm-up, wait"))
          .matches(second -> second.status() == 0);
      assertThat(bench(gateway, "--phases=plan", "--order=segment").output())
          .contains("cannot mix");
      assertThat(bench(gateway, "--phases=plan", "--seed=2").output()).contains("cannot mix");
    }
    assertThat(
            run(List.of("waits", folder.resolve("history/0002-part0.run.gz").toString())).output())
        .contains("warm-up, wait", "plans/s");
    assertThat(
            run(List.of("waits", folder.resolve("history/0001-part0.run.gz").toString())).output())
        .contains("no plan phase");
    Outcome check = run(List.of("check", "--waits", folder.toString()));
    assertThat(check.output())
        .contains(
            "quality worst 100.00%",
            "error worst 0.00%", "standard answers", "new-targets answers");
    assertThat(check.status()).isZero();
    assertThat(check.output().substring(check.output().indexOf("== summary")))
        .hasSizeLessThan(1800);
    assertThat(History.read(List.of(folder)).exchanges().stream().map(asked -> asked.question()))
        .doesNotHaveDuplicates();
    try (FakeGateway empty = new FakeGateway(Bug.NONE)) {
      assertThat(bench(empty).output()).contains("needs a new --history");
    }
  }

  @Test
  void stopFileEndsTheWindowAndTheRunCanStillBeChecked() throws IOException {
    try (FakeGateway gateway = new FakeGateway(Bug.NONE)) {
      assertThat(bench(gateway, "--phases=load").status()).isZero();
      List<String> words =
          words(
              gateway,
              "--pairs=10k --planners=1 --ingest=2000 --batch-rows=400 --warmup=1 --seconds=3600");
      words.addAll(
          List.of(
              "--phases=plan,check",
              "--check-seconds=0",
              "--foreign=other/",
              "--stop-file=" + Files.createFile(folder.resolve("stop"))));
      assertThat(run(words).status()).isZero();
    }
    Run stopped = History.read(List.of(folder)).runs().getLast();
    assertThat(stopped.windowMicros()).isBetween(1L, 3_599_000_000L);
    assertThat(stopped.timeline()).isNotNull();
  }

  @Test
  void noticesOneGatewayOfTwoThatRepeatsAPlanDifferently() throws IOException {
    try (FakeGateway gateway = new FakeGateway(Bug.SECOND_GATEWAY_DIFFERS)) {
      Outcome outcome = bench(gateway, "--phases=load,plan", "--url=" + gateway.secondUrl());
      assertThat(outcome.output()).contains("got another answer");
      assertThat(outcome.status()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LOSES_REPLIES, 0, broken promises: 0",
    "DROPS_LIVE_BATCHES, 1, and the truth",
    "IGNORES_REMOVALS, 1, and the truth",
    "STALE_SNAPSHOT, 1, snapshot 0 came after",
    "INFLATES_REACH, 1, and the truth",
    "REORDERS_A_REPEAT, 1, got another answer",
    "STOPS_SHORT, 1, filling the plan would raise"
  })
  void noticesPlantedBugsAndNothingElse(Bug bug, int status, String finding) throws IOException {
    try (FakeGateway gateway = new FakeGateway(bug)) {
      Outcome outcome = bench(gateway, "--check-answers=24", "--check-seconds=0");
      assertThat(outcome.output()).contains(finding);
      assertThat(outcome.status()).isEqualTo(status);
    }
  }
}
