package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What the history tells of a change, beside its time, token and snapshot. The fields are those of
/// a [reach.api.HistoryPage.Entry], and a stored format from level 9 on.
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ChangeSummary(
    String action,
    @Nullable List<String> prefixes,
    @Nullable Long segments,
    @Nullable Long pairs,
    @Nullable String detail) {
  public static final String BATCHES = "batches";
  public static final String REPLACE = "replace";
  public static final String DETAILS = "details";

  public ChangeSummary(String action, @Nullable String detail) {
    this(action, null, null, null, detail);
  }

  /// Whether a revert to the snapshot before it undoes it.
  public boolean canBeReverted() {
    return List.of(BATCHES, REPLACE, "delete", "revert").contains(action);
  }
}
