package reach.backup;

import java.util.function.ToLongFunction;
import reach.archive.ListName;
import reach.manifest.Command;
import reach.wire.FormatLevel;

/// The backups that the catalog remembers. One that it has forgotten shows a roll-back.
///
/// A cluster that is rolled back uses its snapshots' numbers again, so a backup is noted by its
/// list's digest. Releases up to 0.7.0 note, and look for, only the number.
///
/// @param catalog gives a command's number
record BackupNotes(ToLongFunction<Command> catalog) {
  void note(long snapshot, String digest) {
    if (FormatLevel.current() < FormatLevel.SECOND && !has(snapshot)) {
      add(forOlderNodes(snapshot));
      add(snapshot);
    }
    add(keyOf(digest));
  }

  boolean remembers(ListName list) {
    return has(keyOf(list.digest()))
        || (has(list.snapshot()) && !has(forOlderNodes(list.snapshot())));
  }

  /// It is negative, so it is no snapshot's number.
  private static long keyOf(String digest) {
    return Long.parseUnsignedLong(digest, 16) | Long.MIN_VALUE;
  }

  /// Says that a number was noted only for nodes on 0.7.0, and stands for no backup of theirs.
  private static long forOlderNodes(long snapshot) {
    return ~snapshot;
  }

  private void add(long key) {
    var _ = catalog.applyAsLong(new Command.NoteBackup(key));
  }

  private boolean has(long key) {
    return catalog.applyAsLong(new Command.FindBackup(key)) > 0;
  }
}
