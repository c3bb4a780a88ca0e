package reach.archive;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.archive.ListName.Copy;
import reach.base.Refusal;

/// Deletes a place's older backups, and every chunk that the others do not need. It writes nothing
/// and holds no lock, so it works in a full place, and may be stopped or stall at any step.
///
///     a prune                             a backup
///     1. chooses the lists to drop        a. joins a generation
///     2. lists the chunks                 b. saves chunks, new or those of the newest list
///     3. ends every generation            c. writes its list as pending
///     4. reads the lists that are new     d. fails if its generation has ended
///     5. deletes lists, and then chunks   e. writes its list
///
/// If step 3 ends a backup's generation, then either the backup fails at d, or step 4 finds its
/// list, pending or not. Otherwise that generation began after step 2, which so saw none of its
/// chunks, and after step 1, which so did not drop the list that the backup takes for the newest.
/// No clock is involved.
public record Pruning(Archive archive) {
  /// A chunk, or what a crash left of one. Anything else in the place is not ours.
  private static final Pattern OWN =
      Pattern.compile("[0-9a-f]{64}(\\." + BackupGeneration.ID + ")?|[0-9a-f-]{36}\\.tmp");

  private static final Pattern CHUNK_FOLDER = Pattern.compile("[0-9a-f]{2}");

  /// @param kept the snapshots of the backups that are left, oldest first
  /// @param unreplaced those of them that are left only as [Backup#unreplaced]
  /// @param unreadableErasures what is wrong with each entry of the [ErasureLog] that is damaged
  public record Result(
      List<Long> kept,
      List<ListName> unreplaced,
      int deletedBackups,
      int deletedChunks,
      List<String> unreadableErasures) {}

  /// Keeps the newest backups. It deletes nothing unless those have all their chunks, and deletes
  /// no backup unless the newest can be read from end to end.
  public Result run(int keep) {
    require(keep > 0, "at least one backup must be kept");
    var _ = archive.locate(null);
    List<ListName> lists = archive.lists();
    List<ListName> older = lists.subList(0, Math.max(0, lists.size() - keep));
    List<ListName> kept = lists.subList(older.size(), lists.size());
    List<ListName> unreplaced =
        keeping(kept.getLast(), () -> archive.read(kept.getLast())).unreplacedAmong(older);
    List<ListName> dropped = older.stream().filter(list -> !unreplaced.contains(list)).toList();

    Set<String> chunks = listChunks();
    Set<ListName> spares = new HashSet<>(Copy.SPARE.allIn(archive));
    Set<String> unneeded = new HashSet<>(chunks);
    for (ListName list : kept) {
      boolean inFull = !dropped.isEmpty() && list.equals(kept.getLast());
      keeping(list, () -> requireWhole(list, chunks, inFull))
          .forEach(chunk -> unneeded.remove(chunk.path()));
    }
    for (ListName list : unreplaced) {
      keeping(list, () -> requireWhole(list, chunks, false))
          .forEach(chunk -> unneeded.remove(chunk.path()));
      spares.remove(list);
    }

    BackupGeneration.endAll(archive);
    Set<ListName> pending = new HashSet<>();
    Set<ListName> overtaken = new HashSet<>();
    List<ListName> withdrawn = Copy.WITHDRAWN.allIn(archive);
    // In this order, since a backup takes its pending list away once it has written the other.
    for (Copy copy : List.of(Copy.PENDING, Copy.FINAL)) {
      for (ListName list : copy.allIn(archive)) {
        if (lists.contains(list)) {
          pending.addAll(copy == Copy.PENDING ? List.of(list) : List.of());
        } else if (!withdrawn.contains(list)
            && (kept.size() < keep || list.compareTo(kept.getFirst()) > 0)) {
          chunksLeftOf(list, copy).forEach(chunk -> unneeded.remove(chunk.path()));
          spares.remove(list);
        } else {
          overtaken.add(list);
        }
      }
    }
    // A mount that was away would have shown no generation and no list.
    var _ = archive.read(kept.getLast());

    // Lists go before chunks, so that a crash leaves no backup without its chunks. An overtaken
    // backup may yet write its list, and then finds that its spare has gone.
    kept.forEach(spares::remove);
    spares.addAll(overtaken);
    spares.forEach(list -> archive.delete(Copy.SPARE.path(list)));
    pending.addAll(overtaken);
    pending.forEach(list -> archive.delete(Copy.PENDING.path(list)));
    overtaken.forEach(list -> archive.delete(list.path()));
    withdrawn.forEach(list -> archive.delete(Copy.WITHDRAWN.path(list)));
    dropped.forEach(list -> archive.delete(list.path()));
    unneeded.forEach(archive::delete);
    List<String> unreadableErasures = new ErasureLog(archive).prune(kept);
    return new Result(
        Stream.concat(unreplaced.stream(), kept.stream()).map(ListName::snapshot).toList(),
        unreplaced,
        dropped.size(),
        unneeded.size(),
        unreadableErasures);
  }

  private Set<String> listChunks() {
    Set<String> paths = new HashSet<>();
    for (String name : archive.list(Archive.CHUNKS)) {
      String folder = Archive.CHUNKS + "/" + name;
      if (CHUNK_FOLDER.matcher(name).matches()) {
        archive.list(folder).stream()
            .filter(OWN.asMatchPredicate())
            .forEach(chunk -> paths.add(folder + "/" + chunk));
      }
    }
    return paths;
  }

  /// Returns a kept backup's chunks.
  private List<Chunk> requireWhole(ListName list, Set<String> present, boolean inFull) {
    Backup backup = archive.read(list);
    List<Chunk> chunks = new ArrayList<>(backup.pages());
    backup.groups().forEach(group -> chunks.addAll(group.chunks(archive)));
    for (Chunk chunk : chunks) {
      if (!present.contains(chunk.path())) {
        throw archive.missing(chunk.path());
      }
    }
    if (inFull) {
      chunks.parallelStream().forEach(archive::load);
    }
    return chunks;
  }

  private static <T> T keeping(ListName list, Supplier<T> read) {
    try {
      return read.get();
    } catch (Refusal refusal) {
      throw new Refusal(
          refusal.reason(),
          "nothing was deleted, since %s cannot be kept: %s"
              .formatted(list.path(), refusal.detail()));
    }
  }

  /// The chunks that a list names. It may be of a failed backup, whose chunks an earlier prune
  /// took.
  private List<Chunk> chunksLeftOf(ListName list, Copy copy) {
    List<Chunk> chunks = new ArrayList<>();
    Optional<Backup> backup = archive.readIfThere(list, copy);
    backup.ifPresent(found -> chunks.addAll(found.pages()));
    for (Backup.Group group : backup.map(Backup::groups).orElse(List.of())) {
      if (archive.loadIfThere(group.store()).isPresent()) {
        chunks.addAll(group.chunks(archive));
      }
    }
    return chunks;
  }
}
