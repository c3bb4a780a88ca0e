package reach.manifest;

import java.time.Duration;

/// How far the date had run ahead of the catalog's own time when it was last set. The names of its
/// fields are a stored format.
///
/// @param atMillis the catalog's time then
public record Drift(long atMillis, long aheadMillis) {
  private static final Duration LIMIT = Duration.ofDays(2);

  /// The catalog's time stands still in outages and while a tick commits. So old drift is forgiven,
  /// by one part in this many of the time that the catalog runs.
  private static final int FORGIVEN_PARTS = 3;

  /// Once the date has moved by so many days, which may be negative.
  Drift after(int days, long nowMillis) {
    long ranMillis = Math.max(0, nowMillis - atMillis);
    long oldMillis = Math.max(0, aheadMillis - ranMillis / FORGIVEN_PARTS);
    return new Drift(
        nowMillis, Math.max(0, oldMillis + Duration.ofDays(days).toMillis() - ranMillis));
  }

  boolean isTooLarge() {
    return aheadMillis > LIMIT.toMillis();
  }
}
