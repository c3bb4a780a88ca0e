package reach.load;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reach.api.IdLimits;
import reach.api.ReachRequest;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.ReachClient;

/// Splits a change by segment, where it is too large for one request.
public final class SegmentParts {
  /// The most that one search lists.
  private static final int PAGE_SEGMENTS = 1_000;

  private SegmentParts() {}

  /// All those under a prefix that have pairs, in the order of their IDs.
  ///
  /// @param snapshot null for the newest
  public static List<SegmentList.Entry> list(
      ReachClient client, String prefix, @Nullable Long snapshot) {
    List<SegmentList.Entry> all = new ArrayList<>();
    var request = Optional.of(new SearchRequest(prefix, "", PAGE_SEGMENTS, "", snapshot, null));
    while (request.isPresent()) {
      SegmentList page = client.segments(request.get());
      all.addAll(page.segments());
      request = request.get().following(page);
    }
    return all;
  }

  /// Makes a change to each segment once, halving any part that the cluster finds too large.
  public static void change(List<String> segments, Consumer<Selection> change) {
    if (!segments.isEmpty() && !changeAtOnce(segments, change)) {
      change(segments.subList(0, segments.size() / 2), change);
      change(segments.subList(segments.size() / 2, segments.size()), change);
    }
  }

  private static boolean changeAtOnce(List<String> segments, Consumer<Selection> change) {
    return segments.size() <= IdLimits.PER_LIST
        && changeIfItFits(new Selection(List.of(), segments), change);
  }

  /// Says whether the change was made. If not, it must be split.
  public static boolean changeIfItFits(Selection segments, Consumer<Selection> change) {
    try {
      change.accept(segments);
      return true;
    } catch (Refusal refusal) {
      boolean oneSegment = segments.prefixes().isEmpty() && segments.segments().size() == 1;
      if (refusal.reason() != Reason.TOO_LARGE || refusal.inDoubt() || oneSegment) {
        throw refusal;
      }
      return false;
    }
  }

  /// Those of some segments that have no household in a snapshot.
  static List<String> emptyAmong(ReachClient client, List<String> segments, long snapshot) {
    var pin = new When(snapshot, null, When.NOW.timeoutMs(), null);
    List<String> empty = new ArrayList<>();
    for (int done = 0; done < segments.size(); done += IdLimits.PER_LIST) {
      List<String> some =
          segments.subList(done, Math.min(segments.size(), done + IdLimits.PER_LIST));
      var count = new ReachRequest(some, Target.EVERYONE, /* exact= */ false, pin);
      empty.addAll(
          requireNonNullElse(client.reach(count.skippingUnknown()).unmatched(), List.of()));
    }
    return empty;
  }
}
