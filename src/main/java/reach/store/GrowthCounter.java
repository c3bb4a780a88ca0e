package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import reach.base.Radix;
import reach.question.Question;
import reach.question.Segments;
import reach.question.Tally;

/// Counts the pairs that each segment gained between two snapshots. A run that starts between them
/// gives the lengths of its posting lists, less what came too late. Otherwise the rows that changed
/// are read.
final class GrowthCounter {
  /// Beyond this many counts, an array over all labels is smaller than a list.
  private static final int MAX_LISTED = 2_000_000;

  private final LongArrayList listed = new LongArrayList();
  private int households;
  private int[] dense = IntArrays.EMPTY_ARRAY;

  private GrowthCounter() {}

  static Tally count(RunSet.View view, Question.Growth question, long snapshot) {
    long since = question.since();
    boolean isRecent = !view.recent.isEmpty() && view.recent.getFirst().span.from() <= since;
    List<Run> runs = isRecent ? view.recent : view.runs;
    Selector selector = new Selector(question.segments());
    GrowthCounter counter = new GrowthCounter();
    for (Run run : runs) {
      int after = run.span.tagAt(since);
      int through = run.span.tagAt(snapshot);
      if (after < 0 && through >= 0) {
        counter.addLists(run, question.segments(), selector);
        counter.households += run.span.householdsAfter() - run.span.householdsBefore();
        counter.addRows(run, through, Integer.MAX_VALUE, selector, -1);
      } else {
        counter.addRows(run, after, through, selector, 1);
      }
    }
    return counter.tally();
  }

  private void addLists(Run run, Segments segments, Selector selector) {
    if (segments instanceof Segments.All || selector.size() > MAX_LISTED / 8) {
      PostingReader reader = new PostingReader(run);
      int[] label = new int[1];
      for (reader.next(); reader.segment != PostingReader.END; reader.next()) {
        label[0] = reader.segment;
        if (selector.label(label, 1) == 1) {
          add(label[0], reader.list.count);
        }
      }
    } else {
      Selector.Lists lists = selector.listsIn(run);
      for (int i = 0; i < lists.size(); i++) {
        add(lists.labels()[i], lists.counts()[i]);
      }
    }
  }

  /// Adds the pairs with a tag above `after` and up to `through`, or takes them back.
  private void addRows(Run run, int after, int through, Selector selector, int sign) {
    if (after >= through) {
      return;
    }
    RowReader rows = new RowReader(run);
    IntArrayList changed = run.lastTags.after(after, 0, run.households());
    // Finding a list costs about as much as reading a row.
    if (selector.size() < changed.size()) {
      new ListScan(run, 0, run.households()).dropUnlisted(selector.listsIn(run), changed);
    }
    households += sign * run.lastTags.born(after, through);
    for (int next = 0; next < changed.size(); next++) {
      rows.visitRow(changed.elements(), next, changed.size());
      int count = rows.read(after, through, selector.limit());
      count = selector.label(rows.segments, count);
      for (int i = 0; i < count; i++) {
        add(rows.segments[i], sign);
      }
    }
  }

  private void add(int label, int count) {
    if (label < dense.length) {
      dense[label] += count;
      return;
    }
    listed.add((long) label << 32 | Integer.toUnsignedLong(count));
    if (listed.size() == MAX_LISTED) {
      dense = IntArrays.grow(dense, (int) (listed.longStream().max().orElseThrow() >>> 32) + 1);
      listed.forEach(entry -> dense[(int) (entry >>> 32)] += (int) entry);
      listed.clear();
    }
  }

  private Tally tally() {
    Tally.Builder tally = new Tally.Builder();
    for (int label = 0; label < dense.length; label++) {
      tally.add(label, dense[label]);
    }
    long[] sorted = Radix.sortByHighHalf(listed.elements(), listed.size());
    for (int next = 0; next < listed.size(); ) {
      int label = (int) (sorted[next] >>> 32);
      int count = 0;
      for (; next < listed.size() && (int) (sorted[next] >>> 32) == label; next++) {
        count += (int) sorted[next];
      }
      tally.add(label, count);
    }
    return tally.build(households);
  }
}
