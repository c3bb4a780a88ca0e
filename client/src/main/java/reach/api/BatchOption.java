package reach.api;

import java.util.Locale;

/// Says that a batch which looks like a mistake is meant. Those on IDs apply to erasures too.
public enum BatchOption implements Waiver {
  /// Takes every ID as it is written, even one such as `1234.0`, `NULL` or one with spaces around
  /// it.
  VERBATIM_IDS,

  /// Adds the batch's new segments, even if its columns look swapped or the cluster already has
  /// more segments than gateways of the least size hold.
  MANY_SEGMENTS,

  /// Takes IDs with spaces around them as they are written, and keeps the other rules on IDs.
  PADDED_IDS;

  /// The query parameter that is `true` when the option is on.
  public String parameter() {
    return name().toLowerCase(Locale.ROOT);
  }
}
