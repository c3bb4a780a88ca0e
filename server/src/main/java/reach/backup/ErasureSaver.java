package reach.backup;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.api.DigestSettings;
import reach.archive.Archive;
import reach.archive.ErasureLog;
import reach.archive.ListName;
import reach.archive.Location;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.manifest.BackupPlaces;
import reach.manifest.BackupPlaces.Place;
import reach.manifest.BackupPlaces.Prefix;
import reach.manifest.Command;
import reach.manifest.Outcome;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Parallel;
import reach.runtime.Timing;
import reach.sketch.Household;

/// Writes a cluster's erasures to the places of its backups. Every gateway runs one.
///
/// It copies [from the replicas][ErasedPages] whatever the catalog says that a place lacks, and
/// then tells the catalog. So it keeps nothing, and an erasure's own request and the retries after
/// an outage are one path. Two gateways may copy the same households, which does no harm.
public final class ErasureSaver implements Loop.Step {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureSaver.class);

  /// How long an erasure's answer waits for the places.
  private static final Duration WAIT = Timing.ATTEMPT_TIMEOUT;

  /// Each may bring a page of 100,000 households.
  private static final int GROUPS_AT_ONCE = 16;

  private final Host host;
  private final ManifestClient manifest;
  private final Supplier<Optional<String>> history;
  private final PlaceKeys keys;
  private final Map<String, Attempts> attempts = new ConcurrentHashMap<>();

  /// By place, when a failure may be logged again.
  private final Map<String, Deadline> quietUntil = new ConcurrentHashMap<>();

  private volatile BackupPlaces lastRead = BackupPlaces.NONE;

  /// @param history the id of the history that the node follows, once known
  public ErasureSaver(Host host, ManifestClient manifest, Supplier<Optional<String>> history) {
    this.host = host;
    this.manifest = manifest;
    this.history = history;
    keys = new PlaceKeys(host, System.getenv());
    Gauge.builder("reach.erasures.unsaved", this::mostLacked)
        .description("The most erasures that a place of backups lacks")
        .register(host.meters());
  }

  private long mostLacked() {
    BackupPlaces places = lastRead;
    if (!places.hadPlace() && manifest.layout().view().restore() != null) {
      // The place that it was restored from gets none until it is taken over.
      return places.erasures();
    }
    return places.places().stream().mapToLong(places::lackedBy).max().orElse(0);
  }

  private BackupPlaces read(Deadline deadline) {
    BackupPlaces places = manifest.backupPlaces(deadline);
    lastRead = places;
    return places;
  }

  @Override
  public Duration run() {
    BackupPlaces places = fetchKeys(Timing.BRIEF_TIMEOUT);
    attempts.keySet().removeIf(id -> places.find(id).isEmpty());
    quietUntil.keySet().retainAll(attempts.keySet());
    for (Place place : places.places()) {
      if (places.lackedBy(place) > 0) {
        var _ = attemptsAt(place).request();
      }
    }
    return Timing.IDLE_PERIOD;
  }

  /// Asks the other gateways for the keys of each place, and returns the places.
  ///
  /// @param patience for each place
  public BackupPlaces fetchKeys(Duration patience) {
    BackupPlaces places;
    // Or it could drop the keys of a place that is just being adopted.
    synchronized (keys) {
      places = read(host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
      keys.keepOnly(places);
    }
    places.places().forEach(place -> keys.fetch(place, manifest.allGateways(), patience));
    return places;
  }

  /// Has the erasures up to a snapshot written, and waits a few seconds for that.
  ///
  /// @return how the places stand then
  public BackupPlaces save(long snapshot, Deadline deadline) {
    BackupPlaces places = read(deadline);
    List<Attempts> needed =
        places.places().stream()
            .filter(place -> !places.has(place, snapshot))
            .map(this::attemptsAt)
            .toList();
    if (needed.isEmpty()) {
      return places;
    }
    // Half of the time is left for the answer.
    Deadline patience = deadline.atMost(deadline.remaining().dividedBy(2)).atMost(WAIT);
    List<CompletableFuture<Void>> ends = new ArrayList<>();
    for (Attempts each : needed) {
      CompletableFuture<Void> end = each.request();
      if (!each.hasRunFor(WAIT)) {
        ends.add(end);
      }
    }
    ends.forEach(end -> host.scheduler().await(end, patience));
    return read(deadline);
  }

  /// Begins or goes on writing to a place, in which a backup has just been finished.
  void adopt(Place place, Location location, Deadline deadline) {
    synchronized (keys) {
      if (place.namesBucket()) {
        keys.keep(place, requireNonNull(location.s3()));
      }
      var _ = manifest.submit(new Command.NoteBackupPlace(place), deadline);
    }
  }

  private Attempts attemptsAt(Place place) {
    return attempts.computeIfAbsent(
        place.id(),
        id ->
            new Attempts(
                host.scheduler().clock(), () -> catchUp(id), refusal -> report(place, refusal)));
  }

  private void report(Place place, Refusal refusal) {
    Deadline quiet = quietUntil.get(place.id());
    if (quiet == null || quiet.passed()) {
      quietUntil.put(place.id(), host.scheduler().after(Timing.LOG_PERIOD));
      LOG.warn("Erasures could not be saved in {}: {}", place.name(), refusal.detail());
    }
  }

  private void catchUp(String id) {
    Outcome now = submit(new Command.ReadBackupPlaces());
    BackupPlaces places = requireNonNull(now.backupPlaces());
    Place place = places.find(id).orElse(null);
    if (place == null
        || places.lackedBy(place) == 0
        || !place.isOpen(manifest.layout().view(), System.currentTimeMillis())) {
      return;
    }
    keys.fetch(place, manifest.allGateways(), Timing.BRIEF_TIMEOUT);
    var failure =
        new Refusal(
            Reason.CONFLICT,
            "no gateway has its keys. Back up again, or start the gateways with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and its AWS_ENDPOINT_URL.");
    for (Location location : keys.locations(place)) {
      try (Archive archive = location.open()) {
        catchUp(place, archive, now.progress().snapshot(), places.erasures());
        return;
      } catch (Refusal refusal) {
        failure = refusal;
      }
    }
    throw failure;
  }

  private void catchUp(Place place, Archive archive, long snapshot, long erasures) {
    ListName newest = requireThere(place, archive);
    String cluster = manifest.layout().view().clusterName(history.get().orElse(""));
    if (newest.series() > place.series() && !newest.cluster().equals(cluster)) {
      var _ = submit(new Command.ForgetBackupPlace(place.run()));
      LOG.warn(
          "Cluster {} has taken {} over, so it gets no more erasures",
          newest.cluster(),
          place.name());
      return;
    }
    DigestSettings digests = manifest.digests(host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
    var source = new ErasureLog.Source(cluster, snapshot, digests);
    var saved = new BackupPlaces.Saved(snapshot, erasures, copy(place, archive, source, newest));
    var _ = submit(new Command.NoteErasuresSaved(place.run(), saved));
  }

  /// Writes what a place lacks of each group's list at a snapshot, and returns what it then has.
  private List<Prefix> copy(
      Place place, Archive archive, ErasureLog.Source source, ListName newest) {
    long snapshot = source.snapshot();
    var log = new ErasureLog(archive);
    GroupSet set = manifest.layout().sets().at(snapshot);
    // After a regrouping the lists are others, and are written again from their starts.
    List<Prefix> saved = place.saved().groups();
    List<Prefix> known =
        new ArrayList<>(
            saved.size() == set.size() ? saved : Collections.nCopies(set.size(), Prefix.EMPTY));
    List<Household> unwritten = new ArrayList<>();
    var left = new TreeSet<>(IntStream.range(0, known.size()).boxed().toList());
    while (!left.isEmpty()) {
      List<Integer> groups = left.stream().limit(GROUPS_AT_ONCE).toList();
      List<ErasedPages.Page> pages =
          Parallel.map(
              groups,
              group ->
                  ErasedPages.ask(
                      host,
                      manifest.replicas(set.first() + group),
                      new ErasedPages.Request(set.first() + group, snapshot, known.get(group))),
              () -> {});
      for (int at = 0; at < groups.size(); at++) {
        ErasedPages.Page page = pages.get(at);
        known.set(groups.get(at), page.known());
        page.households().stream().forEach(unwritten::add);
        if (page.last()) {
          left.remove(groups.get(at));
        }
      }
      if (left.isEmpty() || unwritten.size() >= ErasureLog.ENTRY_HOUSEHOLDS) {
        unwritten.stream()
            .gather(Gatherers.windowFixed(ErasureLog.ENTRY_HOUSEHOLDS))
            .forEach(entry -> log.add(entry, source, newest));
        unwritten.clear();
      }
    }
    return known;
  }

  /// The folder under an absent mount may have backups too, but not the last.
  ///
  /// @return the place's newest backup
  private static ListName requireThere(Place place, Archive archive) {
    return archive
        .newest()
        .filter(
            list ->
                list.series() > place.series()
                    || (list.series() == place.series()
                        && list.cluster().equals(place.cluster())
                        && list.snapshot() >= place.snapshot()))
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.CONFLICT,
                    "it lacks the backup of snapshot %d, so perhaps it is not mounted. If it is gone for good, run `reach backup --forget`."
                        .formatted(place.snapshot())));
  }

  private Outcome submit(Command command) {
    return manifest.submit(command, host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
  }
}
