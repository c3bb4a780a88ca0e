package reach.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// The command line of `scripts/faults`. Exits with 1 if a promise was broken.
@Command(
    name = "faults",
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    mixinStandardHelpOptions = true)
public final class Harness {
  private static final Duration AFTER_BULK = Duration.ofMinutes(1);
  private static final Duration STOP_POLL = Duration.ofMillis(200);

  private Harness() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Harness()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  /// The size and shape of the load.
  static final class Load {
    @Option(names = "--minutes", description = "How long the load runs, after the base data.")
    double minutes = 30;

    @Option(names = "--planners", description = "Planners that ask at once.")
    int planners = 80;

    @Option(names = "--think-ms", description = "A planner's rest between questions.")
    int thinkMillis = 0;

    @Option(names = "--households", description = "The base data has four pairs for each.")
    int households = 900_000;

    @Option(names = "--long-tail", description = "Adds 24,000 segments, and plans over them.")
    boolean longTail;

    @Option(names = "--seed", description = "Decides the data, the questions and the faults.")
    long seed = 1;

    @Option(
        names = "--changes",
        split = ",",
        description = "Adds data that is changed with keys, by: ${COMPLETION-CANDIDATES}.")
    List<Change.Operation> changes = List.of();

    @Option(
        names = "--comparers",
        description = "With --changes: planners who ask for comparisons, over lists in `all_of`.")
    int comparers = 0;

    @Option(
        names = "--open-loads",
        paramLabel = "SECONDS",
        description = "With --changes: always has a load open, each for this long.")
    int openLoads = 0;

    @Option(
        names = "--restores",
        description = "For `run`: makes backups throughout, and restores this many at the end.")
    int restores = 0;

    @Option(
        names = "--details",
        description = "Adds segments whose names and prices keep changing, and searches them.")
    boolean details;

    @Option(
        names = "--reverts",
        description = "Adds a client that refreshes a prefix and reverts segments.")
    boolean reverts;

    @Option(names = "--guards", description = "With --reverts: tries the guard against shrinking.")
    boolean guards;

    private final List<Questions> asked = new ArrayList<>();

    /// Set when an older build runs first, since it would refuse the changes.
    boolean changesWait;

    /// Set when the cluster has an [ExpiryWorkload]'s pairs too.
    boolean expiry;

    private @Nullable ChangeWorkload changing;

    void startChanges() {
      if (changing != null) {
        changing.start(comparers, Duration.ofSeconds(openLoads));
      }
    }

    /// Questions about each dataset that is being loaded.
    List<Questions> questions() {
      return asked;
    }

    /// The same script, with backups if they were asked for.
    Workload.Script withBackups(LocalCluster cluster, Path dir, Workload.Script script) {
      return restores == 0
          ? script
          : BackupWorkload.around(script, cluster, this, dir.resolve("backups"));
    }

    Duration duration() {
      return Duration.ofSeconds(Math.round(60 * minutes));
    }

    void record(Http http, List<String> urls, Path file, Workload.Script faults) throws Exception {
      long first = http.get(urls.getFirst() + "/v1/snapshot").required("snapshot").asLong();
      Dataset data = new Dataset("run" + first + "/", seed, households, longTail);
      Workload.Script described =
          details ? DetailWorkload.around(faults, http, urls, data) : faults;
      Workload.Script script =
          reverts ? RevertWorkload.around(described, http, urls, data, guards) : described;
      var audit = new HistoryAudit(http, urls.getFirst());
      HistoryAudit.State before = audit.read();
      try (History history = new History(file, data)) {
        Questions questions =
            new Questions(data, first == 0 && changes.isEmpty() && !expiry && !details && !reverts);
        asked.add(questions);
        Workload workload =
            new Workload(http, urls, history, questions, planners, Duration.ofMillis(thinkMillis));
        if (changes.isEmpty()) {
          workload.run(script);
        } else {
          asked.add(new Questions(data.changing(), false));
          runWithChanges(
              workload, new ChangeWorkload(http, urls, history, data.changing(), changes), script);
        }
        audit.finish(before, history);
      }
    }

    private void runWithChanges(Workload workload, ChangeWorkload beside, Workload.Script script)
        throws Exception {
      changing = beside;
      beside.loadBase();
      workload.run(
          _ -> {
            try (beside) {
              if (!changesWait) {
                startChanges();
              }
              script.play(workload);
            }
            beside.audit();
          });
    }
  }

  @Command(description = "Starts a cluster here, injects faults under load, and checks.")
  int run(
      @Mixin Load load,
      @Option(names = "--dir", required = true, description = "A new folder for the run.") Path dir,
      @Option(names = "--nodes", defaultValue = "8") int nodes,
      @Option(names = "--shards", defaultValue = "600") int shards,
      @Option(names = "--groups", description = "By default, half the nodes.")
          @Nullable Integer groups,
      @Option(names = "--port", description = "The first port; by default a free one.")
          @Nullable Integer port,
      @Option(names = "--faults", split = ",", description = "Of: ${COMPLETION-CANDIDATES}.")
          @Nullable List<Mishap> chosen,
      @Option(names = "--upgrade-from", description = "An older `reach` to run the first third on.")
          @Nullable String older,
      @Option(
              names = "--roll",
              description = "Begins with a rolling upgrade to a build made for it.")
          boolean roll,
      @Option(
              names = "--roll-from",
              description = "Begins with a rolling upgrade from this launcher's release.")
          @Nullable String released,
      @Option(
              names = "--replace-voters",
              defaultValue = "0",
              description =
                  "Begins by replacing this many voters, with each kind of crash in turn.")
          int replaced,
      @Option(
              names = "--late-raft",
              defaultValue = "0",
              description =
                  "Ends by delivering old Raft messages across this many changes of voters.")
          int lateRaft,
      @Option(
              names = "--expiry",
              description = "Adds pairs that expire, and moves the nodes' dates.")
          boolean expiry,
      @Option(
              names = "--regroup",
              split = ",",
              description = "Keeps changing the groups to these numbers, in turn.")
          @Nullable List<Integer> regroup)
      throws Exception {
    Files.createDirectory(dir);
    Path file = dir.resolve("history.jsonl");
    List<Mishap> mishaps = chosen == null ? Mishap.possible() : chosen;
    int firstPort = port == null ? TestPorts.reserve() : port;
    String first = released == null ? LocalCluster.LAUNCHER : released;
    String launcher = older == null ? first : older;
    int groupCount = groups == null ? LocalCluster.usualGroups(nodes, shards) : groups;
    var clocks = new Clocks(dir.resolve("clocks"));
    String[] options = expiry ? new String[] {clocks.option()} : new String[0];
    load.expiry = expiry;
    String next =
        released != null
            ? LocalCluster.LAUNCHER
            : roll ? NextBuild.make(dir.resolve("next")) : null;
    try (var cluster =
        mishaps.stream().anyMatch(Mishap::needsDomains)
            ? new LocalCluster(
                dir, DomainFaults.hosts(firstPort), shards, groupCount, launcher, options)
            : new LocalCluster(dir, nodes, shards, groupCount, firstPort, launcher, options)) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
      cluster.relayTraffic();
      load.changesWait = older != null;
      Workload.Script script =
          load.withBackups(
              cluster,
              dir,
              workload -> {
                Nemesis nemesis = new Nemesis(cluster, workload, load.seed);
                if (next != null) {
                  nemesis.rollingUpgrade(first, next, mishaps);
                }
                VoterFaults.Twist[] twists = VoterFaults.Twist.values();
                for (int i = 0; i < replaced; i++) {
                  nemesis.replaceVoter(twists[i % twists.length]);
                }
                Duration before = older == null ? Duration.ZERO : load.duration().dividedBy(3);
                nemesis.playFor(before, mishaps);
                if (older != null) {
                  nemesis.upgrade();
                  load.startChanges();
                }
                nemesis.playFor(load.duration().minus(before), mishaps);
                for (int i = 0; i < lateRaft; i++) {
                  nemesis.deliverRaftLate();
                }
              });
      if (regroup != null) {
        script = new RegroupWorkload(cluster, regroup, load.seed).around(script);
      }
      load.record(
          cluster.http(),
          cluster.urls(),
          file,
          expiry ? new ExpiryWorkload(cluster, clocks, load.seed).around(script) : script);
    }
    return check(file, null);
  }

  @Command(description = "Records load on any cluster. Heal all faults before its time is up.")
  int record(
      @Mixin Load load,
      @Option(names = "--url", required = true, split = ",") List<String> urls,
      @Option(names = "--token-file", required = true) Path token,
      @Option(names = "--ca-file") @Nullable Path ca,
      @Option(names = "--history", required = true) Path file,
      @Option(names = "--flood-every", description = "Seconds of calm before each flood.")
          @Nullable Integer calm,
      @Option(names = "--stop-file", description = "Ends the time early once it exists.")
          @Nullable Path stopFile,
      @Option(
              names = "--then-bulk-load",
              description = "When the time is up, sends 24 million pairs through the first URL.")
          boolean bulk)
      throws Exception {
    try (Http http = new Http(token, ca)) {
      load.record(
          http,
          urls,
          file,
          workload -> {
            System.out.println("The base data is in. Inject faults for " + load.duration());
            if (calm == null) {
              sleep(load.duration(), stopFile);
            } else {
              floodFor(load.duration(), Duration.ofSeconds(calm), workload);
            }
            if (bulk) {
              System.out.println("The bulk load begins. Gateways that sleep now fall far behind.");
              workload.bulkLoad(urls.getFirst());
              System.out.println("The bulk load is in. Heal all faults within " + AFTER_BULK);
              Thread.sleep(AFTER_BULK);
            }
          });
    }
    return check(file, null);
  }

  @Command(description = "Checks a recorded history.")
  int check(
      @Parameters(index = "0", paramLabel = "HISTORY") Path file,
      @Parameters(index = "1..*", paramLabel = "LOG", description = "Written by scripts/mishap.")
          @Nullable List<Path> logs)
      throws IOException {
    Verdict verdict =
        Checker.check(LoggedFault.addTo(History.read(file), logs == null ? List.of() : logs));
    System.out.println(verdict);
    return verdict.broken().isEmpty() ? 0 : 1;
  }

  @Command(description = "Damages files in the data folder of a dead or paused node.")
  void damage(
      @Parameters(paramLabel = "FOLDER") Path folder,
      @Parameters(paramLabel = "HOW", description = "${COMPLETION-CANDIDATES}") Disks.Damage how)
      throws IOException {
    System.out.println(how + ": " + Disks.damage(folder, how, new SplittableRandom()));
  }

  private static void sleep(Duration duration, @Nullable Path stopFile)
      throws InterruptedException {
    long deadline = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadline < 0 && (stopFile == null || !Files.exists(stopFile))) {
      Thread.sleep(STOP_POLL);
    }
  }

  private static void floodFor(Duration duration, Duration calm, Workload workload)
      throws InterruptedException {
    History history = workload.history();
    long deadline = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadline < 0) {
      Thread.sleep(calm);
      long start = history.now();
      workload.flood();
      history.add(new Event.Fault(Mishap.FLOOD.name(), start, history.now(), false, List.of()));
    }
  }
}
