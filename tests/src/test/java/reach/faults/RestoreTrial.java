package reach.faults;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.faults.Recorder.NoProgress;

/// Restores one backup into a new cluster with other groups, through crashes, and compares its
/// answers with those that the old cluster gives for the same snapshot.
record RestoreTrial(LocalCluster source, Path home, SplittableRandom random) {
  private static final int NODES = 3;
  private static final int QUESTIONS = 20;
  private static final int BATCH_ROWS = 100_000;
  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(20);

  /// @param place where no later backup has further erasures
  /// @param questions about the growing data first
  Event.Restored run(String place, long snapshot, List<Questions> questions) throws Exception {
    List<String> faults = new ArrayList<>();
    int groups = 1 + random.nextInt(5);
    try (var target =
        new LocalCluster(home, NODES, 97, groups, source.nextPort(), LocalCluster.LAUNCHER)) {
      if (!restoreThroughCrash(target, place, snapshot, faults)) {
        return new Event.Restored(snapshot, faults, null);
      }
      for (Questions each : questions) {
        compare(target, snapshot, each, faults);
      }
      long unerased = sendEveryone(target, questions.getFirst().data().changing());
      target.takeCrashes().forEach(node -> faults.add(node + " stopped by itself"));
      return new Event.Restored(snapshot, faults, unerased);
    }
  }

  /// Restores a backup from a place that has later ones, whose erasures make its answers differ
  /// from any of the old cluster's. So they are recorded for the model to judge.
  Event runOlder(String place, long snapshot, long newest, Dataset changing) throws Exception {
    try (var target = new LocalCluster(home, 1, 97, 2, source.nextPort(), LocalCluster.LAUNCHER)) {
      List<String> faults = new ArrayList<>();
      if (!restoreThroughCrash(target, place, snapshot, faults)) {
        return new Event.Stuck("with an older backup, " + faults);
      }
      List<Long> audit = new ArrayList<>();
      for (Question question : new Questions(changing, false).audit()) {
        Reply reply = insist(() -> target.http().ask(anyUrl(target), question));
        audit.add(reply.unknownSegments() ? -1 : reply.body().reach());
      }
      long unerased = sendEveryone(target, changing);
      target.takeCrashes().forEach(node -> faults.add(node + " stopped by itself"));
      return faults.isEmpty()
          ? new Event.RestoredOlder(snapshot, newest, audit, unerased)
          : new Event.Stuck("with an older backup, " + faults);
    }
  }

  /// Whether the restore succeeded when it was repeated after a crash.
  private boolean restoreThroughCrash(
      LocalCluster target, String place, long snapshot, List<String> faults) throws Exception {
    Path log = home.resolve("restore.log");
    String[] restore = {"restore", "--from", place, "--snapshot", String.valueOf(snapshot)};
    List<Reply> glimpses = new ArrayList<>();
    Process first = target.launch(log, restore);
    try {
      crashMidway(target, first, glimpses);
      target.up();
      for (String url : target.urls()) {
        glimpses.add(target.http().snapshot(url));
      }
      // A command that has outlived the crash races its repeat.
      Process repeat = target.launch(home.resolve("repeat.log"), restore);
      boolean succeeded = repeat.waitFor(LIMIT) && repeat.exitValue() == 0;
      repeat.destroyForcibly().waitFor();
      if (!succeeded) {
        faults.add("the restore failed: " + Files.readString(home.resolve("repeat.log")));
        return false;
      }
    } finally {
      first.destroyForcibly().waitFor();
    }
    long whole = insist(() -> target.http().snapshot(anyUrl(target))).body().snapshot();
    glimpses.stream()
        .filter(reply -> reply.ok() && !List.of(0L, whole).contains(reply.body().snapshot()))
        .forEach(reply -> faults.add("it answered before it was whole: " + reply));
    return true;
  }

  /// Puts every household of a dataset in one new segment, and returns how many that then holds.
  private long sendEveryone(LocalCluster target, Dataset data) throws InterruptedException {
    String everyone = data.prefix() + "everyone";
    for (int first = 0; first < data.households(); first += BATCH_ROWS) {
      Csv csv = new Csv();
      IntStream.range(first, Math.min(data.households(), first + BATCH_ROWS))
          .forEach(household -> csv.add(everyone, data.prefix() + household));
      insist(() -> target.http().send(anyUrl(target), csv.toString(), Http.PATIENCE));
    }
    Question count = Question.exactCount(List.of(everyone));
    return insist(() -> target.http().ask(anyUrl(target), count)).body().reach();
  }

  /// Kills some nodes, and perhaps the command, a little after the cluster has begun to refuse.
  private void crashMidway(LocalCluster target, Process command, List<Reply> glimpses)
      throws InterruptedException {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    do {
      if (System.nanoTime() - deadline > 0) {
        throw new NoProgress("a restore did not begin");
      }
      Thread.sleep(POLL);
      glimpses.add(target.http().snapshot(target.urls().getFirst()));
    } while (glimpses.getLast().ok() && command.isAlive());
    Thread.sleep(random.nextInt(4_000));
    List<String> names = target.names();
    List<String> doomed =
        random.nextBoolean() ? names : List.of(names.get(random.nextInt(names.size())));
    boolean commandToo = random.nextBoolean();
    target.log(
        "killing %s%s %s a restore"
            .formatted(
                doomed, commandToo ? " and the command" : "", command.isAlive() ? "in" : "after"));
    if (commandToo) {
      command.destroyForcibly().waitFor();
    }
    target.kill(doomed.toArray(String[]::new));
  }

  private void compare(LocalCluster target, long snapshot, Questions questions, List<String> faults)
      throws InterruptedException {
    Stream<Question> drawn = Stream.generate(() -> questions.draw(random)).limit(QUESTIONS);
    for (Question question : Stream.concat(drawn, questions.audit().stream()).toList()) {
      Question pinned = question.pinned(snapshot);
      Reply before = insist(() -> source.http().ask(anyUrl(source), pinned));
      Reply after = insist(() -> target.http().ask(anyUrl(target), question));
      if (!figures(before).equals(figures(after))) {
        faults.add("%s gave %s, and now gives %s".formatted(question, before, after));
      }
      if (insist(() -> target.http().ask(anyUrl(target), pinned)).status() != 410) {
        faults.add("a pin of the old cluster was not refused");
      }
    }
  }

  private static List<Object> figures(Reply reply) {
    Reply.Body body = reply.body();
    return List.of(
        reply.status(),
        String.valueOf(body.segments()),
        body.reach(),
        body.reachLow(),
        body.reachHigh());
  }

  private String anyUrl(LocalCluster cluster) {
    return cluster.urls().get(random.nextInt(cluster.urls().size()));
  }

  private static Reply insist(Recorder.Attempt<Reply> attempt) throws InterruptedException {
    return Recorder.insist(attempt, reply -> reply);
  }
}
