package reach.store.run;

import java.util.List;
import reach.store.record.BlockFormat;
import reach.store.record.RecordSource;
import reach.store.record.Records;

/// Reads a whole run in order.
public final class RunScan extends RecordSource {
  private static final int PAGES_AHEAD = Run.PAGES_A_REQUEST;

  private final Run run;
  private final RunFormat.PageReader page = new RunFormat.PageReader();
  private int block;

  public RunScan(Run run) {
    this.run = run;
  }

  /// Reads runs whose ranges follow each other.
  public static RecordSource of(List<Run> disjoint) {
    return concatenate(disjoint.stream().<RecordSource>map(RunScan::new).iterator());
  }

  @Override
  protected boolean produce() {
    int before = end;
    while (end + BlockFormat.RECORDS <= BUFFER && (block < page.blocks() || nextPage())) {
      end = page.decode(run, block++, Records.END, records, end);
    }
    return end > before;
  }

  /// Keeps the disk ahead of a scan that has come to this page.
  static void readAhead(Run run, int page) {
    if (page % PAGES_AHEAD == 0 && run.needsAdvice()) {
      run.startReading(page == 0 ? 0 : page + PAGES_AHEAD, page + 2 * PAGES_AHEAD);
    }
  }

  private boolean nextPage() {
    int next = page.page() + 1;
    if (next == run.firsts.length) {
      return false;
    }
    readAhead(run, next);
    page.open(run, next);
    block = 0;
    return true;
  }
}
