package reach.gateway.removal;

import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.gateway.http.Backend;
import reach.manifest.BackupPlaces;

/// Whether an erasure had reached the places of the backups when it was first answered. It shares
/// the figure that the catalog keeps for a replay, so the order of these is a stored format.
public enum SavedForRestore {
  NO_PLACE,
  YES,
  NO;

  /// Above the counts. A figure without counts is -1, so these bits are flipped and not set.
  private static final int SHIFT = 60;

  /// Has a committed erasure written to the places. Nothing that goes wrong there refuses it.
  static SavedForRestore save(Backend backend, long snapshot, Deadline deadline) {
    try {
      BackupPlaces places = backend.erasures().save(snapshot, deadline);
      if (places.places().isEmpty()) {
        return NO_PLACE;
      }
      return places.names(false, snapshot).isEmpty() ? YES : NO;
    } catch (Refusal _) {
      return NO;
    }
  }

  public static SavedForRestore in(long figure) {
    return values()[(int) ((figure < 0 ? ~figure : figure) >> SHIFT)];
  }

  /// Adds this to a figure of counts, or takes it out again.
  @SuppressWarnings("EnumOrdinal")
  public long flip(long figure) {
    return figure ^ ((long) ordinal() << SHIFT);
  }

  @Nullable Boolean answer() {
    return this == NO_PLACE ? null : this == YES;
  }
}
