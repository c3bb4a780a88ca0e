package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import reach.base.Reason;
import reach.base.Refusal;

/// Deletes a place's older backups, and every chunk that the others do not need.
///
///     pruning/ID   exists while one prune runs
///     pruned       the ID of the last that ended
///
/// A running backup's chunks have no list yet, so a prune takes them too. The backup therefore
/// [watches][#watch] these objects, and fails if any prune overlapped it. A prune marks the place
/// before it reads the lists, and a backup looks last after it has written its list. So either the
/// prune sees that list or the backup sees the prune, and no clock is involved.
public record Pruning(Archive archive) {
  private static final String RUNNING = "pruning";
  private static final String ENDED = "pruned";
  private static final int ID_BYTES = 36;

  /// A chunk, or what a crash left of one. Anything else in the place is not ours.
  private static final Pattern OWN = Pattern.compile("[0-9a-f]{64}|[0-9a-f-]{36}\\.tmp");

  private static final Pattern CHUNK_FOLDER = Pattern.compile("[0-9a-f]{2}");

  /// @param kept the snapshots of the backups that are left, oldest first
  public record Result(List<Long> kept, int deletedBackups, int deletedChunks) {}

  /// Refuses if a prune is running, and returns a check that refuses if one has run since.
  public Runnable watch() {
    String last = lastEnded();
    return () -> {
      if (!lastEnded().equals(last)) {
        throw new Refusal(
            Reason.CONFLICT, archive.name() + " was pruned during the backup. Back up again.");
      }
    };
  }

  /// In this order, since a prune writes its ID before it takes its mark away.
  private String lastEnded() {
    if (!archive.list(RUNNING).isEmpty()) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s is being pruned. Back up when that has ended, or if it was stopped, after `reach prune --unlock`."
              .formatted(archive.name()));
    }
    return archive.get(ENDED, ID_BYTES).map(id -> new String(id, UTF_8)).orElse("");
  }

  /// Keeps the newest backups. It deletes nothing unless those have all their chunks.
  ///
  /// @param unlock whether the caller knows that no other prune is running, so that the marks of
  ///   stopped ones may go
  public Result run(int keep, boolean unlock) {
    require(keep > 0, "at least one backup must be kept");
    var _ = archive.find(null);
    String id = UUID.randomUUID().toString();
    List<String> marks = new ArrayList<>(unlock ? archive.list(RUNNING) : List.of());
    marks.add(id);
    try {
      archive.put(RUNNING + "/" + id, new byte[0]);
      return prune(keep);
    } finally {
      archive.put(ENDED, id.getBytes(UTF_8));
      marks.forEach(mark -> archive.delete(RUNNING + "/" + mark));
    }
  }

  private Result prune(int keep) {
    List<Archive.ListName> lists = archive.lists();
    List<Archive.ListName> dropped = lists.subList(0, Math.max(0, lists.size() - keep));
    List<Archive.ListName> kept = lists.subList(dropped.size(), lists.size());
    Map<String, Boolean> needed = new HashMap<>();
    for (String name : archive.list(Archive.CHUNKS)) {
      String folder = Archive.CHUNKS + "/" + name;
      if (CHUNK_FOLDER.matcher(name).matches()) {
        archive.list(folder).stream()
            .filter(OWN.asMatchPredicate())
            .forEach(chunk -> needed.put(folder + "/" + chunk, false));
      }
    }
    for (Archive.ListName list : kept) {
      markNeeded(list, needed);
    }
    // Lists go first, so that a crash leaves no backup without its chunks.
    dropped.forEach(list -> archive.delete(list.path()));
    needed.values().removeIf(isNeeded -> isNeeded);
    needed.keySet().forEach(archive::delete);
    return new Result(
        kept.stream().map(Archive.ListName::snapshot).toList(), dropped.size(), needed.size());
  }

  private void markNeeded(Archive.ListName list, Map<String, Boolean> needed) {
    try {
      Backup backup = archive.read(list);
      List<Chunk> chunks = new ArrayList<>(backup.segmentNames());
      for (Backup.Group group : backup.groups()) {
        chunks.add(group.store());
        SavedStore.load(archive, group.store())
            .files()
            .forEach(file -> chunks.addAll(file.chunks()));
      }
      for (Chunk chunk : chunks) {
        if (needed.replace(chunk.path(), true) == null) {
          throw archive.damaged(chunk.path() + " is missing");
        }
      }
    } catch (Refusal refusal) {
      throw new Refusal(
          refusal.reason(),
          "nothing was deleted, since %s cannot be kept: %s"
              .formatted(list.path(), refusal.detail()));
    }
  }
}
