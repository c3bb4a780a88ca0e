package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/// A command as it is stored and sent.
///
/// @param viewVersion the view that the sender has; the outcome carries a newer one
/// @param rules which rules judge the command. A log must replay to the state that it first gave,
///   so a stricter rule applies only to the commands that were sent under it. Absent before 0.6.0.
/// @param request the client's request for a change of a setting. The command applies only if the
///   catalog judges that new.
/// @param copy random, and only with a request. The catalog may apply equal commands once, and two
///   copies of a request would then both be told that they were the first.
public record Envelope(
    long viewVersion,
    Command command,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer rules,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ChangeRequest request,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long copy) {
  /// Release 0.6.0 sent 2.
  private static final int RULES = 3;

  public Envelope(long viewVersion, Command command) {
    this(viewVersion, command, RULES, null);
  }

  public Envelope(
      long viewVersion, Command command, @Nullable Integer rules, @Nullable ChangeRequest request) {
    this(viewVersion, command, rules, request, null);
  }

  public Envelope serving(ChangeRequest asked, long copy) {
    return new Envelope(viewVersion, command, rules, asked, copy);
  }
}
