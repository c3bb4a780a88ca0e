package reach.load;

import static reach.base.Checks.require;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// What the user has said about the inputs. Whatever is null is read from each input's header.
///
/// @param columns the header of text that has none
/// @param listSeparator splits the segment column, whatever its name
/// @param trim whether spaces around IDs in text are padding
public record Layout(
    @Nullable List<String> columns,
    @Nullable String segmentColumn,
    @Nullable String householdColumn,
    @Nullable Character delimiter,
    @Nullable Character listSeparator,
    @Nullable Boolean trim) {
  public Layout {
    require(
        delimiter == null || "\"\r\n".indexOf(delimiter) < 0,
        "the delimiter cannot be a quote or a line break");
  }
}
