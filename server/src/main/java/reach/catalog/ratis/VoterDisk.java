package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.StateMachine;
import reach.catalog.recovery.VoterReport;
import reach.catalog.recovery.VoterReport.DiskState;
import reach.catalog.recovery.Witness;
import reach.catalog.storage.Checkpoint;
import reach.catalog.storage.NameLog;
import reach.cluster.NodeConfig;
import reach.io.SafeFiles;

/// A voter's folder, checked so that Ratis can start on it.
///
///     raft/         Ratis's log, term and vote
///     checkpoint    see [Checkpoint]
///     names         see [NameLog]
///     joined        the voter has caught up on this disk at least once; see [#stamp]
///     damaged/      files that failed a check, kept until the voter has caught up
///     torn/         the same, for a log that a power cut may have left so
///     accept-loss   empty; the operator's override of the recovery rules
///     stopped-NODE  empty; the operator's word that this node's process does not run
public final class VoterDisk implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(VoterDisk.class);
  private static final String RAFT = "raft";
  private static final String CHECKPOINT = "checkpoint";
  private static final String NAMES = "names";
  private static final String JOINED = "joined";
  private static final String DAMAGED = "damaged";
  private static final String TORN = "torn";
  static final String ACCEPT_LOSS = "accept-loss";

  /// With less room a voter stays out, so that it cannot win an election and then fail to write.
  private static final long MIN_FREE_BYTES = 16 << 20;

  private final Path dir;
  private final String clusterId;
  private final NameLog names;
  private final RaftLogCheck log;
  private long term;
  private volatile LogPosition saved;
  private long scrubbed;
  private long logScrubbed = -1;
  private boolean closed;

  private VoterDisk(Path dir, String clusterId) throws IOException {
    this.dir = dir;
    this.clusterId = clusterId;
    Optional<Checkpoint> checkpoint = readCheckpoint(dir, clusterId);
    saved = checkpoint.map(Checkpoint::position).orElse(LogPosition.NONE);
    log =
        new RaftLogCheck(
            dir.resolve(RAFT),
            clusterId,
            checkpoint.map(Checkpoint::lineage).orElse(Lineage.START));
    Optional<String> damage = log.damage();
    if (damage.isPresent()) {
      log.copyBrokenTo(quarantine(dir.resolve(log.mayBeTorn() ? TORN : DAMAGED), damage.get()));
    }
    term = log.repair();
    names =
        NameLog.open(dir.resolve(NAMES), clusterId, checkpoint.map(Checkpoint::names).orElse(0L));
  }

  public static Path folder(NodeConfig config) {
    return config.data().resolve("catalog");
  }

  /// The disk counts as blank from the first step on, so a crash leaves nothing that looks whole.
  public static void delete(Path dir) throws IOException {
    if (Files.deleteIfExists(dir.resolve(JOINED))) {
      SafeFiles.sync(dir);
    }
    SafeFiles.deleteTree(dir);
  }

  /// A log or a whole checkpoint that is another cluster's. It changes nothing.
  public static Optional<Path> ofAnotherCluster(Path dir, String clusterId) throws IOException {
    Path checkpoint = dir.resolve(CHECKPOINT);
    try {
      if (!Checkpoint.ownerOf(Files.readAllBytes(checkpoint)).equals(clusterId)) {
        return Optional.of(checkpoint);
      }
    } catch (IOException | Refusal _) {
      // It is absent, or opening it will say what is wrong.
    }
    return RaftLogCheck.ofAnotherCluster(dir.resolve(RAFT), clusterId);
  }

  /// Keeps what passes its checks, and sets the rest aside.
  public static VoterDisk open(Path dir, String clusterId) throws IOException {
    Files.createDirectories(dir);
    long free = Files.getFileStore(dir).getUsableSpace();
    if (free < MIN_FREE_BYTES) {
      throw new IOException("the disk is full: %d bytes are free in %s".formatted(free, dir));
    }
    try {
      return new VoterDisk(dir, clusterId);
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.DAMAGED) {
        throw refusal;
      }
      Path aside = quarantine(dir.resolve(DAMAGED), refusal.detail());
      for (String name : new String[] {RAFT, CHECKPOINT, NAMES}) {
        if (Files.exists(dir.resolve(name))) {
          Files.move(dir.resolve(name), aside.resolve(name));
        }
      }
      SafeFiles.sync(dir);
      return new VoterDisk(dir, clusterId);
    }
  }

  /// Changes nothing, and refuses as `DAMAGED` whatever [#open] would set aside.
  public static void verify(Path dir, String clusterId) throws IOException {
    Optional<Checkpoint> checkpoint = readCheckpoint(dir, clusterId);
    Lineage saved = checkpoint.map(Checkpoint::lineage).orElse(Lineage.START);
    Optional<String> damage = new RaftLogCheck(dir.resolve(RAFT), clusterId, saved).damage();
    if (damage.isPresent()) {
      throw new Refusal(Reason.DAMAGED, damage.get());
    }
    NameLog.verify(dir.resolve(NAMES), clusterId, checkpoint.map(Checkpoint::names).orElse(0L));
  }

  Path raftDir() {
    return dir.resolve(RAFT);
  }

  public NameLog names() {
    return names;
  }

  DiskState diskState() throws IOException {
    if (Files.exists(dir.resolve(DAMAGED))) {
      return DiskState.DAMAGED;
    }
    if (!Files.exists(dir.resolve(JOINED))) {
      return DiskState.BLANK;
    }
    // Releases before 0.6.0 left the file empty.
    String written = Files.readString(dir.resolve(JOINED), ISO_8859_1);
    return written.isEmpty() || written.equals(stamp(dir.resolve(JOINED)))
        ? DiskState.WHOLE
        : DiskState.SUSPECT;
  }

  /// What `joined` holds: its own inode and the time of its making, which a copy of the file does
  /// not keep. An image of a whole volume keeps both, so a match proves nothing.
  private static String stamp(Path joined) throws IOException {
    var file = Files.readAttributes(joined, "unix:ino,creationTime");
    return file.get("ino") + " " + file.get("creationTime");
  }

  LogPosition checkpointed() {
    return saved;
  }

  /// As [RatisInstance#report], but only before Ratis has started on this disk.
  public VoterReport report(long minimumTerm, Witness witness) throws IOException {
    if (minimumTerm > term) {
      term = log.raiseTerm(minimumTerm);
    }
    return new VoterReport(diskState(), term, log.logged(), saved, witness);
  }

  /// The histories of a log that has never left era 0, where all began before release 0.6.0. Any
  /// two such logs look alike by their terms. Call it before Ratis has started on this disk.
  public Set<String> historiesOfEraZero(StateMachine machine) throws IOException {
    if (log.logged().head().era() != 0) {
      return Set.of();
    }
    var commands = new ArrayList<byte[]>();
    for (RaftSegment segment : log.listSegments()) {
      var _ =
          segment.scan(
              Files.readAllBytes(segment.path()),
              logged -> {
                if (logged.hasStateMachineLogEntry()) {
                  commands.addAll(RatisStateMachine.commandsOf(logged));
                }
              });
    }
    return machine.historiesIn(checkpoint().map(Checkpoint::state), commands);
  }

  public boolean acceptsLoss() {
    return Files.exists(dir.resolve(ACCEPT_LOSS));
  }

  /// One that is left would override the rules at the next start.
  public void dropAcceptance() throws IOException {
    if (Files.deleteIfExists(dir.resolve(ACCEPT_LOSS))) {
      SafeFiles.sync(dir);
    }
  }

  /// Releases before 0.6.0 kept an acceptance that came after the voter had caught up. So one that
  /// lies on such a release's disk when the node starts may be of a loss that is long past.
  public void dropAcceptanceOfOlderRelease() throws IOException {
    Path joined = dir.resolve(JOINED);
    if (acceptsLoss() && Files.exists(joined) && Files.size(joined) == 0) {
      LOG.warn(
          "Deleting {}, which an older release may have left. To accept a loss, make it again while this node runs",
          dir.resolve(ACCEPT_LOSS));
      dropAcceptance();
    }
  }

  void markCaughtUp() throws IOException {
    // A new file each time, so that an older one's content does not fit if it is written back.
    Path joined = dir.resolve(JOINED + ".new");
    Files.deleteIfExists(joined);
    Files.createFile(joined);
    FileTime emptied = Files.getLastModifiedTime(joined);
    Files.writeString(joined, stamp(joined), ISO_8859_1);
    // A file system that keeps no time of making gives this one in its place.
    Files.setLastModifiedTime(joined, emptied);
    SafeFiles.sync(joined);
    Files.move(joined, dir.resolve(JOINED), StandardCopyOption.ATOMIC_MOVE);
    for (String aside : List.of(DAMAGED, TORN)) {
      if (acceptsLoss() && Files.exists(dir.resolve(aside))) {
        // These files may hold the only copy of what was lost.
        Files.move(dir.resolve(aside), Files.createTempDirectory(dir, "lost-").resolve(aside));
      }
      SafeFiles.deleteTree(dir.resolve(aside));
    }
    dropAcceptance();
    SafeFiles.sync(dir);
    SafeFiles.sync(dir.resolve(".."));
  }

  public synchronized Optional<Checkpoint> checkpoint() throws IOException {
    Optional<Checkpoint> stored = readCheckpoint(dir, clusterId);
    if (!stored.map(Checkpoint::position).orElse(LogPosition.NONE).atLeast(saved)) {
      throw new Refusal(Reason.DAMAGED, dir.resolve(CHECKPOINT) + " is missing or old");
    }
    return stored;
  }

  RaftLogCheck log() {
    return log;
  }

  /// Checks the next few megabytes of names, and the checkpoint after the last of them.
  void scrub() throws IOException {
    int checked = names.read(scrubbed).size();
    scrubbed = checked == 0 ? 0 : scrubbed + checked;
    if (checked == 0) {
      var _ = checkpoint();
    }
  }

  /// Checks the next closed segment of the Raft log, in turn, and says what is wrong with it.
  ///
  /// @param applied later entries are left out, since Ratis may be cutting them off
  Optional<String> scrubLog(long applied) throws IOException {
    List<RaftSegment> closed =
        log.listSegments().stream()
            .filter(each -> !each.isOpen() && each.end() <= applied)
            .toList();
    if (closed.isEmpty()) {
      return Optional.empty();
    }
    RaftSegment next =
        closed.stream()
            .filter(each -> each.start() > logScrubbed)
            .findFirst()
            .orElse(closed.getFirst());
    logScrubbed = next.start();
    try {
      RaftSegment.Scan scan = next.scan(Files.readAllBytes(next.path()));
      return scan.damaged()
          ? Optional.of(next.path() + " is damaged after byte " + scan.wholeBytes())
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty(); // Ratis has just purged it.
    }
  }

  /// Durably replaces the checkpoint, unless the stored one is as new.
  synchronized void save(Checkpoint checkpoint) throws IOException {
    if (closed) {
      throw new IOException("the catalog's disk is closed");
    }
    if (saved.atLeast(checkpoint.position())) {
      return;
    }
    names.sync();
    SafeFiles.replace(dir.resolve(CHECKPOINT), checkpoint.encode(clusterId));
    saved = checkpoint.position();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    names.close();
  }

  private static Optional<Checkpoint> readCheckpoint(Path dir, String clusterId)
      throws IOException {
    Path path = dir.resolve(CHECKPOINT);
    return Files.exists(path)
        ? Optional.of(Checkpoint.decode(Files.readAllBytes(path), clusterId))
        : Optional.empty();
  }

  /// Durably marks the disk as damaged or torn, and returns a new folder for the files at fault.
  private static Path quarantine(Path folder, String cause) throws IOException {
    Path aside = Files.createTempDirectory(Files.createDirectories(folder), "");
    SafeFiles.sync(folder.resolve(".."));
    LOG.warn("{}; setting files aside in {} until the other voters restore them", cause, aside);
    return aside;
  }
}
