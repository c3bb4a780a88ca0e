package reach.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.api.DigestSettings;
import reach.api.ExpiryRule;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.Chunk;
import reach.archive.LaterErasures;
import reach.archive.ListName;
import reach.archive.Location;
import reach.archive.SavedNames;
import reach.archive.SavedStore;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.change.ErasureSlices;
import reach.log.BlockParts;
import reach.manifest.Command;
import reach.manifest.Expiry;
import reach.manifest.Outcome;
import reach.manifest.Restore;
import reach.manifest.client.ManifestClient;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// Fills an empty cluster from a backup: the spec, the later erasures, the names, each saved group,
/// and last any erasures that the place has got meanwhile. The manifest notes the groups that are
/// done, so a repeat goes on from there.
final class ClusterRestore {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterRestore.class);

  /// @param snapshot the first that this cluster answers from
  /// @param pairs the backup's, less those of households that were erased later, and those that
  ///   have expired
  /// @param replacedRules those of expiry that the empty cluster had, and the backup has not
  /// @param warnings name erasures that were passed over, and pairs that are due but still count
  ///   for lack of room
  record Result(
      long snapshot,
      long backupSnapshot,
      long pairs,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ExpiryRule> replacedRules,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {}

  private final Coordinator.Context node;
  private final ManifestClient manifest;
  private final Location location;
  private final Archive archive;
  private final Backup backup;
  private final String backupId;
  private final LaterErasures later;
  private final Job job;

  private ClusterRestore(Coordinator.Context node, Order order, Archive archive, Job job) {
    this.node = node;
    this.archive = archive;
    this.job = job;
    manifest = node.manifest();
    location = order.location();
    ListName list = archive.locate(order.snapshot(), order.series());
    backup = archive.read(list);
    backupId = list.id();
    later = new LaterErasures(archive, list, order.insist());
  }

  static Result run(Coordinator.Context node, Order order, Job job) {
    try (Archive archive = order.location().open()) {
      return new ClusterRestore(node, order, archive, job).run();
    }
  }

  private Result run() {
    var _ = job.insist(manifest::head);
    if (backup.format() > Backup.formatAt(FormatLevel.current())) {
      throw new Refusal(
          Reason.CONFLICT,
          "the backup has newer formats than this cluster; run `reach upgrade` first");
    }
    // Damage that is cheap to find should leave the cluster untouched.
    backup.groups().forEach(group -> SavedStore.load(archive, group.store()));
    Set<String> erasures = later.check(job::check);
    List<ExpiryRule> replaced =
        expiry().rules().stream().filter(rule -> !backup.expiryRules().contains(rule)).toList();
    Restore restore = begin();
    if (restore.whole()
        && !erasures.isEmpty()
        && !restore.loadedGroups().contains(note(erasures))) {
      throw new Refusal(
          Reason.CONFLICT,
          "the cluster is not empty: it was restored from this backup, but with other erasures than the"
              + " place has now. Restore into a new cluster, or send those erasures again.");
    }
    try {
      if (!restore.whole()) {
        if (!restore.counted()) {
          addPairs(restore, !erasures.isEmpty());
        }
        Set<String> taken = addErasures(restore.origin());
        submit(() -> new Command.AdvanceRestore(restore.origin(), note(taken)));
        DigestSettings digests = later.digests();
        submit(() -> new Command.RestoreDigests(restore.origin(), digests));
        expire(restore.origin());
        Integer pinSeconds =
            Moment.hasOwnPinPeriod(node.host().config()) ? null : backup.pinSeconds();
        submit(() -> new Command.FinishRestore(restore.origin(), pinSeconds));
        LOG.info("Restored {} from {}", backupId, location.place());
      }
    } catch (Refusal refusal) {
      // A gateway that stood in for this one may have got there first, unheard of here.
      var _ = job.insist(manifest::head);
      if (!state().whole()) {
        throw refusal;
      }
    }
    long pairs =
        later.mayExist()
                || restore.loadedGroups().contains(Restore.ERASING)
                || !backup.expiryRules().isEmpty()
            ? countPairs()
            : backup.pairs();
    List<String> warnings =
        Stream.concat(later.warnings().stream(), expiry().warnings().stream()).toList();
    return new Result(state().wholeAt(), backup.snapshot(), pairs, replaced, warnings);
  }

  private void addPairs(Restore restore, boolean erasing) {
    try {
      if (erasing) {
        // These go first, or the pairs of purged households would be in the stores' files again.
        submit(() -> new Command.AdvanceRestore(restore.origin(), Restore.ERASING));
        var _ = addErasures(restore.origin());
      }
      addGroups(restore, addNames());
      checkPairs(restore.origin());
    } catch (Refusal refusal) {
      // Another run of this restore may have got further, and then no more pairs are admitted.
      var _ = job.insist(manifest::head);
      if (!state().counted()) {
        throw refusal;
      }
    }
  }

  /// Sets the backup's rules, and waits until the gateways have swept what is due by now.
  private void expire(long origin) {
    if (backup.expiryRules().isEmpty()) {
      return;
    }
    job.report("expiring the pairs that are due");
    submit(() -> new Command.RestoreExpiry(origin, backup.expiryRules()));
    Scheduler scheduler = node.host().scheduler();
    DueSweeps.await(this::expiry, scheduler.clock(), () -> scheduler.pause(Timing.RETRY_PERIOD));
  }

  private Expiry expiry() {
    return job.insist(deadline -> manifest.expiry(Expiry.NONE, deadline));
  }

  private static int note(Set<String> erasures) {
    return Restore.erasuresNote(erasures.hashCode());
  }

  private Restore begin() {
    submit(
        () ->
            new Command.BeginRestore(
                manifest.layout().view().version(),
                backupId,
                backup.snapshot(),
                backup.specNumber(),
                backup.spec().withSolver(SketchSpec.SOLVER_VERSION)));
    return state();
  }

  private Restore state() {
    Restore restore = requireNonNull(manifest.layout().view().restore());
    if (!restore.backup().equals(backupId)) {
      throw Restore.superseded();
    }
    return restore;
  }

  private void submit(Supplier<Command> command) {
    var _ =
        job.insist(
            deadline -> {
              Outcome outcome = manifest.submit(command.get(), deadline);
              manifest.markCommits(deadline);
              return outcome;
            });
  }

  private byte[] addNames() {
    job.report("adding the segments' names");
    // Without this, a gateway that has just started would append every known name again.
    node.syncNames(job);
    var segments =
        new Renumbering(names -> job.insist(deadline -> node.dictionary().intern(names, deadline)));
    for (Chunk page : backup.segmentNames()) {
      job.check();
      segments.add(SavedNames.load(archive, page));
    }
    return segments.toBytes();
  }

  private void addGroups(Restore restore, byte[] segments) {
    long origin = restore.origin();
    new GroupLoading(node, job, backup.groups().size(), "saved shard groups are loaded")
        .run(
            IntStream.range(0, backup.groups().size())
                .filter(group -> !restore.loadedGroups().contains(group))
                .boxed()
                .toList(),
            group ->
                new GroupRestore.Request(
                    location, backup.groups().get(group), backup.snapshot(), origin, segments),
            group -> submit(() -> new Command.AdvanceRestore(origin, group)));
  }

  /// @return as [LaterErasures#forEach]
  private Set<String> addErasures(long origin) {
    var pace = new RestorePace(manifest, node.host().scheduler());
    return later.forEach(
        newer -> addErasures(newer, origin),
        households -> {
          var parts = BlockParts.of(ErasureSlices.of(households, node.host().config().sharding()));
          pace.awaitTurn(parts.bytes());
          var _ =
              job.insist(
                  deadline -> node.blocks().append(parts, Restore.erasing(origin), deadline));
        },
        job::check);
  }

  private void addErasures(LaterErasures.Part newer, long origin) {
    List<Backup.Group> groups = newer.groups();
    String progress = "shard groups have the erasures up to snapshot " + newer.snapshot();
    new GroupLoading(node, job, groups.size(), progress)
        .run(
            IntStream.range(0, groups.size()).boxed().toList(),
            group ->
                new GroupRestore.Request(
                    location, groups.get(group), newer.snapshot(), origin, null),
            _ -> {});
  }

  /// Later erasures lower the count. Then only the nodes that read the saved groups can check it
  /// exactly.
  private void checkPairs(long origin) {
    long pairs = countPairs();
    // A gateway that stood in for this one may have got that far.
    var _ = job.insist(manifest::head);
    boolean lowered = pairs < backup.pairs() && state().loadedGroups().contains(Restore.ERASING);
    if (pairs != backup.pairs() && !lowered && !state().counted()) {
      throw new Refusal(
          Reason.CONFLICT,
          "the cluster has %s pairs, but the backup lists %s"
              .formatted(Words.grouped(pairs), Words.grouped(backup.pairs())));
    }
    submit(() -> new Command.AdvanceRestore(origin, Restore.COUNTED));
  }

  /// The count comes from the new replicas, so it also waits until they can answer.
  private long countPairs() {
    job.report("counting the pairs");
    node.syncNames(job);
    RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, node.dictionary().names().size());
    return job.insist(deadline -> node.queries().total(all, deadline)).pairs();
  }
}
