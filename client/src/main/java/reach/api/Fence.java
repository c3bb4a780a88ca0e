package reach.api;

import static reach.base.Checks.require;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Says when a change was sent, so that it is refused if it arrives after one that it could undo. A
/// sender that is still there then sends it again, and one that has gone does not. The times are
/// marks from `GET /v1/fence`. The names of the fields are a stored format.
///
/// @param seen a mark that the sender read just before it sent this attempt
/// @param began the sender's first mark, or that of the last change that it gave up on
/// @param overtaken how often this change has been refused for its fence
public record Fence(long seen, long began, int overtaken) {
  private static final Pattern HEADER =
      Pattern.compile("seen=([0-9]{1,18}), *began=([0-9]{1,18}), *overtaken=([0-9]{1,9})");

  public Fence {
    require(
        0 <= began && began <= seen && overtaken >= 0, "a fence's began must not exceed its seen");
  }

  /// Reads what [#header] wrote.
  public static Fence parse(String header) {
    Matcher parts = HEADER.matcher(header);
    require(parts.matches(), Headers.FENCE + " must look like: seen=840, began=812, overtaken=0");
    return new Fence(
        Long.parseLong(parts.group(1)),
        Long.parseLong(parts.group(2)),
        Integer.parseInt(parts.group(3)));
  }

  /// The value of [Headers#FENCE].
  public String header() {
    return "seen=" + seen + ", began=" + began + ", overtaken=" + overtaken;
  }
}
