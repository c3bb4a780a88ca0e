package reach.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import reach.archive.Location;
import reach.manifest.PlaceUser;

/// What an operator has asked for.
///
/// @param id tells it from other orders, so that a repeat asks how it stands
/// @param snapshot for a restore, the backup to use in place of the newest
/// @param series for a restore, which of the backups with that number
/// @param insist for a backup, whether it may take the place from another cluster; for a restore,
///   whether to do without later erasures that cannot be read
/// @param newPlace for a backup, whether its folder may be without its earlier backups or mount
/// @param sender for a backup from format level 10 on, unless it is [PlaceUser#OPERATORS]
public record Order(
    Kind kind,
    String id,
    Location location,
    @Nullable Long snapshot,
    @Nullable Long series,
    boolean insist,
    boolean newPlace,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PlaceUser sender) {
  public enum Kind {
    BACKUP,
    RESTORE
  }
}
