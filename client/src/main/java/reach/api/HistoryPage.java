package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Changes that took effect, the newest first.
///
/// @param next gives the next older page as [HistoryRequest#after], or is null on the last
@JsonInclude(JsonInclude.Include.NON_NULL)
public record HistoryPage(List<Entry> entries, @Nullable String next) {
  /// One change, or one client's plain batches of a minute.
  ///
  /// @param time of its commit, by the middle one of the voters' clocks; for batches, of the last
  /// @param token a name; `(founding)` for the founding token, and `(cluster)` for what the cluster
  ///   did by itself
  /// @param action `batches`, `replace`, `delete`, `revert`, `erase`, `expire`, `details`,
  ///   `tokens`, `settings`, `voters`, `nodes`, `restore` or `loss`
  /// @param snapshot the first that holds all of it, or for a setting the newest at the time
  /// @param prefixes a few, one of which begins the ID of every segment that it touched
  /// @param pairs the rows of batches, or the pairs that were loaded, reverted to or deleted
  /// @param detail a few words for people
  /// @param before the last snapshot that holds none of it, if a revert can undo it
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Entry(
      Instant time,
      String token,
      String action,
      long snapshot,
      @Nullable List<String> prefixes,
      @Nullable Long segments,
      @Nullable Long pairs,
      @Nullable Long batches,
      @Nullable String detail,
      @Nullable Long before) {}
}
