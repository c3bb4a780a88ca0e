package reach.manifest;

import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// What the catalog makes of a [ChangeRequest].
///
/// @param firstSnapshot where the same request has already taken effect, or 0. For a setting it is
///   the number that its answer follows from.
/// @param refused why it cannot take effect
public record Verdict(long firstSnapshot, @Nullable Reason refused, String detail) {
  /// Nothing stands in the request's way.
  public static final Verdict NEW = new Verdict(0, null, "");

  /// Shard nodes know this and the next by their words, which are therefore a format.
  public static final Verdict LOAD_ABANDONED = refuse(Reason.CONFLICT, "the load was abandoned");

  public static final Verdict LOAD_EXPIRED =
      refuse(Reason.LOAD_EXPIRED, "the load expired after six hours without a batch");

  /// Returns [#firstSnapshot], or throws the refusal.
  public long orRefuse() {
    if (refused != null) {
      throw new Refusal(refused, detail);
    }
    return firstSnapshot;
  }

  public static Verdict replay(long firstSnapshot) {
    return new Verdict(firstSnapshot, null, "");
  }

  public static Verdict refuse(Reason reason, String detail) {
    return new Verdict(0, reason, detail);
  }
}
