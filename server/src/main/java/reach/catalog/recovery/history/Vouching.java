package reach.catalog.recovery.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.catalog.LogPosition;
import reach.manifest.Layout;
import reach.wire.FormatLevel;

/// Among which members a node [vouches][reach.catalog.recovery.Witness#vouches]: those of the
/// newest view that it has read or had [notice][reach.manifest.View#toNotify] of. It is kept in
/// memory, since a node that restarts vouches only once it has read a newer view still. Safe to
/// share between threads.
final class Vouching {
  /// @param among that view's members, if marks are on three of them. Absent below format level 10,
  ///   so that the node vouches no more until it has read the view.
  record Notice(
      LogPosition seen,
      long viewVersion,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Membership among) {

    /// @param seen covers the commit of the layout's view
    static Notice of(Layout layout, LogPosition seen) {
      boolean namesMembers = layout.view().level() >= FormatLevel.FOURTH;
      return new Notice(seen, layout.view().version(), namesMembers ? membersOf(layout) : null);
    }
  }

  private Notice newest = new Notice(LogPosition.NONE, 0, null);

  /// The node's mark must cover the notice's already.
  synchronized void take(Notice notice) {
    if (notice.viewVersion > newest.viewVersion) {
      newest = notice;
    }
  }

  /// @param read the newest layout that the node has read since it started
  synchronized Optional<Membership> among(Optional<Layout> read) {
    return read.map(
        layout -> layout.view().version() >= newest.viewVersion ? membersOf(layout) : newest.among);
  }

  private static @Nullable Membership membersOf(Layout layout) {
    return layout.marksAnswersOnThreeNodes() ? Membership.of(layout.view()) : null;
  }
}
