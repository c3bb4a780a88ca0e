package reach.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;

/// An operator who backs the cluster up again and again while faults are injected, and now and then
/// kills the command. A prune follows each, and is sometimes killed too. Afterwards, some of those
/// backups are restored.
final class BackupWorkload implements AutoCloseable {
  private static final Pattern SAVED = Pattern.compile("Saved snapshot (\\d+)");
  private static final Pattern LIST = Pattern.compile("\\d+-(\\d+)-.*\\.[0-9a-f]{16}");
  private static final int KEPT = 6;
  private static final Duration PAUSE = Duration.ofSeconds(3);
  private static final Duration LIMIT = Duration.ofMinutes(5);

  /// A backup's links go when its lease does: 30 s at the coordinator, and 30 s more at the node.
  private static final Duration LINKS_LIMIT = Duration.ofSeconds(90);

  private final LocalCluster cluster;
  private final History history;
  private final Path home;
  private final SplittableRandom random;
  private final SplittableRandom pruneRandom;
  private final List<Long> snapshots = new CopyOnWriteArrayList<>();
  private final FutureTask<Boolean> task = new FutureTask<>(this::backUpUntilStopped);
  private volatile boolean stopping;

  private BackupWorkload(LocalCluster cluster, History history, Path home, long seed)
      throws IOException {
    this.cluster = cluster;
    this.history = history;
    this.home = Files.createDirectories(home).toAbsolutePath();
    random = new SplittableRandom(seed);
    pruneRandom = new SplittableRandom(~seed);
  }

  /// Plays a script with backups going on, and then checks that many of them.
  ///
  /// @param home a new folder for the backups and the clusters that they are restored into
  static Workload.Script around(
      Workload.Script script, LocalCluster cluster, Harness.Load load, Path home) {
    return workload -> {
      var backups = new BackupWorkload(cluster, workload.history(), home, load.seed);
      Thread.ofPlatform().daemon().start(backups.task);
      try (backups) {
        script.play(workload);
      }
      backups.restoreSome(
          load.restores, load.questions(), load.changes.contains(Change.Operation.ERASE));
      backups.awaitNoLinks();
    };
  }

  private boolean backUpUntilStopped() throws IOException, InterruptedException {
    while (!stopping) {
      backUp(random.nextInt(4) == 0 ? Duration.ofMillis(random.nextInt(500, 4_000)) : LIMIT);
      long pauseEnd = System.nanoTime() + PAUSE.toNanos();
      prune();
      Thread.sleep(Duration.ofNanos(pauseEnd - System.nanoTime()));
    }
    return true;
  }

  private void backUp(Duration patience) throws IOException, InterruptedException {
    long start = history.now();
    Process command = cluster.launch(home.resolve("backup.log"), "backup", "--to", place());
    boolean ended = command.waitFor(patience);
    command.destroyForcibly().waitFor();
    String output = Files.readString(home.resolve("backup.log")).strip();
    Matcher saved = SAVED.matcher(output);
    Reply reply;
    if (saved.find()) {
      snapshots.add(Long.valueOf(saved.group(1)));
      reply = Http.parse(new Http.Raw(200, false, false, "{\"snapshot\":" + saved.group(1) + "}"));
    } else if (ended || patience.equals(LIMIT)) {
      cluster.log("a backup failed: " + output);
      reply = Reply.problem(503, output);
    } else {
      reply = Reply.problem(Reply.SILENCE, "killed");
    }
    history.add(new Event.Backup(new Call(Kind.WATCH, "", start, history.now(), -1, null, reply)));
  }

  /// It drops the oldest backup once there are many, and ends within the pause.
  private void prune() throws IOException, InterruptedException {
    long keep = Math.max(KEPT, listedSnapshots().size() - (pruneRandom.nextInt(4) == 0 ? 1 : 0));
    Path log = home.resolve("prune.log");
    Process command =
        new ProcessBuilder(LocalCluster.LAUNCHER, "prune", place(), "--keep", String.valueOf(keep))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    boolean due = !snapshots.isEmpty();
    boolean ended =
        command.waitFor(
            pruneRandom.nextInt(3) == 0 ? Duration.ofMillis(pruneRandom.nextInt(1_500)) : PAUSE);
    command.destroyForcibly().waitFor();
    if (due && ended && command.exitValue() != 0) {
      history.add(new Event.Stuck("a prune failed: " + Files.readString(log)));
    }
  }

  private List<Long> listedSnapshots() {
    return children(Path.of(place(), "backups"))
        .map(BackupWorkload::snapshotOf)
        .filter(snapshot -> snapshot >= 0)
        .toList();
  }

  /// That of a backup's list, or -1 for any other file.
  private static long snapshotOf(Path file) {
    Matcher name = LIST.matcher(file.getFileName().toString());
    return name.matches() ? Long.parseLong(name.group(1)) : -1;
  }

  /// A copy of the place, made of links, without the backups after a snapshot, and without the
  /// saved erasures and their receipts.
  private String placeUpTo(long snapshot, String name) throws IOException {
    Path place = Path.of(place());
    Path copy = home.resolve(name);
    for (Path folder : List.of(place.resolve("backups"), place.resolve("chunks"))) {
      List<Path> files =
          children(folder)
              .filter(path -> !path.endsWith(".receipts"))
              .flatMap(path -> Files.isDirectory(path) ? children(path) : Stream.of(path))
              .filter(file -> !file.getFileName().toString().matches("\\..*|.*\\.tmp"))
              .filter(file -> snapshotOf(file) <= snapshot)
              .toList();
      for (Path file : files) {
        Path link = copy.resolve(place.relativize(file));
        Files.createDirectories(link.getParent());
        Files.createLink(link, file);
      }
    }
    return copy.toString();
  }

  private String place() {
    return home.resolve("place").toString();
  }

  private void restoreSome(int count, List<Questions> questions, boolean erases) throws Exception {
    List<Long> listed = listedSnapshots();
    long oldest = listed.stream().min(Long::compare).orElse(0L);
    long newest = listed.stream().max(Long::compare).orElse(0L);
    List<Long> left = new ArrayList<>(snapshots);
    // Only the oldest are pruned, and never the last.
    left.removeIf(snapshot -> snapshot < oldest);
    if (left.isEmpty()) {
      history.add(new Event.Stuck("no backup finished"));
    }
    for (int i = 0; i < count && !left.isEmpty(); i++) {
      // Later ones have met more faults, and share chunks with those that were killed.
      long snapshot = left.remove(random.nextInt(left.size() / 2, left.size()));
      var trial = new RestoreTrial(cluster, home.resolve("restore-" + i), random.split());
      // Later erasures would make its answers differ from the old cluster's.
      String from = erases ? placeUpTo(snapshot, "place-" + i) : place();
      history.add(trial.run(from, snapshot, questions));
    }
    if (questions.size() > 1 && !listed.isEmpty()) {
      var trial = new RestoreTrial(cluster, home.resolve("restore-older"), random.split());
      Dataset changing = questions.getFirst().data().changing();
      history.add(trial.runOlder(placeUpTo(newest, "place-all"), oldest, newest, changing));
    }
  }

  private void awaitNoLinks() throws InterruptedException {
    long deadline = System.nanoTime() + LINKS_LIMIT.toNanos();
    while (cluster.names().stream().anyMatch(this::hasLinks)) {
      if (System.nanoTime() - deadline > 0) {
        history.add(new Event.Stuck("a backup's links have outlived it"));
        return;
      }
      Thread.sleep(PAUSE);
    }
  }

  private boolean hasLinks(String node) {
    return children(cluster.data(node).resolve("shards"))
        .flatMap(BackupWorkload::children)
        .anyMatch(path -> path.getFileName().toString().startsWith("pin-"));
  }

  private static Stream<Path> children(Path folder) {
    String[] names = folder.toFile().list();
    return names == null ? Stream.empty() : Stream.of(names).map(folder::resolve);
  }

  @Override
  public void close() throws InterruptedException, ExecutionException {
    stopping = true;
    task.get();
  }
}
