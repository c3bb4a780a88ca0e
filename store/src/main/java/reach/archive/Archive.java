package reach.archive;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.archive.ListName.Copy;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;

/// The backups in one place. Safe to share between threads.
///
///     chunks/ab/ab12….GENERATION   a [Chunk]
///     backups/NAME                 a [Backup], under its [ListName]
///     backups/.pending-NAME        the same, while it is being finished
///     backups/.withdrawn-NAME      says that NAME is of a failed backup
///     backups/.receipts/           each [ErasureReceipt]
///     spares/NAME                  the same again
///     erasures/, spare-erasures/   the [ErasureLog]
///     generations/ID               the open [BackupGeneration]
public final class Archive implements AutoCloseable {
  static final String CHUNKS = "chunks";
  private static final int MAX_LIST_BYTES = 64 << 20;

  private interface Access<T> {
    T get() throws IOException;
  }

  private interface Change {
    void make() throws IOException;
  }

  private final String name;
  private final Place place;

  Archive(String name, Place place) {
    this.name = name;
    this.place = place;
  }

  /// A chunk's bytes. It refuses, and names the chunk, unless they are the right ones.
  public byte[] load(Chunk chunk) {
    return loadIfThere(chunk).orElseThrow(() -> missing(chunk.path()));
  }

  Optional<byte[]> loadIfThere(Chunk chunk) {
    Optional<byte[]> content = get(chunk.path(), chunk.bytes() + 1);
    if (content.isPresent() && !chunk.matches(content.get())) {
      throw damaged(chunk.path() + " fails its checksum");
    }
    return content;
  }

  /// Empty if the chunk is missing or fails its checksum. It refuses if the place fails.
  Optional<byte[]> loadUnlessLost(Chunk chunk) {
    return get(chunk.path(), chunk.bytes() + 1).filter(chunk::matches);
  }

  /// Makes a backup exist. All that it names must have been saved in this generation, or be
  /// reusable in it. [Pruning] explains the steps.
  ///
  /// @param abandoned from [Succession#abandonedSeries]
  /// @param takeOver whether it may follow a backup that is not [its cluster's][Succession]
  public ListName finish(
      Backup backup, BackupGeneration generation, long abandoned, boolean takeOver) {
    generation.requireOpen(this);
    List<ListName> earlier = lists();
    if (!takeOver) {
      // The same lists name the backup, so it never begins a series after a newer owner's.
      Succession.requireOwner(name, earlier, backup.cluster(), abandoned);
    }
    ListName list = ListName.next(earlier, backup, abandoned);
    byte[] content = backup.toBytes();
    put(Copy.SPARE.path(list), content);
    put(Copy.PENDING.path(list), content);
    try {
      generation.requireOpen(this);
    } catch (Refusal refusal) {
      tidy(Copy.PENDING.path(list));
      throw refusal;
    }
    put(list.path(), content);
    tidy(Copy.PENDING.path(list));
    if (get(Copy.SPARE.path(list), 0).isEmpty() || get(Copy.WITHDRAWN.path(list), 0).isPresent()) {
      // Newer backups overtook this one, and a prune dropped it while its list was on the way.
      if (!earlier.contains(list)) {
        withdraw(list);
      }
      throw BackupGeneration.ended(this);
    }
    return list;
  }

  private void withdraw(ListName list) {
    try {
      place.delete(list.path());
    } catch (IOException _) {
      put(Copy.WITHDRAWN.path(list), new byte[0]);
    }
  }

  /// The nodes' keys need not be able to delete, and a prune takes what they leave.
  private void tidy(String path) {
    try {
      place.delete(path);
    } catch (IOException _) {
      // Left for the next prune.
    }
  }

  /// The newest backup, or the newest of a given snapshot. A damaged one is refused, and never
  /// passed over for an older one.
  public Backup find(@Nullable Long snapshot) {
    return read(locate(snapshot));
  }

  /// The name of the list that [#find] reads.
  public ListName locate(@Nullable Long snapshot) {
    return locate(snapshot, null);
  }

  /// @param series chooses among backups with one snapshot's number
  public ListName locate(@Nullable Long snapshot, @Nullable Long series) {
    List<ListName> lists = lists();
    if (lists.isEmpty()) {
      throw new Refusal(
          Reason.CONFLICT,
          list(CHUNKS).isEmpty()
              ? "there is no backup in " + name
              : "the backup in %s is unfinished: it has no list in backups/".formatted(name));
    }
    return lists.reversed().stream()
        .filter(list -> snapshot == null || list.snapshot() == snapshot)
        .filter(list -> series == null || list.series() == series)
        .findFirst()
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.CONFLICT,
                    "%s has no backup%s%s; its newest are of %s"
                        .formatted(
                            name,
                            snapshot == null ? "" : " of snapshot " + snapshot,
                            series == null ? "" : " in series " + series,
                            lists.reversed().stream().limit(10).map(ListName::snapshot).toList())));
  }

  /// Its newest finished backup.
  public Optional<ListName> newest() {
    return lists().reversed().stream().findFirst();
  }

  /// The finished backups, oldest first.
  List<ListName> lists() {
    List<String> names = list(Copy.FINAL.folder);
    List<ListName> withdrawn = Copy.WITHDRAWN.among(names);
    return Copy.FINAL.among(names).stream().filter(list -> !withdrawn.contains(list)).toList();
  }

  public Backup read(ListName list) {
    return readIfThere(list, Copy.FINAL).orElseThrow(() -> missing(list.path()));
  }

  /// What a backup's list says, or its spare if the list cannot be read.
  Backup readEither(ListName list) {
    try {
      return read(list);
    } catch (Refusal refusal) {
      return readIfThere(list, Copy.SPARE).orElseThrow(() -> refusal);
    }
  }

  Optional<Backup> readIfPossible(ListName list) {
    try {
      return Optional.of(readEither(list));
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  /// Empty if both of its copies are damaged or gone. A place that fails to answer is refused.
  Optional<Backup> readUnlessDamaged(ListName list) {
    Optional<Backup> backup = readIfPossible(list);
    for (Copy copy : backup.isPresent() ? List.<Copy>of() : List.of(Copy.FINAL, Copy.SPARE)) {
      Optional<byte[]> stored = get(copy.path(list), MAX_LIST_BYTES);
      if (stored.flatMap(Backup::unseal).isPresent()) {
        return Optional.of(parse(list, copy.path(list), stored.get()));
      }
    }
    return backup;
  }

  Optional<Backup> readIfThere(ListName list, Copy copy) {
    String path = copy.path(list);
    return get(path, MAX_LIST_BYTES).map(stored -> parse(list, path, stored));
  }

  private Backup parse(ListName list, String path, byte[] stored) {
    byte[] json = Backup.unseal(stored).orElseThrow(() -> damaged(path + " fails its checksum"));
    int format = Json.MAPPER.readTree(json).path("format").asInt();
    if (format < 1 || format > Backup.FORMAT) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s in %s has format version %d; restore it with the release that wrote it"
              .formatted(path, name, format));
    }
    Backup backup = Json.read(json, Backup.class);
    if (backup.snapshot() != list.snapshot() || !backup.cluster().equals(list.cluster())) {
      throw damaged(
          "%s holds the list of snapshot %d of cluster %s"
              .formatted(path, backup.snapshot(), backup.cluster()));
    }
    return backup;
  }

  String name() {
    return name;
  }

  /// An object that cannot be read is of no use to a restore, so it counts as one to send again.
  boolean holds(String path, byte[] content) {
    try {
      return place.holds(path, content);
    } catch (IOException _) {
      return false;
    }
  }

  Optional<byte[]> get(String path, int limit) {
    return access(path, () -> place.get(path, limit));
  }

  List<String> list(String folder) {
    return access(folder + "/", () -> place.list(folder));
  }

  void put(String path, byte[] content) {
    change(path, () -> place.put(path, content));
  }

  void putBeside(ListName witness, String path, byte[] content) {
    change(path, () -> place.putBeside(witness.path(), path, content));
  }

  void putOnce(String path, byte[] content) {
    change(path, () -> place.putOnce(path, content));
  }

  void delete(String path) {
    change(path, () -> place.delete(path));
  }

  private void change(String path, Change change) {
    var _ =
        access(
            path,
            () -> {
              change.make();
              return change;
            });
  }

  Refusal missing(String path) {
    return damaged(path + " is missing");
  }

  Refusal damaged(String how) {
    return new Refusal(Reason.CONFLICT, "the backup in %s is damaged: %s".formatted(name, how));
  }

  private <T> T access(String path, Access<T> access) {
    try {
      return access.get();
    } catch (IOException e) {
      // The message of a file system's exception is often only a path.
      String cause = e instanceof FileSystemException ? e.toString() : e.getMessage();
      throw new Refusal(Reason.CONFLICT, "cannot use %s, at %s: %s".formatted(name, path, cause));
    }
  }

  @Override
  public void close() {
    place.close();
  }
}
