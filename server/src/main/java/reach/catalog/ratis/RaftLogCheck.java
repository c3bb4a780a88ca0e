package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.io.SafeFiles;

/// Finds the part of Ratis's log that is whole and continues the checkpoint, and cuts the files
/// back to it. Ratis itself will not start on a torn entry. Cutting is safe only because recovery
/// treats every disk as possibly old.
final class RaftLogCheck {
  private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,18})$");
  private static final Pattern GROUP =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private record Kept(
      RaftSegment segment,
      int bytes,
      long lastIndex,
      List<RaftConfigurationProto> configurations) {}

  private final Path raftDir;
  private final Path groupDir;
  private final Path current;
  private final Lineage saved;
  private final LogPosition checkpoint;
  private Lineage logged;
  private final List<RaftSegment> segments;
  private final List<Kept> kept = new ArrayList<>();
  private List<RaftSegment> broken = List.of();
  private volatile List<RaftSegment> synced = List.of();
  private @Nullable String damage;
  private boolean mayBeTorn;
  private LogPosition last = LogPosition.NONE;

  /// Changes nothing. Refuses as `DAMAGED` if the log and the checkpoint do not belong together.
  RaftLogCheck(Path raftDir, String clusterId, Lineage saved) throws IOException {
    this.raftDir = raftDir;
    this.saved = saved;
    checkpoint = saved.head();
    logged = saved;
    groupDir = groupDir(raftDir, clusterId);
    current = groupDir.resolve("current");
    if (list(raftDir).stream()
        .anyMatch(path -> Files.isDirectory(path) && !path.equals(groupDir))) {
      throw new Refusal(Reason.DAMAGED, raftDir + " holds a folder that is not its log's");
    }
    segments = listSegments();
    if (!segments.isEmpty() && segments.getFirst().start() > checkpoint.index() + 1) {
      throw new Refusal(Reason.DAMAGED, segments.getFirst().path() + " follows no checkpoint");
    }
    boolean conflicts = scan();
    if (conflicts || last.index() <= checkpoint.index()) {
      // The checkpoint was fetched from a leader, and covers or contradicts this whole log.
      kept.clear();
    }
  }

  private static Path groupDir(Path raftDir, String clusterId) {
    return raftDir.resolve(RatisSettings.groupId(clusterId).getUuid().toString());
  }

  /// Ratis names a log's folder by a UUID, which is made from the cluster's ID.
  static Optional<Path> ofAnotherCluster(Path raftDir, String clusterId) throws IOException {
    return list(raftDir).stream()
        .filter(path -> GROUP.matcher(String.valueOf(path.getFileName())).matches())
        .filter(path -> !path.equals(groupDir(raftDir, clusterId)))
        .findFirst();
  }

  /// The segments that are on the disk now, oldest first.
  List<RaftSegment> listSegments() throws IOException {
    return list(current).stream()
        .flatMap(path -> RaftSegment.named(path).stream())
        .sorted(Comparator.comparingLong(RaftSegment::start))
        .toList();
  }

  /// Syncs the log's folder, unless it holds the same segments as when this last did.
  void syncNames() throws IOException {
    List<RaftSegment> present = listSegments();
    if (!present.equals(synced)) {
      SafeFiles.sync(current);
      synced = present;
    }
  }

  /// The segments whose names are sure to outlast a power cut.
  List<RaftSegment> synced() {
    return synced;
  }

  /// What is wrong, beyond what a crash explains.
  Optional<String> damage() {
    return Optional.ofNullable(damage);
  }

  /// Whether a power cut during one write could explain the damage too.
  boolean mayBeTorn() {
    return mayBeTorn;
  }

  /// Copies the segment that is damaged, and all after it, into a folder.
  void copyBrokenTo(Path aside) throws IOException {
    for (RaftSegment segment : broken) {
      Files.copy(segment.path(), aside.resolve(segment.path().getFileName()));
    }
  }

  /// Cuts the files back to the part that is kept, and returns the stored term.
  long repair() throws IOException {
    Files.createDirectories(current);
    // Newest first, so that a crash leaves no gap.
    for (RaftSegment segment : segments.reversed()) {
      if (kept.stream().noneMatch(keep -> keep.segment().equals(segment))) {
        Files.delete(segment.path());
      }
    }
    for (Kept keep : kept) {
      Path path = keep.segment().path();
      if (keep.equals(kept.getLast())) {
        rewrite(path, keep.bytes());
      }
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(keep.bytes());
        // Ratis takes what it finds for synced, but a killed process may have only written it.
        file.getFD().sync();
      }
      Files.move(
          path, keep.segment().pathEndingAt(keep.equals(kept.getLast()) ? -1 : keep.lastIndex()));
    }
    long term = raiseTerm(0);
    SafeFiles.sync(groupDir);
    SafeFiles.sync(raftDir);
    return term;
  }

  /// After a failed sync, Linux goes on showing bytes that it never wrote, and the next sync skips
  /// them. Only a new file is sure to hold what was read.
  private void rewrite(Path segment, int bytes) throws IOException {
    // Ratis would take any name that begins with the segment's for a segment.
    Path fresh = groupDir.resolve("rewritten");
    SafeFiles.replace(fresh, Arrays.copyOf(Files.readAllBytes(segment), bytes));
    Files.move(fresh, segment, StandardCopyOption.ATOMIC_MOVE);
  }

  /// Returns whether the log has another entry in the place of the checkpoint's last.
  private boolean scan() throws IOException {
    boolean conflicts = false;
    for (int i = 0; i < segments.size() && damage == null; i++) {
      RaftSegment segment = segments.get(i);
      boolean joins = segment.start() == last.index() + 1;
      if (!joins && segment.start() > last.index() && segment.start() <= checkpoint.index() + 1) {
        // The checkpoint covers the gap, which an interrupted purge can leave, and all before it.
        kept.clear();
      } else if (!joins) {
        breakAt(i, " does not continue the log");
        break;
      }
      var configurations = new ArrayList<RaftConfigurationProto>();
      RaftSegment.Scan scan =
          segment.scan(
              Files.readAllBytes(segment.path()),
              entry -> {
                if (entry.hasConfigurationEntry()) {
                  configurations.add(entry.getConfigurationEntry());
                }
              });
      for (LogPosition entry : scan.entries()) {
        conflicts |= entry.index() == checkpoint.index() && entry.term() != checkpoint.term();
        last = entry;
        logged = entry.index() > checkpoint.index() ? logged.extendedTo(entry) : logged;
      }
      if (!scan.entries().isEmpty()) {
        kept.add(new Kept(segment, scan.wholeBytes(), last.index(), configurations));
      }
      if (scan.damaged()) {
        breakAt(i, " is damaged after byte " + scan.wholeBytes());
        mayBeTorn = scan.holed() && i == segments.size() - 1;
      }
    }
    return conflicts;
  }

  private void breakAt(int segment, String cause) {
    broken = segments.subList(segment, segments.size());
    damage = segments.get(segment).path() + cause;
  }

  /// The checkpoint's entries, and those of the log that is kept.
  Lineage logged() {
    return kept.isEmpty() ? saved : logged;
  }

  /// The last in the log that is kept.
  Optional<RaftConfigurationProto> lastConfiguration() {
    return kept.stream()
        .flatMap(keep -> keep.configurations().stream())
        .reduce((_, later) -> later);
  }

  /// Gives Ratis a configuration for its next start alone.
  void seedConfiguration(LogEntryProto entry) throws IOException {
    SafeFiles.replace(current.resolve("raft-meta.conf"), entry.toByteArray());
  }

  /// Durably moves to `atLeast` if it is later, and returns the term. Ratis must not be running.
  ///
  /// The term and vote have no checksum, and recovery does not rely on them. The log and the
  /// checkpoint name the voters, so Ratis's unchecked copies of them are not needed either. It
  /// would not start on a damaged one.
  long raiseTerm(long atLeast) throws IOException {
    Files.deleteIfExists(current.resolve("raft-meta.conf"));
    Files.deleteIfExists(current.resolve("raft-meta.bootstrap"));
    Path file = current.resolve("raft-meta");
    Matcher stored = TERM.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    long term =
        Math.max(last.max(checkpoint).term(), stored.find() ? Long.parseLong(stored.group(1)) : 0);
    term = Math.max(term, atLeast);
    SafeFiles.replace(file, ("term=" + term + "\nvotedFor=\n").getBytes(UTF_8));
    return term;
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.toList();
    }
  }
}
