package reach.archive;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;

/// The backups in one place. Safe to share between threads.
///
///     chunks/ab/ab12…                               a [Chunk]
///     backups/SERIES-SNAPSHOT-CLUSTER.TURN.DIGEST   a [Backup]
///
/// The newest backup is the one with the highest series, and then snapshot. The series rises
/// whenever another cluster begins to use the place. So no clock decides, and nor does the order in
/// which overlapping backups finish. The turn orders the backups of one snapshot. The digest keeps a
/// list from ever replacing a different one, since a [prune][Pruning] may have taken its chunks.
public final class Archive implements AutoCloseable {
  static final String CHUNKS = "chunks";
  private static final String BACKUPS = "backups";
  private static final Pattern LIST_NAME =
      Pattern.compile("(\\d{6})-(\\d{19})-([\\w-]+)\\.(\\d{6,18})\\.([0-9a-f]{16})");
  private static final int MAX_LIST_BYTES = 64 << 20;

  private interface Access<T> {
    T get() throws IOException;
  }

  private interface Change {
    void make() throws IOException;
  }

  record ListName(long series, long snapshot, String cluster, long turn, String digest) {
    String path() {
      return String.format(
          Locale.ROOT,
          "%s/%06d-%019d-%s.%06d.%s",
          BACKUPS,
          series,
          snapshot,
          cluster,
          turn,
          digest);
    }
  }

  private final String name;
  private final Place place;
  private final AtomicLong sentBytes = new AtomicLong();

  Archive(String name, Place place) {
    this.name = name;
    this.place = place;
  }

  /// Sends some bytes, unless the place has them.
  public Chunk save(byte[] content) {
    Chunk chunk = Chunk.of(content);
    return access(
        () -> {
          if (!place.holds(chunk.path(), content)) {
            place.put(chunk.path(), content);
            sentBytes.addAndGet(content.length);
          }
          return chunk;
        });
  }

  /// What [#save] has had to send.
  public long sentBytes() {
    return sentBytes.get();
  }

  /// A chunk's bytes. It refuses, and names the chunk, unless they are the right ones.
  public byte[] load(Chunk chunk) {
    byte[] content = read(chunk.path(), chunk.bytes() + 1);
    if (!Chunk.of(content).equals(chunk)) {
      throw damaged(chunk.path() + " fails its checksum");
    }
    return content;
  }

  /// Whether a chunk that another node saved can be seen from here.
  public boolean shows(Chunk chunk) {
    return get(chunk.path(), 0).isPresent();
  }

  /// Makes a backup exist. All that it names must be saved.
  void finish(Backup backup) {
    List<ListName> lists = lists();
    long series =
        lists.stream()
            .reduce((_, later) -> later)
            .map(newest -> newest.series() + (newest.cluster().equals(backup.cluster()) ? 0 : 1))
            .orElse(1L);
    byte[] content = backup.toBytes();
    String digest = Chunk.of(content).sha256().substring(0, 16);
    long turn =
        lists.stream()
            .filter(list -> list.series() == series && list.snapshot() == backup.snapshot())
            .reduce((_, later) -> later)
            .map(last -> last.turn() + (last.digest().equals(digest) ? 0 : 1))
            .orElse(1L);
    put(new ListName(series, backup.snapshot(), backup.cluster(), turn, digest).path(), content);
  }

  /// The same in a place that may be pruned.
  ///
  /// @param unpruned a [Pruning#watch] from before the first chunk was saved
  public void finish(Backup backup, Runnable unpruned) {
    unpruned.run();
    finish(backup);
    unpruned.run();
  }

  /// The newest backup, unless there is none or its list cannot be read.
  public Optional<Backup> previous() {
    List<ListName> lists = lists();
    try {
      return lists.isEmpty() ? Optional.empty() : Optional.of(read(lists.getLast()));
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  /// The newest backup, or the newest of a given snapshot. A damaged one is refused, and never
  /// passed over for an older one.
  public Backup find(@Nullable Long snapshot) {
    List<ListName> lists = lists();
    if (lists.isEmpty()) {
      throw new Refusal(
          Reason.CONFLICT,
          list(CHUNKS).isEmpty()
              ? "there is no backup in " + name
              : "the backup in %s is unfinished: it has no list in %s/".formatted(name, BACKUPS));
    }
    return lists.reversed().stream()
        .filter(list -> snapshot == null || list.snapshot() == snapshot)
        .findFirst()
        .map(this::read)
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.CONFLICT,
                    "%s has no backup of snapshot %d; its newest are of %s"
                        .formatted(
                            name,
                            snapshot,
                            lists.reversed().stream().limit(10).map(ListName::snapshot).toList())));
  }

  /// Oldest first.
  List<ListName> lists() {
    return list(BACKUPS).stream()
        .map(LIST_NAME::matcher)
        .filter(Matcher::matches)
        .map(
            parts ->
                new ListName(
                    Long.parseLong(parts.group(1)),
                    Long.parseUnsignedLong(parts.group(2)),
                    parts.group(3),
                    Long.parseLong(parts.group(4)),
                    parts.group(5)))
        .sorted(
            comparingLong(ListName::series)
                .thenComparingLong(ListName::snapshot)
                .thenComparingLong(ListName::turn)
                .thenComparing(ListName::path))
        .toList();
  }

  Backup read(ListName list) {
    byte[] json =
        Backup.unseal(read(list.path(), MAX_LIST_BYTES))
            .orElseThrow(() -> damaged(list.path() + " fails its checksum"));
    int format = Json.MAPPER.readTree(json).path("format").asInt();
    if (format != Backup.FORMAT) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s in %s has format version %d; restore it with the release that wrote it"
              .formatted(list.path(), name, format));
    }
    Backup backup = Json.read(json, Backup.class);
    if (backup.snapshot() != list.snapshot() || !backup.cluster().equals(list.cluster())) {
      throw damaged(list.path() + " holds the list of " + backup.id());
    }
    return backup;
  }

  private byte[] read(String path, int limit) {
    return get(path, limit).orElseThrow(() -> damaged(path + " is missing"));
  }

  String name() {
    return name;
  }

  Optional<byte[]> get(String path, int limit) {
    return access(() -> place.get(path, limit));
  }

  List<String> list(String folder) {
    return access(() -> place.list(folder));
  }

  void put(String path, byte[] content) {
    change(() -> place.put(path, content));
  }

  void delete(String path) {
    change(() -> place.delete(path));
  }

  private void change(Change change) {
    var _ =
        access(
            () -> {
              change.make();
              return change;
            });
  }

  Refusal damaged(String how) {
    return new Refusal(Reason.CONFLICT, "the backup in %s is damaged: %s".formatted(name, how));
  }

  private <T> T access(Access<T> access) {
    try {
      return access.get();
    } catch (IOException e) {
      // The message of a file system's exception is often only a path.
      String cause = e instanceof FileSystemException ? e.toString() : e.getMessage();
      throw new Refusal(Reason.CONFLICT, "cannot use %s: %s".formatted(name, cause));
    }
  }

  @Override
  public void close() {
    place.close();
  }
}
