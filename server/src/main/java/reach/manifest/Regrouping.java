package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import reach.cluster.GroupSet;

/// A set of groups that is being built, and answers no query yet.
///
/// @param base the snapshot at which its first replicas copy the serving set. Until the regrouping
///   ends, that can be pinned. It is absent while a load is open whose start the log has dropped.
/// @param loadsAfter once there is a base: the loads that were open then have all their pairs in
///   the log after this snapshot
public record Regrouping(
    GroupSet target,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Slot base,
    long loadsAfter) {

  /// Whether a loss of commits has ended the base's pin. No more can be built then, but the lost
  /// commits may have finished the set, and dropped the one that this catalog has as serving.
  public boolean isInterrupted(long horizon) {
    return base != null && base.snapshot() < horizon;
  }
}
