package reach.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.api.Erasure;
import reach.api.ErasureStatus;
import reach.api.IdLimits;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.base.Json;
import reach.base.Words;
import reach.client.ReachClient;
import reach.load.HouseholdFiles;
import reach.load.LoadReport;
import reach.load.input.BadInput;

@Command(
    name = "erase",
    description = {
      "Erases households for good, as after an opt-out.",
      "Needs the role eraser or operator."
    },
    sortOptions = false,
    abbreviateSynopsis = true)
public final class EraseCommand implements Callable<Integer> {
  private static final int ADDRESS = -1;
  private static final int OTHER_FORM = 0;

  /// Each waits up to 10 s for the shards.
  private static final int MOST_SILENT_REPEATS = 3;

  /// Below this chance, it is no accident that the cluster knew none of some IDs.
  private static final double TOO_UNLIKELY = 1e-5;

  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "FILE",
      description = "One household's ID a line, or - for standard input.",
      showDefaultValue = NEVER)
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--status",
      paramLabel = "ERASURE",
      description = "Only say whether an earlier erasure has left the disks. Fails until it has.")
  private @Nullable String status;

  @Option(
      names = "--allow-unknown",
      description =
          "Succeed even if none of the households had a pair, or none with some odd trait.")
  private boolean allowUnknown;

  @Option(
      names = "--repeats",
      paramLabel = "ERASURE",
      description = "Count the households as they were before this erasure of the same files.")
  private @Nullable String repeats;

  @Mixin private HouseholdFiles files = new HouseholdFiles();

  private final OddIds odd = new OddIds();

  /// The erasure from before which the households are counted. Requests are sent one at a time.
  private volatile @Nullable String first;

  /// Erasures are purged in order, so the last one speaks for all.
  private volatile @Nullable Erasure last;

  /// One batch of the files may take several requests, so its report would count too few.
  private final AtomicLong erased = new AtomicLong();

  /// The distinct IDs of the requests whose answer had a count, and the sum of those counts.
  private final AtomicLong sought = new AtomicLong();

  private final AtomicLong found = new AtomicLong();
  private final AtomicLong erasedBefore = new AtomicLong();
  private final AtomicLong inOtherEncoding = new AtomicLong();
  private final AtomicLong withLeadingZeros = new AtomicLong();
  private final AtomicLong uncounted = new AtomicLong();

  /// The requests that the shards were too slow to count.
  private final Spool toRecount = new Spool();

  private int silentRepeats;

  /// Those of the IDs: the length of a digest, [#ADDRESS] or [#OTHER_FORM].
  private final Set<Integer> forms = ConcurrentHashMap.newKeySet();

  @Override
  public Integer call() {
    return Terminal.run(
        () -> {
          require(
              paths.isEmpty() != (status == null),
              "name the files of households, or give --status");
          try (ReachClient client = connection.open()) {
            if (status != null) {
              return report(client.erasureStatus(status));
            }
            try (var before = new SnapshotBefore(client::snapshot);
                toRecount) {
              return eraseAll(client, before);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
  }

  private int eraseAll(ReachClient client, SnapshotBefore before) throws IOException {
    LoadReport report = files.read(paths, System.in, households -> erase(client, households));
    report.notes().forEach(Terminal::note);
    if (!report.succeeded() && (erased.get() > 0 || report.inDoubt())) {
      before.note();
    }
    if (report.failure() != null && erased.get() > 0) {
      Terminal.error(
          "%s. Stopped with %s erased; a request that got no answer may have taken effect too. Repeat the command to finish."
              .formatted(report.failure(), AnswerText.count(erased.get(), "household")));
      return Terminal.FAILED;
    }
    if (!report.succeeded()) {
      report.errors().forEach(Terminal::error);
      return Terminal.FAILED;
    }
    require(last != null, "the files list no households");
    recount(client);
    Erasure erasure = requireNonNull(last);
    Terminal.result(
        "Erased %s. %s Snapshot %d no longer holds them."
            .formatted(
                AnswerText.count(report.pairs(), "household"), before.tell(), erasure.snapshot()));
    Terminal.result(savedText(erasure.savedForRestore()));
    int exitCode = reportFound(client);
    Terminal.result(
        "To see when they have left the disks, replace the files with --status "
            + erasure.erasure());
    return exitCode;
  }

  record Uncounted(String erasure, List<String> households) {}

  /// Only a count can clear a list whose form looks foreign, so it asks until somebody is found.
  private void recount(ReachClient client) throws IOException {
    if (uncounted.get() == 0 || found.get() > 0 || allowUnknown || !hasForeignForm(client)) {
      return;
    }
    toRecount.forEach(
        bytes -> {
          Uncounted sent = Json.read(bytes, Uncounted.class);
          while (found.get() == 0 && silentRepeats < MOST_SILENT_REPEATS) {
            Erasure again =
                client.eraseAgain(sent.erasure(), sent.households(), files.waivedRules());
            if (again.found() != null) {
              silentRepeats = 0;
              uncounted.addAndGet(-Set.copyOf(sent.households()).size());
              count(again, sent.households());
              return;
            }
            silentRepeats++;
          }
        });
  }

  private int reportFound(ReachClient client) {
    if (uncounted.get() > 0) {
      Terminal.note(
          "the shards could not say whether the cluster knew %s"
              .formatted(AnswerText.count(uncounted.get(), "household")));
    }
    if (sought.get() > 0) {
      Terminal.result(
          "Found %s of %s in the cluster, with pairs."
              .formatted(Words.grouped(found.get()), Words.grouped(sought.get())));
    }
    if (erasedBefore.get() > 0) {
      Terminal.result(
          "Earlier erasures named %s of the others, who may never have had pairs."
              .formatted(Words.grouped(erasedBefore.get())));
    }
    if (inOtherEncoding.get() > 0) {
      Terminal.error(
          "a gateway on 0.8.0 left %s of these digests in another encoding; repeat this once it is upgraded, or write the list as they were loaded, in hexadecimal or in Base64 with the same alphabet and padding, and erase that"
              .formatted(Words.grouped(inOtherEncoding.get())));
      return Terminal.FAILED;
    }
    if (allowUnknown) {
      return 0;
    }
    if (withLeadingZeros.get() > 0) {
      Terminal.error(
          "the cluster has at least %s of these IDs with leading zeros, and those households are not erased. Write them as they were loaded and erase them, or pass --allow-unknown"
              .formatted(Words.grouped(withLeadingZeros.get())));
      return Terminal.FAILED;
    }
    if (found.get() > 0) {
      return odd.samples().stream().anyMatch(sample -> reportUnknown(client, sample))
          ? Terminal.FAILED
          : 0;
    }
    boolean foundNobody = sought.get() > 0 && erasedBefore.get() == 0;
    if (!foundNobody && !hasForeignForm(client)) {
      return 0;
    }
    String doubt =
        (uncounted.get() > 0 ? "it is not known whether any" : "no")
            + " pair was taken out, though these IDs are now barred. Check that they have the cluster's form, such as SHA-256 digests in place of addresses";
    String later =
        uncounted.get() > 0
            ? ", repeat this with --repeats %s once the shards are back".formatted(first)
            : "";
    Terminal.error(doubt + later + ", or pass --allow-unknown");
    return Terminal.FAILED;
  }

  /// Has some IDs counted by themselves, and says so if the cluster knew none, against the odds.
  private boolean reportUnknown(ReachClient client, OddIds.Sample sample) {
    double strangers = 1 - (double) found.get() / (double) sought.get();
    long missed = sought.get() - found.get() - erasedBefore.get();
    if (missed <= 0 || Math.pow(strangers, sample.ids().size()) > TOO_UNLIKELY) {
      return false;
    }
    Erasure again = client.eraseAgain(requireNonNull(first), sample.ids(), files.waivedRules());
    int fresh = sample.ids().size() - requireNonNullElse(again.erasedBefore(), 0);
    if (requireNonNullElse(again.found(), 1) > 0 || Math.pow(strangers, fresh) > TOO_UNLIKELY) {
      return false;
    }
    Terminal.error(
        "the cluster knew none of %s %s, such as %s, so those households may not be erased. Write them as they were loaded and erase them, or pass --allow-unknown"
            .formatted(
                AnswerText.count(fresh, "ID"),
                sample.trait(),
                BadInput.quote(sample.ids().getFirst())));
    return true;
  }

  /// The cluster does not remember whether an erased household had pairs. So a repeat passes, as
  /// does a list that the shards did not count, unless it is all addresses, or digests of another
  /// length, and the cluster's households are hashed.
  private boolean hasForeignForm(ReachClient client) {
    if (forms.contains(OTHER_FORM)) {
      return false;
    }
    DigestSettings settings = client.digests();
    return settings.otherLengths() != DigestCase.UNKNOWN
        && hasHashes(settings)
        && forms.stream().noneMatch(settings::lists);
  }

  private static boolean hasHashes(DigestSettings settings) {
    return settings.lengths().stream().anyMatch(each -> DigestCases.isHashLength(each.length()));
  }

  private static int formOf(String id) {
    if (IdRules.isHexDigest(id)) {
      return id.length();
    }
    return id.contains("@") ? ADDRESS : OTHER_FORM;
  }

  private long erase(ReachClient client, List<String> households) {
    for (int done = 0; done < households.size(); done += IdLimits.PER_LIST) {
      int end = Math.min(households.size(), done + IdLimits.PER_LIST);
      List<String> some = households.subList(done, end);
      Erasure erasure =
          repeats == null
              ? client.erase(some, files.waivedRules())
              : client.eraseAgain(repeats, some, files.waivedRules());
      last = erasure;
      if (first == null) {
        first = requireNonNullElse(repeats, erasure.erasure());
      }
      some.forEach(odd::add);
      some.forEach(id -> forms.add(formOf(id)));
      erased.addAndGet(some.size());
      count(erasure, some);
      if (erasure.found() == null) {
        toRecount.add(
            Json.write(new Uncounted(requireNonNullElse(repeats, erasure.erasure()), some)));
      }
    }
    return requireNonNull(last).snapshot();
  }

  private void count(Erasure erasure, List<String> households) {
    (erasure.found() == null ? uncounted : sought).addAndGet(Set.copyOf(households).size());
    found.addAndGet(requireNonNullElse(erasure.found(), 0));
    erasedBefore.addAndGet(requireNonNullElse(erasure.erasedBefore(), 0));
    inOtherEncoding.addAndGet(requireNonNullElse(erasure.inOtherEncoding(), 0));
    withLeadingZeros.addAndGet(requireNonNullElse(erasure.withLeadingZeros(), 0));
  }

  private static String savedText(@Nullable Boolean saved) {
    if (saved == null) {
      return "Not saved for a restore until this cluster's next backup.";
    }
    return saved
        ? "Saved with the backups, so a restore keeps them out."
        : "Not saved with the backups yet, so a restore could bring them back. The cluster keeps trying, and --status names the place.";
  }

  private static int report(ErasureStatus erasure) {
    erasure.savedIn().forEach(place -> Terminal.result("Saved in " + place + "."));
    erasure.notSavedIn().forEach(place -> Terminal.result("Not saved yet in " + place + "."));
    boolean purged = erasure.purged();
    Terminal.result(
        purged
            ? "Purged: no disk of the cluster holds their pairs."
            : "Not purged yet. That waits for earlier pins to expire, and for every node to be up or drained.");
    return purged ? 0 : Terminal.FAILED;
  }
}
