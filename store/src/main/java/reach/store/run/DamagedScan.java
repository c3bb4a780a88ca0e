package reach.store.run;

import reach.base.Refusal;
import reach.store.record.BlockFormat;
import reach.store.record.RecordSource;
import reach.store.record.Records;

/// Reads the sound blocks of a mapped run in order, and tells where the others were.
public final class DamagedScan extends RecordSource {
  public interface Losses {
    /// Any of the run's records in `[from, to)` may have been left out.
    void add(long from, long to);
  }

  private final Run run;
  private final Losses losses;
  private final RunFormat.PageReader page = new RunFormat.PageReader();
  private final int endPage;
  private int nextPage;
  private int block;
  private int blocks;

  /// Reads just the pages that may have records from `first` to `last`.
  public DamagedScan(Run run, long first, long last, Losses losses) {
    this.run = run;
    this.losses = losses;
    nextPage = Math.max(0, Records.search(run.firsts, 0, run.firsts.length, first) - 1);
    int after = Records.search(run.firsts, 0, run.firsts.length, last);
    endPage = Math.min(run.firsts.length, after + 1);
  }

  @Override
  protected boolean produce() {
    int before = end;
    while (end + BlockFormat.RECORDS <= BUFFER && (block < blocks || nextPage < endPage)) {
      if (block < blocks) {
        readBlock(block++);
      } else {
        openPage(nextPage++);
      }
    }
    return end > before;
  }

  private void readBlock(int index) {
    try {
      end = page.decode(run, index, Records.END, records, end);
    } catch (Refusal _) {
      lose(page.firstOf(index), page.limitOf(run, index));
    }
  }

  private void openPage(int number) {
    block = 0;
    blocks = 0;
    try {
      page.open(run, number);
      blocks = page.blocks();
    } catch (Refusal _) {
      lose(run.firsts[number], nextPage < run.firsts.length ? run.firsts[nextPage] : Records.END);
    }
  }

  private void lose(long from, long limit) {
    losses.add(from, Math.min(limit, run.last() + 1));
  }
}
