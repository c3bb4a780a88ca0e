package reach.store.engine.write;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Folder;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.file.Reservation;
import reach.store.run.Run;
import reach.store.run.RunScan;
import reach.store.tree.Partition;
import reach.store.tree.TreeName;

/// Rewrites a [Flushed] generation as one run of lists and one of rows. It starts with a run for
/// each partition, and an hour of a fast load would then keep more files than a process may map.
public final class HistoryJoiner {
  private final Folder folder;
  private final Views views;
  private final Committer committer;
  private final AtomicBoolean busy = new AtomicBoolean();

  public HistoryJoiner(Folder folder, Views views, Committer committer) {
    this.folder = folder;
    this.views = views;
    this.committer = committer;
  }

  /// Joins one generation's runs if too many are kept, and says whether it did.
  public boolean joinOne() throws IOException {
    if (!busy.compareAndSet(false, true)) {
      return false;
    }
    try (View view = views.open()) {
      Flushed due = due(view.index().history());
      if (due == null) {
        return false;
      }
      long bytes = new Partition(0, due.lists()).bytes() + new Partition(0, due.rows()).bytes();
      long room = (long) (MergePlanner.ROOM_FACTOR * (double) bytes);
      if (room > Reservation.available(folder.disk(), folder.path())) {
        return false;
      }
      try (var _ = new Reservation(room);
          var created = new NewFiles(folder, views::isClosed)) {
        var joined =
            new Flushed(
                due.generation(),
                due.gained(),
                join(due, TreeName.LISTS, created),
                join(due, TreeName.ROWS, created));
        return committer.exclusively(
            now -> {
              committer.commit(now.index().with(joined), created);
              return true;
            });
      }
    } finally {
      busy.set(false);
    }
  }

  /// The oldest that has several runs of a kind, as the trees are likely to have merged those.
  private @Nullable Flushed due(List<Flushed> history) {
    int runs = history.stream().mapToInt(each -> each.lists().size() + each.rows().size()).sum();
    if (runs <= folder.limits().historyRuns()) {
      return null;
    }
    return history.stream()
        .filter(each -> each.lists().size() > 1 || each.rows().size() > 1)
        .findFirst()
        .orElse(null);
  }

  private static List<Run> join(Flushed flushed, TreeName order, NewFiles created)
      throws IOException {
    List<Run> runs = flushed.in(order);
    if (runs.size() <= 1) {
      return runs;
    }
    // One flush wrote them, so they have one mask.
    long mask = runs.getFirst().summary().mask();
    var content =
        new NewFiles.Content(order, RunScan.of(runs), flushed.records(), mask, flushed.first() - 1);
    return created.write(content, new long[0], _ -> null);
  }
}
