package reach.manifest;

import static reach.base.Checks.require;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// A restore from a backup, under way or finished.
///
/// It moves the log on to an *origin*: a multiple of 2^40 that is later than the backup's snapshot,
/// unless that is past 2^52. So the old cluster's pins are refused as expired. A cluster is empty
/// at an origin, just as it is at snapshot 0, which is the first.
///
/// @param backup describes the backup, and tells it from others
/// @param loadedGroups the backup's groups whose pairs are all committed, and then [#COUNTED] and
///   its [#erasuresNote]. Only that note outlasts the restore.
/// @param wholeAt the snapshot at which it finished, or 0
public record Restore(String backup, long origin, List<Integer> loadedGroups, long wholeAt) {
  /// Noted like a group, once the cluster's count of pairs has matched the backup's.
  public static final int COUNTED = -1;

  /// Noted like a group, before the erasures of later backups are added ahead of the pairs. It is
  /// the [#erasuresNote] of none, which nothing looks for.
  public static final int ERASING = erasuresNote(0);

  private static final long ORIGIN_SPACING = 1L << 40;

  /// Origins stay below 2^53, past which JavaScript cannot hold a snapshot's number.
  private static final long MAX_SNAPSHOT = (1L << 53) - ORIGIN_SPACING;

  /// A line of restores would use up the numbers, so one of a backup past this starts low again.
  private static final long WRAP_SNAPSHOT = 1L << 52;

  public Restore {
    loadedGroups = List.copyOf(loadedGroups);
  }

  /// If a group's floor is one, the log has every change since the cluster was empty, so that a
  /// replica needs no copy.
  public static boolean isOrigin(long snapshot) {
    return snapshot % ORIGIN_SPACING == 0;
  }

  /// The snapshot that the restore of a backup must come after.
  public static long floorFor(long backupSnapshot) {
    return backupSnapshot < WRAP_SNAPSHOT ? backupSnapshot : 0;
  }

  public static Restore begun(String backup, long afterSnapshot) {
    require(
        afterSnapshot >= 0 && afterSnapshot < MAX_SNAPSHOT,
        "the backup's snapshot is out of range");
    return new Restore(backup, (afterSnapshot / ORIGIN_SPACING + 1) * ORIGIN_SPACING, List.of(), 0);
  }

  public boolean counted() {
    return loadedGroups.contains(COUNTED);
  }

  public int loadedCount() {
    return (int) loadedGroups.stream().filter(group -> group >= 0).count();
  }

  /// Noted like a group, once the erasures of later backups with this hash are committed.
  public static int erasuresNote(int hash) {
    return COUNTED - 1 - (hash >>> 2);
  }

  public boolean whole() {
    return wholeAt > 0;
  }

  /// Refuses while a restore is under way.
  public static void requireWhole(@Nullable Restore restore) {
    if (restore != null && !restore.whole()) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "the cluster is being restored from %s. If `reach restore` has stopped, run it again."
              .formatted(restore.backup));
    }
  }

  /// The restore that is under way, provided that it has this origin.
  public static Restore requireUnderWay(@Nullable Restore restore, long origin) {
    if (restore == null || restore.origin != origin || restore.whole()) {
      throw superseded();
    }
    return restore;
  }

  public static Refusal superseded() {
    return new Refusal(Reason.CONFLICT, "another restore has taken over, or has finished");
  }

  /// A part of a restore that has erasures alone.
  public static ChangeRequest erasing(long origin) {
    var part = new ChangeRequest.Restored(origin);
    return new ChangeRequest(null, part, List.of(ChangeRequest.Kind.REMOVES), null, null);
  }

  /// Refuses pairs that a slower run of a restore brings after all have been counted. The sweep of
  /// those that are due may have passed their segments.
  public void admitAfterCount(List<ChangeRequest> requests) {
    for (ChangeRequest request : requests) {
      if (counted()
          && request.effect() instanceof ChangeRequest.Restored
          && !request.equals(erasing(origin))) {
        throw superseded();
      }
    }
  }

  /// Refuses a block unless all its requests are of the restore under way, or none is under way and
  /// none is of a restore. A late block of a finished one could undo a user's removal. A sweep is
  /// always admitted, as a restore has one only once all its pairs are in.
  public static void admit(@Nullable Restore restore, List<ChangeRequest> requests) {
    for (ChangeRequest request : requests.isEmpty() ? List.of(ChangeRequest.PLAIN) : requests) {
      if (request.effect() instanceof ChangeRequest.Restored(long origin)) {
        var _ = requireUnderWay(restore, origin);
      } else if (!(request.effect() instanceof ChangeRequest.Swept)) {
        requireWhole(restore);
      }
    }
  }

  /// Whether an empty cluster can still be restored into after a block, which is so if that changes
  /// only settings.
  public static boolean leavesRoom(List<ChangeRequest> requests) {
    return !requests.isEmpty()
        && requests.stream()
            .map(ChangeRequest::effect)
            .allMatch(
                effect ->
                    effect instanceof ChangeRequest.SetPinPeriod
                        || effect instanceof ChangeRequest.SetRule
                        || effect instanceof ChangeRequest.Swept);
  }

  public Restore withLoaded(int group) {
    var groups = Stream.concat(loadedGroups.stream(), Stream.of(group)).distinct().toList();
    return new Restore(backup, origin, groups, 0);
  }

  public Restore finishedAt(long snapshot) {
    var notes = loadedGroups.stream().filter(group -> group < COUNTED).toList();
    return new Restore(backup, origin, notes, snapshot);
  }
}
