package reach.manifest.machine;

import java.util.List;
import java.util.Set;
import reach.cluster.Member;
import reach.manifest.Layout;
import reach.manifest.View;

/// Who must hear of a change of members before any more marks count.
///
/// A node that [vouches][reach.catalog.recovery.Witness#vouches] takes every mark to be on three of
/// the nodes that are active in its view. That ends when a node is added or undrained, and when
/// answers are no longer [marked on three][Layout#marksAnswersOnThreeNodes]. So three of the nodes
/// that were active until then get a *notice* first, and vouch no more for an earlier view. As in
/// Raft's joint consensus, each mark needs both the old nodes and the new until that is recorded.
///
/// The voters are always among those to notify, and take no step while there are any. So three of
/// them can always be started, if only with empty disks.
final class Notices {
  private Notices() {}

  /// The layout of the next view, with the nodes that must hear of it.
  static Layout next(Layout before, View view) {
    Layout after = before.with(view);
    if (!before.marksAnswersOnThreeNodes()) {
      return after;
    }
    List<String> former = active(before);
    if (after.marksAnswersOnThreeNodes() && Set.copyOf(former).containsAll(active(after))) {
      return after;
    }
    // While an earlier notice is due, only those that were active at both changes will do.
    List<String> earlier = view.toNotify();
    return after.with(
        view.notifying(
            earlier.isEmpty() ? former : earlier.stream().filter(former::contains).toList()));
  }

  /// See [reach.manifest.Command.EndNotice].
  static View end(View view, long notifiedOf) {
    return notifiedOf == view.version() && !view.toNotify().isEmpty()
        ? view.withNoneToNotify()
        : view;
  }

  private static List<String> active(Layout layout) {
    return layout.active().stream().map(Member::name).toList();
  }
}
