package reach.bench.history;

import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;
import reach.generate.Recipe;

/// One machine's record of one load or one spell of planning.
///
/// @param batchRows the rows in each live batch
/// @param finished false until the run ends, so that a killed run leaves word of its batches
/// @param loadedPairs the pairs that it bulk-loaded
/// @param lastSnapshot the highest that it saw
/// @param warmUpMicros how long planners asked before the window
/// @param windowMicros how long it measured for
/// @param broken the promises that were seen to break as answers came in
/// @param timeline null for a load, and from releases that kept none
public record Run(
    Recipe recipe,
    int batchRows,
    boolean finished,
    long loadedPairs,
    long lastSnapshot,
    long warmUpMicros,
    long windowMicros,
    List<Batch> batches,
    List<Exchange> exchanges,
    List<String> broken,
    @Nullable Timeline timeline) {

  public static Run ofLoad(Recipe recipe, int batchRows, long pairs, long snapshot) {
    return new Run(
        recipe, batchRows, true, pairs, snapshot, 0, 0, List.of(), List.of(), List.of(), null);
  }

  public static Run begun(Recipe recipe, int batchRows) {
    return new Run(recipe, batchRows, false, 0, 0, 0, 0, List.of(), List.of(), List.of(), null);
  }

  /// The questions that were waiting at any time after the warm-up. Counting only those that began
  /// or ended inside the window would drop the slowest.
  public List<Exchange> measured() {
    return exchanges.stream().filter(exchange -> exchange.endMicros() >= 0).toList();
  }

  /// The warm-up as a run of its own: the questions and batches that began in it.
  public Run warmUp() {
    return new Run(
        recipe,
        batchRows,
        finished,
        0,
        lastSnapshot,
        0,
        warmUpMicros,
        batches.stream()
            .filter(batch -> batch.dueMicros() < 0)
            .map(batch -> batch.later(warmUpMicros))
            .toList(),
        exchanges.stream()
            .filter(exchange -> exchange.startMicros() < 0)
            .map(exchange -> exchange.later(warmUpMicros))
            .toList(),
        List.of(),
        null);
  }

  /// The answers that arrived inside the window.
  public long plansInWindow() {
    return measured().stream()
        .filter(exchange -> exchange.answer() != null && exchange.endMicros() < windowMicros)
        .count();
  }

  /// The rows that were acknowledged inside the window.
  public long rowsInWindow() {
    return batchRows * acknowledgedInWindow().getCount();
  }

  /// The snapshots that were made from the window's first acknowledgement to its last.
  public long snapshotsInWindow() {
    LongSummaryStatistics snapshots = acknowledgedInWindow();
    return snapshots.getCount() == 0 ? 0 : snapshots.getMax() - snapshots.getMin() + 1;
  }

  private LongSummaryStatistics acknowledgedInWindow() {
    return batches.stream()
        .filter(batch -> batch.acknowledged() != Batch.NEVER)
        .filter(batch -> batch.dueMicros() + batch.waitMicros() >= 0)
        .filter(batch -> batch.dueMicros() + batch.waitMicros() < windowMicros)
        .mapToLong(Batch::acknowledged)
        .summaryStatistics();
  }
}
