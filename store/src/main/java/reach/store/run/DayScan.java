package reach.store.run;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.base.Refusal;
import reach.store.days.DayCollector;
import reach.store.days.DayRecords;
import reach.store.days.DaySource;
import reach.store.record.BlockFormat;
import reach.store.record.Records;

/// Reads a whole run of days in order.
public final class DayScan extends DaySource {
  private final Run run;
  private final RunFormat.PageReader page = new RunFormat.PageReader();
  private final DamagedScan.@Nullable Losses losses;
  private int nextPage;
  private int block;
  private int blocks;

  public DayScan(Run run) {
    this(run, null);
  }

  /// @param losses if given, it is told of each damaged stretch, and the scan goes on
  public DayScan(Run run, DamagedScan.@Nullable Losses losses) {
    this.run = run;
    this.losses = losses;
  }

  /// The effect of some runs in turn, oldest first.
  public static DaySource of(List<Run> runs) {
    return inTurn(
        runs.stream().map(DayScan::new).toList(), runs.stream().mapToLong(Run::records).toArray());
  }

  /// Offers a collector just the blocks that may have what it wants. That uses the scan up.
  public void offerTo(DayCollector collector) {
    var buffer = new DayRecords(records, updates);
    while (collector.wanted() <= run.last() && step(collector.wanted())) {
      collector.offer(buffer, end);
      end = 0;
    }
  }

  @Override
  protected boolean produce() {
    boolean more = step(0);
    while (more && end + BlockFormat.RECORDS <= BUFFER && block < blocks) {
      more = step(0);
    }
    return more;
  }

  /// Decodes a block or opens a page, of those with keys from `wanted` up. False at the run's end.
  private boolean step(long wanted) {
    while (block < blocks && page.limitOf(run, block) <= wanted) {
      block++;
    }
    if (block < blocks) {
      readBlock(block++);
    } else if (nextPage < run.firsts.length) {
      openPage(Records.gallop(run.firsts, nextPage + 1, run.firsts.length, wanted + 1) - 1);
    } else {
      return false;
    }
    return true;
  }

  private void readBlock(int index) {
    try {
      end = page.decodeDays(run, index, records, updates, end);
    } catch (Refusal damage) {
      lose(page.firstOf(index), page.limitOf(run, index), damage);
    }
  }

  private void openPage(int number) {
    nextPage = number + 1;
    block = 0;
    blocks = 0;
    RunScan.readAhead(run, number);
    try {
      page.open(run, number);
      blocks = page.blocks();
    } catch (Refusal damage) {
      long limit = nextPage < run.firsts.length ? run.firsts[nextPage] : Records.END;
      lose(run.firsts[number], limit, damage);
    }
  }

  private void lose(long from, long limit, Refusal damage) {
    if (losses == null) {
      throw damage;
    }
    losses.add(from, Math.min(limit, run.last() + 1));
  }
}
