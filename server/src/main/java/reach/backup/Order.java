package reach.backup;

import org.jspecify.annotations.Nullable;
import reach.archive.Location;

/// What an operator has asked for.
///
/// @param id tells it from other orders, so that a repeat asks how it stands
/// @param snapshot for a restore, the backup to use in place of the newest
public record Order(Kind kind, String id, Location location, @Nullable Long snapshot) {
  public enum Kind {
    BACKUP,
    RESTORE
  }
}
