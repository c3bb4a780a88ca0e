package reach.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.BackupGeneration;
import reach.archive.Chunk;
import reach.archive.ChunkWriter;
import reach.archive.ErasureLog;
import reach.archive.ForgottenErasures;
import reach.archive.ListName;
import reach.archive.Location;
import reach.archive.SavedNames;
import reach.archive.Succession;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.io.s3.S3Access;
import reach.manifest.BackupPlaces;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.manifest.ManifestReader;
import reach.manifest.PlaceUser;
import reach.manifest.Restore;
import reach.manifest.View;
import reach.runtime.Parallel;
import reach.runtime.Timing;
import reach.sketch.Sharding;
import reach.wire.FormatLevel;

/// Saves one snapshot: every group's files from one of its replicas, then the names, then the list.
/// Each part is [read back][ReadBack] before the next names it.
final class ClusterBackup {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBackup.class);

  /// How often each of a group's replicas is tried.
  private static final int ROUNDS = 60;

  /// How often a backup starts over because its snapshot had expired when a replica took over.
  private static final int RESTARTS = 3;

  /// @param bytes the size of the backup
  /// @param sentBytes how much of it the place lacked
  /// @param warnings name the places that erasures are no longer written to
  record Result(
      long snapshot,
      String cluster,
      long pairs,
      long bytes,
      long sentBytes,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {}

  private final Coordinator.Context node;
  private final Location location;
  private final boolean takeOver;
  private final boolean newPlace;
  private final @Nullable PlaceUser sender;
  private final Optional<KnownMounts.Notes> folderNotes;
  private final Archive archive;
  private final Job job;

  private final BackupGeneration generation;
  private final RoaringBitmap used = new RoaringBitmap();
  private final Map<Integer, BackupPlaces.Prefix> erased = new ConcurrentHashMap<>();
  private final AtomicInteger savedGroups = new AtomicInteger();
  private final AtomicLong sentBytes = new AtomicLong();
  private volatile boolean failed;

  private ClusterBackup(Coordinator.Context node, Order order, Archive archive, Job job) {
    this.node = node;
    this.archive = archive;
    this.job = job;
    location = order.location();
    takeOver = order.insist();
    newPlace = order.newPlace();
    sender = order.sender();

    var _ = checkMount();
    generation = BackupGeneration.join(archive);
    // From here on, the generation goes away with the mount.
    folderNotes = checkMount();
  }

  private Optional<KnownMounts.Notes> checkMount() {
    if (!location.namesFolder()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          KnownMounts.ofThisMachine(this::firstRemembered, node.host().config())
              .check(Path.of(location.place()).normalize(), newestDigest(), newPlace));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<String> newestDigest() {
    return archive.newest().map(ListName::digest);
  }

  private Optional<String> firstRemembered(List<String> notes) {
    int number = Math.toIntExact(ask(new Command.FindBackupFolder(notes)));
    return number == 0 ? Optional.empty() : Optional.of(notes.get(number - 1));
  }

  static Result run(Coordinator.Context node, Order order, Job job) {
    try (Archive archive = order.location().open()) {
      for (int restarts = 0; ; restarts++) {
        try {
          return new ClusterBackup(node, order, archive, job).saveNewest();
        } catch (Refusal refusal) {
          if (refusal.reason() != Reason.SNAPSHOT_EXPIRED || restarts == RESTARTS) {
            throw refusal;
          }
        }
      }
    }
  }

  private Result saveNewest() {
    var _ = job.insist(node.manifest()::head);
    Restore.requireWhole(node.manifest().layout().view().restore());
    String cluster = clusterName();
    var start = new Succession(archive, cluster);
    int level = node.manifest().layout().view().level();
    // Read before the snapshot, which so has all the erasures that this counts.
    BackupPlaces places = job.insist(node.manifest()::backupPlaces);
    requireRoomAmong(places);
    // Read after the lists, so that only a roll-back can put it behind one of them.
    Moment now =
        job.insist(deadline -> Moment.read(node.manifest(), node.host().config(), deadline));
    ManifestReader.Head head = now.head();
    long snapshot = head.snapshot();
    var notes = new BackupNotes(this::ask);
    long abandoned = start.abandonedSeries(snapshot, notes::remembers);
    if (!takeOver) {
      start.requireOwner(abandoned);
    }
    // Names are committed before the blocks that use them, so this brings all that are needed.
    node.syncNames(job);
    Optional<Backup> previous = start.previous();
    GroupSet set = sets().at(snapshot);
    List<Backup.Group> saved = blamingPrunes(() -> saveGroups(set, snapshot, previous));
    job.report("saving the segments' names");
    var writer =
        new ChunkWriter(archive, generation, previous.map(Backup::pages).orElse(List.of()));
    var forgotten =
        new ForgottenErasures(
            archive,
            cluster,
            abandoned,
            other -> ask(new Command.FindAncestor(other)) > 0,
            newPlace);
    ForgottenErasures.Carried carried =
        blamingPrunes(() -> forgotten.carry(saved, now.digests(), writer));
    List<Chunk> names = blamingPrunes(() -> saveNames(writer, carried.pages()));

    var _ = job.insist(node.manifest()::head);
    // A restore may have begun in a cluster that was empty.
    Restore.requireWhole(node.manifest().layout().view().restore());
    if (!clusterName().equals(cluster)) {
      throw new Refusal(Reason.SNAPSHOT_EXPIRED, "the catalog lost commits during the backup");
    }
    ManifestReader.ActiveSpec active = head.specAt(snapshot);
    var backup =
        new Backup(
            Backup.formatAt(level),
            cluster,
            snapshot,
            active.number(),
            active.spec(),
            names,
            saved,
            takeOver ? List.of() : start.unreplaced(),
            null,
            carried.digests(),
            now.rules(),
            now.pinSeconds(),
            carried.pages());
    blamingPrunes(
        () -> {
          new ErasureLog(archive).cover(backup, job::check);
          return backup;
        });
    notes.note(backup.digest());
    Optional<String> replaced = newestDigest();
    ListName list = archive.finish(backup, generation, abandoned, takeOver);
    folderNotes
        .map(before -> before.after(replaced, list.digest()))
        .ifPresent(after -> ask(new Command.NoteBackupFolders(after.noted(), after.forgotten())));
    readBackOwn(List.of(), list);
    List<String> warnings = level >= FormatLevel.THIRD ? adoptPlace(list, set, places) : List.of();
    LOG.info("Backed up {} to {}", list.id(), location.place());
    return new Result(
        snapshot,
        cluster,
        backup.pairs(),
        backup.bytes(),
        sentBytes.get() + writer.sentBytes(),
        warnings);
  }

  private void requireRoomAmong(BackupPlaces places) {
    String name = Location.canonical(location.place());
    if (sender != null
        && places.places().size() >= BackupPlaces.MAX_PLACES_OF_ALL
        && places.places().stream().noneMatch(place -> place.name().equals(name))) {
      throw new Refusal(
          Reason.CONFLICT,
          "the cluster writes its erasures to %d places already; an operator must give some up with `reach backup --forget`"
              .formatted(places.places().size()));
    }
  }

  /// Has later erasures written to the place, beginning with those that came during the backup.
  ///
  /// @param before how the places stood before its snapshot
  private List<String> adoptPlace(ListName list, GroupSet set, BackupPlaces before) {
    S3Access s3 = location.namesFolder() ? null : location.s3();
    List<BackupPlaces.Prefix> prefixes =
        set.groups()
            .mapToObj(group -> erased.getOrDefault(group, BackupPlaces.Prefix.EMPTY))
            .toList();
    var place =
        new BackupPlaces.Place(
            Location.canonical(location.place()),
            s3 == null ? "" : s3.endpoint(),
            s3 == null ? "" : s3.region(),
            node.host().scheduler().randomLong(),
            list.series(),
            list.snapshot(),
            list.cluster(),
            new BackupPlaces.Saved(list.snapshot(), before.erasures(), prefixes),
            sender == null ? List.of() : List.of(sender));
    var _ =
        job.insist(
            deadline -> {
              node.erasures().adopt(place, location, deadline);
              return node.erasures().save(Long.MAX_VALUE, deadline);
            });
    BackupPlaces after = before.afterBackup(place);
    var warnings = new ArrayList<String>();
    for (BackupPlaces.Place old : before.places()) {
      if (after.find(old.id()).isEmpty()) {
        warnings.add(
            "Erasures go to the last %d places, and so no longer to %s. A restore from there would undo later ones."
                .formatted(BackupPlaces.MAX_PLACES, old.name()));
      }
    }
    View view = node.manifest().layout().view();
    if (!after.find(place.id()).orElseThrow().isOpen(view, Long.MAX_VALUE - 1)) {
      warnings.add(
          "Erasures go to this place only until your token expires. To have them go on, back up there once with a token that does not.");
    }
    return warnings;
  }

  private long ask(Command command) {
    return job.insist(deadline -> node.manifest().submit(command, deadline)).number();
  }

  /// To another node, a prune looks like damage, or like a folder that is not shared.
  private <T> T blamingPrunes(Supplier<T> step) {
    try {
      return step.get();
    } catch (Refusal refusal) {
      if (refusal.reason() == Reason.CONFLICT) {
        generation.requireOpen(archive);
      }
      throw refusal;
    }
  }

  private List<Backup.Group> saveGroups(GroupSet set, long snapshot, Optional<Backup> previous) {
    Optional<List<Backup.Group>> earlier =
        previous.map(Backup::groups).filter(list -> list.size() == set.size());
    reportGroups(0, set);
    return Parallel.map(
        set.groups().boxed().toList(),
        group ->
            save(
                set,
                new ReplicaBackup.Request(
                    location,
                    generation,
                    group,
                    snapshot,
                    earlier.map(list -> list.get(Sharding.indexOf(group))).orElse(null))),
        () -> failed = true);
  }

  /// @param others the other pages that this node has written, which are read back with them
  private List<Chunk> saveNames(ChunkWriter writer, List<Chunk> others) {
    List<Chunk> names = SavedNames.save(used, node.dictionary().names()::name, writer, job::check);
    readBackOwn(Stream.concat(names.stream(), others.stream()).toList(), null);
    return names;
  }

  private void readBackOwn(List<Chunk> pages, @Nullable ListName list) {
    readBack(node.host().name(), 0, new ReadBack.Request(location, generation, null, pages, list));
  }

  /// It waits for a reader, since sending the part again would not bring one.
  private void readBack(String writer, int turn, ReadBack.Request request) {
    for (int round = 1; ; round++) {
      try {
        ReadBack.ask(node, writer, turn, request, this::check);
        return;
      } catch (Refusal cause) {
        check();
        if (!cause.reason().retryable() || round == ROUNDS) {
          throw cause;
        }
        job.report("trying again, after: " + cause.detail());
        node.host().scheduler().pause(Timing.CHECK_PERIOD);
      }
    }
  }

  /// It changes whenever snapshots' numbers may be used again.
  private String clusterName() {
    return node.manifest().layout().view().clusterName(node.history().get().orElseThrow());
  }

  private Backup.Group save(GroupSet set, ReplicaBackup.Request request) {
    ReplicaBackup.Result result = send(request);
    Backup.Group saved = result.group();
    readBack(
        saved.node(),
        request.group(),
        new ReadBack.Request(location, generation, saved, List.of(), null));
    erased.put(request.group(), result.erased());
    RoaringBitmap segments = result.contents().readSegments();
    synchronized (used) {
      used.or(segments);
    }
    sentBytes.addAndGet(result.sentBytes());
    reportGroups(savedGroups.incrementAndGet(), set);
    return saved;
  }

  private ReplicaBackup.Result send(ReplicaBackup.Request request) {
    var refusal = new Refusal(Reason.UNAVAILABLE, "no node holds them");
    for (int round = 0; round < ROUNDS && !failed; round++) {
      if (sets().isRetired(request.group())) {
        throw new Refusal(Reason.SNAPSHOT_EXPIRED, "the cluster was regrouped during the backup");
      }
      for (Member replica : replicas(request)) {
        job.check();
        try {
          return node.jobs()
              .call(
                  replica, ReplicaBackup.METHOD, request, ReplicaBackup.Result.class, this::check);
        } catch (Refusal cause) {
          if (!cause.reason().retryable() || failed) {
            throw cause;
          }
          refusal = cause;
          job.report("trying again, after: " + cause.detail());
        }
      }
      node.host().scheduler().pause(Timing.CHECK_PERIOD);
    }
    String shards = sets().describe(request.group());
    throw new Refusal(
        refusal.reason(),
        "no replica of %s could be saved: %s".formatted(shards, refusal.detail()));
  }

  private GroupSets sets() {
    return node.manifest().layout().sets();
  }

  private void check() {
    job.check();
    if (failed) {
      throw new Refusal(Reason.UNAVAILABLE, "another group could not be saved");
    }
  }

  /// Replicas write different files for the same pairs, so the one that was saved last comes first.
  private List<Member> replicas(ReplicaBackup.Request request) {
    int group = request.group();
    String last = request.previous() == null ? "" : request.previous().node();
    var replicas = new ArrayList<>(node.manifest().replicas(group));
    replicas.sort(Comparator.comparing(Member::name));
    Collections.rotate(replicas, group);
    replicas.sort(Comparator.comparing(replica -> !replica.name().equals(last)));
    return replicas;
  }

  private void reportGroups(int saved, GroupSet set) {
    job.report("%d of %d shard groups are saved".formatted(saved, set.size()));
  }
}
