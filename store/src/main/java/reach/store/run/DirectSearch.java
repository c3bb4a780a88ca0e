package reach.store.run;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reach.io.DirectReads;
import reach.store.record.Probe;

/// One probe's look-ups in runs that are mostly on the disk. It gathers their pages from all the
/// runs, and reads those that are not cached [directly][DirectReads]. Such a page is seldom wanted
/// again soon, so the cache is left to the plans. See journal/direct-look-ups.md.
public final class DirectSearch implements AutoCloseable {
  /// Fewer keys would leave the disk mostly idle. They go through the cache, into which the pages
  /// of many small snapshots can be read together.
  private static final int FEWEST_KEYS = 32;

  /// @param keysFrom where the page's keys start in [#keys]
  private record Visit(Run run, int page, int keysFrom, int keysTo) {}

  private final DirectReads batch;
  private final RunReader reader;
  private final Probe probe;
  private final List<Visit> visits = new ArrayList<>();

  /// Indexes of the probe's keys.
  private final IntArrayList keys = new IntArrayList();

  private DirectSearch(DirectReads batch, RunReader reader, Probe probe) {
    this.batch = batch;
    this.reader = reader;
    this.probe = probe;
  }

  /// Whether so many keys are best looked up in this way now.
  public static boolean suits(int keys) {
    return keys >= FEWEST_KEYS && PageCache.isFarOutgrown();
  }

  /// Empty unless it suits the probe, and the system allows it.
  public static Optional<DirectSearch> begin(Probe probe, RunReader reader) {
    return suits(probe.keys.size)
        ? DirectReads.borrow().map(batch -> new DirectSearch(batch, reader, probe))
        : Optional.empty();
  }

  /// Notes the pages in which a run may have the probe's selected keys.
  public void add(Run run) {
    probe.locate(run.firsts);
    for (int next = 0; next < probe.count(); ) {
      int page = probe.place(next);
      int from = keys.size();
      for (; next < probe.count() && probe.place(next) == page; next++) {
        keys.add(probe.index(next));
      }
      visits.add(new Visit(run, page, from, keys.size()));
    }
  }

  /// Offers the probe the records of all the runs that were added.
  public void finish() {
    int[] tickets = new int[DirectReads.MOST_PAGES];
    for (int from = 0; from < visits.size(); from += tickets.length) {
      List<Visit> some = visits.subList(from, Math.min(visits.size(), from + tickets.length));
      for (int i = 0; i < some.size(); i++) {
        tickets[i] = request(some.get(i).run, some.get(i).page);
      }
      batch.readAll();
      for (int i = 0; i < some.size(); i++) {
        search(some.get(i), tickets[i] < 0 ? Optional.empty() : batch.page(tickets[i]));
      }
    }
  }

  /// Returns the page's ticket in the batch, or -1 if it is read into the mapping.
  private int request(Run run, int page) {
    int ticket = run.uncachedPages().addTo(batch, page);
    if (run.needsAdvice() && ticket < 0) {
      run.startReading(page, page + 1);
    }
    return ticket;
  }

  /// If a direct read has failed, the mapping gives the page or reports the damage.
  private void search(Visit visit, Optional<MemorySegment> read) {
    probe.selectOnly(keys.elements(), visit.keysFrom, visit.keysTo);
    reader.searchPage(
        visit.run,
        visit.page,
        read.orElseGet(() -> visit.run.pages.asSlice((long) visit.page * RunFormat.PAGE)),
        probe);
  }

  @Override
  public void close() {
    batch.close();
  }
}
