package reach.cli;

import static java.util.Objects.requireNonNullElse;
import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reach.api.BatchOption;
import reach.api.Waiver;
import reach.base.Clock;
import reach.base.Refusal;
import reach.base.Words;
import reach.client.FileErrors;
import reach.client.ReachClient;
import reach.io.s3.S3Access;
import reach.io.s3.S3Files;
import reach.load.Census;
import reach.load.LoadReport;
import reach.load.Loader;
import reach.load.PrefixRefresh;
import reach.load.Replacer;
import reach.load.Throttle;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;

@Command(
    name = "load",
    description =
        "Adds or removes the segment-household pairs in files, or replaces their segments.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class LoadCommand implements Callable<Integer> {
  private static final int MOST_PARALLEL = 64;

  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "FILE",
      description =
          "CSV, TSV or JSON Lines (plain, gzip or zstd), Parquet, a folder, s3://bucket/prefix, or - for standard input. S3 is reached with the variables of `reach backup`.",
      showDefaultValue = NEVER)
  private List<String> paths = new ArrayList<>();

  @Option(names = "--check", description = "Read everything and save nothing. Needs no cluster.")
  private boolean check;

  @Option(
      names = "--replace",
      description = "Make each segment in the files hold exactly the files' households.")
  private boolean replace;

  @Option(
      names = "--replace-prefix",
      paramLabel = "TEXT",
      description =
          "As --replace, and also empty the segments that start with this and are not in the files.")
  private @Nullable String prefix;

  @Option(
      names = "--allow-shrink",
      description =
          "With --replace: go on even if the files have under two thirds of the present pairs.")
  private boolean allowShrink;

  @Option(
      names = "--day",
      paramLabel = "DATE",
      description =
          "The day in UTC from which the pairs expire, such as 2027-01-05. Default: today.")
  private @Nullable LocalDate day;

  @Mixin private ReadOptions options = new ReadOptions();

  @Option(
      names = "--many-segments",
      description = "Add new segments even if the columns look swapped, or there are 45M already.")
  private boolean manySegments;

  @Option(names = "--parallel", paramLabel = "N", description = "The most batches in flight.")
  private int parallel = 8;

  @Option(
      names = "--retry-seconds",
      paramLabel = "S",
      description = "How long to keep trying one batch.")
  private int retrySeconds = 120;

  @Option(
      names = "--progress",
      negatable = true,
      description = "Show a progress bar. Default: on a terminal.")
  private @Nullable Boolean progress;

  private final LongAdder expired = new LongAdder();

  @Override
  public Integer call() {
    return Terminal.run(this::loadAndReport);
  }

  private int loadAndReport() {
    require(parallel >= 1 && parallel <= MOST_PARALLEL, "--parallel must be from 1 to 64");
    require(retrySeconds >= 1, "--retry-seconds must be at least 1");
    require(!paths.isEmpty() || !onTerminal(), "name the files to load, or - for standard input");
    if (prefix != null) {
      require(!prefix.isEmpty(), "an empty --replace-prefix would replace every segment");
      options.setReplacedPrefix(IdLists.decoded(List.of(prefix)).getFirst());
      replace = true;
    }
    require(!replace || !options.mayRemove(), "--replace takes neither --remove nor --op-column");
    require(replace || !allowShrink, "--allow-shrink goes with --replace");
    require(day == null || options.dayColumn == null, "give --day or --day-column, not both");
    options.setReplacing(replace);
    if (paths.stream().noneMatch(S3Files::isAddress)) {
      return loadAndReport(Path::of);
    }
    try (var s3 = new S3Files(S3Access.of(System.getenv()), Duration.ofSeconds(retrySeconds))) {
      return loadAndReport(name -> S3Files.isAddress(name) ? open(name, s3) : Path.of(name));
    }
  }

  private static Path open(String address, S3Files s3) {
    try {
      return s3.open(address);
    } catch (IOException e) {
      throw FileErrors.cannotRead(address, e);
    }
  }

  private int loadAndReport(Function<String, Path> pathOf) {
    var loader =
        new Loader(
            paths.isEmpty() ? List.of(Path.of("-")) : paths.stream().map(pathOf).toList(),
            System.in,
            options);
    if (check) {
      return report(bar -> check(loader, bar));
    }

    Duration timeout = Duration.ofSeconds(retrySeconds);
    try (ReachClient client = connection.open();
        var before = new SnapshotBefore(() -> client.snapshot(timeout))) {
      return report(bar -> load(loader, client, timeout, before, bar));
    }
  }

  private int report(Function<LoadBar, Outcome> work) {
    long start = Clock.SYSTEM.nanos();
    Outcome outcome;
    try (var bar = new LoadBar(progress == null ? onTerminal() : progress)) {
      outcome = work.apply(bar);
    }
    double seconds = (Clock.SYSTEM.nanos() - start) / 1e9;
    LoadReport report = outcome.report();
    report.notes().forEach(Terminal::note);
    if (expired.sum() > 0) {
      Terminal.note(
          "dropped %s that had expired already.".formatted(AnswerText.count(expired.sum(), "row")));
    }
    if (!report.succeeded()) {
      report.errors().forEach(Terminal::error);
      return Terminal.FAILED;
    }
    if (replace && prefix == null && report.pairs() > 0) {
      noteFilesWithoutPairs(report);
    }
    outcome.summary().apply(amount(report, seconds)).forEach(Terminal::result);
    if (!outcome.left().isEmpty()) {
      Terminal.error(
          "left %s with no rows unchanged, such as %s. Mend the export, or empty each with `reach delete` and leave its file out."
              .formatted(
                  AnswerText.count(outcome.left().size(), "segment"), outcome.left().getFirst()));
      return Terminal.FAILED;
    }
    return 0;
  }

  /// With one file a segment, a user may expect an empty one to empty its segment.
  private static void noteFilesWithoutPairs(LoadReport report) {
    var empty = report.inputs().stream().filter(input -> input.pairs() == 0).toList();
    if (!empty.isEmpty()) {
      Terminal.note(
          "found no pairs in %s, such as %s. A segment with no rows stays as it was; `reach delete` empties it."
              .formatted(AnswerText.count(empty.size(), "file"), empty.getFirst().name()));
    }
  }

  /// @param summary says what was done, given how much was read
  /// @param left the segments that were to be replaced, and were not
  private record Outcome(
      LoadReport report, Function<String, List<String>> summary, List<String> left) {
    Outcome(LoadReport report, Function<String, List<String>> summary) {
      this(report, summary, List.of());
    }
  }

  private static Outcome check(Loader loader, LoadBar bar) {
    var census = new Census();
    return new Outcome(loader.check(census, bar), amount -> checked(census, amount));
  }

  private Outcome load(
      Loader loader, ReachClient client, Duration timeout, SnapshotBefore before, LoadBar bar) {
    Set<Waiver> meant = new HashSet<>(options.waivers());
    if (manySegments) {
      meant.add(BatchOption.MANY_SEGMENTS);
    }
    var throttle = new Throttle(parallel, client::heldBack);
    bar.show(throttle);

    if (replace) {
      var cluster = Replacer.Cluster.of(client, throttle, timeout, meant, day, expired::add);
      var replacer = new Replacer(loader, cluster, parallel, bar);
      if (prefix != null) {
        replacer.setRefresh(PrefixRefresh.of(client, prefix, before.snapshot()));
      }
      Replacer.Result result;
      try {
        result = replacer.run(allowShrink);
      } catch (Refusal refusal) {
        if (replacer.hasBegunCommitting()) {
          before.note();
        }
        throw refusal;
      }
      return new Outcome(
          result.read(), amount -> List.of(replaced(result, amount, before)), result.left());
    }
    LoadReport report =
        loader.load(
            (csv, own) ->
                throttle.save(() -> save(client, csv, own == null ? day : own, timeout, meant)),
            parallel,
            bar);
    if (!report.succeeded() && report.sent() && (report.pairs() > 0 || report.inDoubt())) {
      before.note();
    }
    return new Outcome(report, amount -> List.of(loaded(report, amount, before)));
  }

  private long save(
      ReachClient client,
      byte[] csv,
      @Nullable LocalDate day,
      Duration timeout,
      Set<Waiver> meant) {
    var receipt = client.ingest(csv, timeout, meant, UUID.randomUUID().toString(), day);
    expired.add(receipt.expired());
    return receipt.snapshot();
  }

  private String amount(LoadReport report, double seconds) {
    return String.format(
        Locale.ROOT,
        "%s from %s in %.1f s",
        AnswerText.count(report.pairs(), options.mayRemove() ? "change" : "pair"),
        AnswerText.count(report.inputs().size(), "file"),
        seconds);
  }

  private static List<String> checked(Census census, String amount) {
    var lines = new ArrayList<String>();
    lines.add("Checked %s. Nothing was saved.".formatted(amount));
    if (!census.samples().isEmpty()) {
      lines.add(
          "They have %s and %s, as in:"
              .formatted(
                  distinct(census.segments(), "segment"),
                  distinct(census.households(), "household")));
      census.samples().forEach(pair -> lines.add("  " + pair));
    }
    return lines;
  }

  private static String distinct(Census.DistinctCount count, String noun) {
    return (count.isExact() ? "" : "about ") + AnswerText.count(count.value(), "distinct " + noun);
  }

  private static String replaced(Replacer.Result result, String amount, SnapshotBefore before) {
    if (result.segments() == 0) {
      return "Read %s, so nothing was replaced. `reach delete` empties a segment."
          .formatted(amount);
    }
    String split =
        result.commits() == 1
            ? ""
            : " That was too much for one commit, so it was split by segment into %d."
                .formatted(result.commits());
    List<String> expired = requireNonNullElse(result.expired(), List.of());
    List<String> emptied = Stream.concat(result.emptied().stream(), expired.stream()).toList();
    String now =
        result.pairs() == result.read().pairs()
            ? ""
            : " Without repeats and expired rows, they now have %s."
                .formatted(Words.grouped(result.pairs()));
    return "Replaced %s with %s, and emptied %s%s%s. They had %s before.%s%s %s %s"
        .formatted(
            AnswerText.count(result.segments(), "segment"),
            amount,
            result.expired() == null ? "any whose rows had all expired, and otherwise " : "",
            AnswerText.count(result.segmentsEmptied() + expired.size(), "segment"),
            emptied.isEmpty() ? "" : ": " + BadInput.quote(emptied),
            AnswerText.count(result.pairsBefore(), "pair"),
            now,
            split,
            before.tell(),
            holding(result.snapshot()));
  }

  private String loaded(LoadReport report, String amount, SnapshotBefore before) {
    String verb = options.mayRemove() ? "Applied" : "Loaded";
    return report.pairs() == 0
        ? "%s %s.".formatted(verb, amount)
        : "%s %s. %s %s".formatted(verb, amount, before.tell(), holding(report.snapshot()));
  }

  /// Only the shards know who was erased, and they drop those pairs after a batch is acknowledged.
  private static String holding(long snapshot) {
    return "Snapshot %s holds them, except for any erased households.".formatted(snapshot);
  }

  private static boolean onTerminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }
}
