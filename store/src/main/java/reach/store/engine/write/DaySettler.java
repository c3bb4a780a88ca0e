package reach.store.engine.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.Views;
import reach.store.file.Reservation;
import reach.store.run.DayScan;
import reach.store.run.Run;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Moves the days of trimmed generations into the main tree of days, where merges leave one record
/// for each pair. No reader needs to [tell those generations
/// apart][reach.store.engine.state.DayLayers] any more.
public record DaySettler(Folder folder, Views views, Committer committer, Claims claims) {
  /// Each run that is merged has buffers of its own.
  static final int MOST_RUNS = 64;

  /// Moves about a memtable's worth if any are due, and says whether it did.
  public boolean settleSome() throws IOException {
    return !due(views.index()).isEmpty() && committer.exclusively(view -> settle(view.index()));
  }

  /// The last snapshot that is trimmed in all its parts.
  static long dueThrough(Index index) {
    return Math.min(index.trimmed(), index.beforeLogs());
  }

  private static List<TreeName> due(Index index) {
    return List.copyOf(
        index
            .trees()
            .subMap(TreeName.recentDays(0), TreeName.recentDays(dueThrough(index) + 1))
            .keySet());
  }

  private boolean settle(Index index) throws IOException {
    SortedMap<TreeName, Tree> trees = new TreeMap<>(index.trees());
    List<Run> runs = new ArrayList<>();
    var inputs = new Partition(0, runs);
    for (TreeName name : due(index)) {
      if (runs.size() + index.tree(name).runs().count() > MOST_RUNS
          || inputs.records() >= folder.limits().memtableRecords()) {
        break;
      }
      index.tree(name).runs().forEach(runs::add);
      trees.remove(name);
    }
    long room = (long) (MergePlanner.ROOM_FACTOR * (double) inputs.bytes());
    if (trees.size() == index.trees().size()
        || room > Reservation.available(folder.disk(), folder.path())) {
      return false;
    }
    try (var _ = new Reservation(room);
        var created = new NewFiles(folder, views::isClosed)) {
      Tree main = index.tree(TreeName.DAYS);
      var content =
          new NewFiles.Content(
              TreeName.DAYS,
              DayScan.of(runs).voiding(main::recordsOf),
              inputs.records(),
              inputs.mask(),
              inputs.cleanThrough());
      List<Run> written = created.write(content, claims.cutsOf(TreeName.DAYS, main), _ -> null);
      trees.put(TreeName.DAYS, main.with(written));
      committer.commit(index.with(trees), created);
    }
    return true;
  }
}
