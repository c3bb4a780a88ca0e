package reach.backup;

import java.util.function.ToLongFunction;
import reach.archive.ListName;
import reach.manifest.Command;

/// The backups that the catalog remembers. One that it has forgotten shows a roll-back.
///
/// A cluster that is rolled back uses its snapshots' numbers again, so a backup is noted by its
/// list's digest. Releases up to 0.7.0 noted only the number.
///
/// @param catalog gives a command's number
record BackupNotes(ToLongFunction<Command> catalog) {
  void note(String digest) {
    var _ = catalog.applyAsLong(new Command.NoteBackup(keyOf(digest)));
  }

  boolean remembers(ListName list) {
    return has(keyOf(list.digest()))
        || (has(list.snapshot()) && !has(forOlderNodes(list.snapshot())));
  }

  /// It is negative, so it is no snapshot's number.
  private static long keyOf(String digest) {
    return Long.parseUnsignedLong(digest, 16) | Long.MIN_VALUE;
  }

  /// Says that 0.8.0 noted a number only for nodes on 0.7.0, and stands for no backup of theirs.
  private static long forOlderNodes(long snapshot) {
    return ~snapshot;
  }

  private boolean has(long key) {
    return catalog.applyAsLong(new Command.FindBackup(key)) > 0;
  }
}
