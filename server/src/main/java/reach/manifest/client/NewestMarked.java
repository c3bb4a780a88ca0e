package reach.manifest.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.manifest.Layout;
import reach.runtime.Hedger;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// The newest snapshot that is known to be marked, so that answers can go on from it while two of
/// four nodes are down and no later one can be marked. Safe to share between threads.
///
/// The marks themselves do not show it: one that reached the two that are left may or may not have
/// reached a third. So two of the three voters are told before a snapshot is acknowledged or shown,
/// and any two then know of it. It is the register of Attiya, Bar-Noy and Dolev (1995), in which a
/// reader too stores what it returns.
///
/// A voter keeps it in memory, and only for one [Period]. What it may have missed before is no
/// later than the first snapshot that it read in that period, so nothing earlier is returned.
final class NewestMarked {
  /// A snapshot that is marked in, and [Known] out. From format level 10 on.
  static final String METHOD = "manifest.newest-marked";

  private static final Quorum MOST_VOTERS = Quorum.ofAny(2);

  /// A run of views in which every mark needs three of the same four nodes, three of which vote. No
  /// two runs are equal: whatever ends one changes a field for good, or is undone by what does.
  record Period(
      List<String> nodes,
      long votersVersion,
      List<String> draining,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long undrainedIn) {

    static @Nullable Period of(Layout layout) {
      if (layout.view().level() < FormatLevel.FOURTH
          || layout.voters().all().size() != 3
          || !layout.marksAnswersOnThreeNodes()) {
        return null;
      }
      List<String> nodes =
          layout.view().toNotify().isEmpty()
              ? layout.active().stream().map(Member::name).toList()
              : layout.view().toNotify();
      return nodes.size() == Layout.COPIES + 1
          ? new Period(
              nodes,
              layout.voters().version(),
              layout.view().draining(),
              layout.view().undrainedIn())
          : null;
    }
  }

  /// @param marked the newest snapshot that the node was told of
  /// @param first the first that it read in the period
  record Known(
      long marked,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Period period,
      long first) {}

  private final Hedger hedger;
  private Known known = new Known(0, null, 0);
  private long viewVersion = -1;

  NewestMarked(Hedger hedger) {
    this.hedger = hedger;
  }

  static boolean isKept(Layout layout) {
    return Period.of(layout) != null;
  }

  /// Takes in an outcome's snapshot. The first call for a view must be for the outcome that brought
  /// it.
  synchronized void follow(Layout layout, long snapshot) {
    if (layout.view().version() != viewVersion) {
      viewVersion = layout.view().version();
      Period period = Period.of(layout);
      if (!Objects.equals(period, known.period)) {
        known = new Known(known.marked, period, snapshot);
      }
    }
  }

  /// Answers [#METHOD].
  synchronized byte[] take(byte[] request) {
    long marked = Math.max(known.marked, Versioned.read(request, Long.class));
    known = new Known(marked, known.period, known.first);
    return Versioned.write(known);
  }

  /// Call this between a snapshot's mark and its acknowledgement or answer.
  ///
  /// @param layout no older than the snapshot
  void tell(Layout layout, long marked, Deadline deadline) {
    if (isKept(layout)) {
      var _ = tellMost(layout, marked, deadline);
    }
  }

  /// A marked snapshot that is at least that of every acknowledgement and answer so far, or empty
  /// if the voters know of none.
  ///
  /// @param layout read from the catalog just now
  /// @param marked one that this node knows to be marked
  OptionalLong read(Layout layout, long marked, Deadline deadline) {
    Period period = Period.of(layout);
    if (period == null) {
      return OptionalLong.empty();
    }
    List<Known> voters =
        tellMost(layout, marked, deadline).stream()
            .map(voter -> hedger.callOne(List.of(voter), call(marked, deadline)))
            .map(reply -> Versioned.read(reply, Known.class))
            .toList();
    long newest = voters.stream().mapToLong(Known::marked).reduce(marked, Math::max);
    if (!voters.stream().allMatch(voter -> period.equals(voter.period) && voter.first <= newest)) {
      return OptionalLong.empty();
    }
    if (newest > marked) {
      var _ = tellMost(layout, newest, deadline);
    }
    return OptionalLong.of(newest);
  }

  private List<Member> tellMost(Layout layout, long marked, Deadline deadline) {
    return hedger.callQuorum(layout.voters().all(), MOST_VOTERS, call(marked, deadline));
  }

  private static Hedger.Call call(long marked, Deadline deadline) {
    return new Hedger.Call(METHOD, Versioned.write(marked), Timing.DISK_HEDGE_DELAY, deadline);
  }
}
