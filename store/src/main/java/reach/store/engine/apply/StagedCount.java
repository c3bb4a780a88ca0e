package reach.store.engine.apply;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import reach.base.Refusal;
import reach.question.Question;
import reach.question.Tally;
import reach.store.engine.read.ErasedHouseholds;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.engine.write.StagedMappings;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.table.HouseholdTable;
import reach.store.table.NumberSet;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Answers a [Question.Staged], on any thread.
public final class StagedCount {
  private StagedCount() {}

  /// @param checkpoint runs between short stretches of work, and may throw to end it
  public static Tally of(
      Question.Staged asked, Views views, HouseholdTable households, Runnable checkpoint)
      throws IOException {
    var firstDays = new Int2IntOpenHashMap(asked.expiring(), asked.firstDays());
    while (true) {
      try (View view = views.open();
          var mappings = new StagedMappings()) {
        Map<TreeName, Tree> trees = TreeName.stagedUnder(asked.load(), view.index().trees());
        Map<TreeName, Tree> runs;
        try {
          runs = mappings.readable(trees);
        } catch (IOException | Refusal failure) {
          if (TreeName.stagedUnder(asked.load(), views.index().trees()).equals(trees)) {
            throw failure;
          }
          // A merge has deleted the files.
          continue;
        }
        var load = new StagedLoad(asked.load(), runs, view.memory(), List.of());
        long newest = view.memory().totals().snapshot();
        var erased = new NumberSet(ErasedHouseholds.at(newest, view, households));
        return bySegment(
            load.lasting(firstDays::get)
                .filtered(record -> !erased.contains(Records.minor(record))),
            checkpoint);
      }
    }
  }

  private static Tally bySegment(RecordSource pairs, Runnable checkpoint) {
    var counts = new Tally.Builder();
    int segment = 0;
    int count = 0;
    while (pairs.has(1)) {
      checkpoint.run();
      for (; pairs.at < pairs.end; pairs.at++, count++) {
        int next = Records.major(pairs.records[pairs.at]);
        if (next != segment) {
          counts.add(segment, count);
          segment = next;
          count = 0;
        }
      }
    }
    counts.add(segment, count);
    return counts.build();
  }
}
