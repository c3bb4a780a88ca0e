package reach.api;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Says when a change was sent, so that it is refused if it arrives after one that it could undo. A
/// sender that is still there then sends it again, and one that has gone does not. The times are
/// marks from `GET /v1/fence`. The names of the fields are a stored format.
///
/// @param seen a mark that the sender read just before it sent this attempt
/// @param began the `seen` of this change's first attempt that may have taken effect
/// @param overtaken how often this change has been refused for its fence
/// @param sender changes with one such number do not bar each other. It is random, and is replaced
///   whenever a change is given up on.
public record Fence(
    long seen,
    long began,
    int overtaken,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long sender) {
  private static final Pattern HEADER =
      Pattern.compile(
          "seen=([0-9]{1,18}), *began=([0-9]{1,18}), *overtaken=([0-9]{1,9})(?:, *sender=([0-9]{1,18}))?");

  public Fence(long seen, long began, int overtaken) {
    this(seen, began, overtaken, null);
  }

  public Fence {
    require(
        0 <= began && began <= seen && overtaken >= 0, "a fence's began must not exceed its seen");
  }

  /// Reads what [#header] wrote.
  public static Fence parse(String header) {
    Matcher parts = HEADER.matcher(header);
    require(parts.matches(), Headers.FENCE + " must look like: seen=840, began=840, overtaken=0");
    return new Fence(
        Long.parseLong(parts.group(1)),
        Long.parseLong(parts.group(2)),
        Integer.parseInt(parts.group(3)),
        parts.group(4) == null ? null : Long.valueOf(parts.group(4)));
  }

  /// The value of [Headers#FENCE].
  public String header() {
    return "seen="
        + seen
        + ", began="
        + began
        + ", overtaken="
        + overtaken
        + (sender == null ? "" : ", sender=" + sender);
  }
}
