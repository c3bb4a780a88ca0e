package reach.api;

import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Asks for a [HistoryPage].
///
/// @param since leaves out earlier changes
/// @param prefix unless empty, leaves out the changes that cannot have touched its segments
/// @param after an earlier page's [HistoryPage#next]
public record HistoryRequest(
    @Nullable Instant since, String prefix, int limit, @Nullable String after) {
  public static final int USUAL_LIMIT = 100;
  public static final int LARGEST_LIMIT = 1_000;

  public static final HistoryRequest NEWEST = new HistoryRequest(null, "", USUAL_LIMIT, null);

  /// The request for the page after this one, if there is any.
  public Optional<HistoryRequest> following(HistoryPage page) {
    return Optional.ofNullable(page.next())
        .map(next -> new HistoryRequest(since, prefix, limit, next));
  }
}
