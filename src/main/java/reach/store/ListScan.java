package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/// Reads a range of ordinals from many of a run's posting lists. For one thread.
final class ListScan {
  /// A gap takes about this much.
  private static final int POSTING_BYTES = 2;

  /// Moves the wanted ordinals to the front, and counts them.
  interface Filter {
    int keep(int[] ordinals, int count);
  }

  interface Receiver {
    void accept(int label, int[] ordinals, int count);
  }

  private final Run run;
  private final int from;
  private final int to;
  private final PostingReader reader;
  private final ListFormat list;
  private final int[] chunk = new int[ListFormat.CHUNK];

  ListScan(Run run, int from, int to) {
    this.run = run;
    this.from = from;
    this.to = to;
    reader = new PostingReader(run);
    list = reader.list;
  }

  /// A filter for some ordinals of the range.
  Filter only(IntArrayList wanted) {
    long[] marks = new long[(to - from) / 64 + 1];
    for (int i = 0; i < wanted.size(); i++) {
      int offset = wanted.getInt(i) - from;
      marks[offset >>> 6] |= 1L << offset;
    }
    return (ordinals, count) -> {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        int offset = ordinals[i] - from;
        ordinals[kept] = ordinals[i];
        kept += (int) (marks[offset >>> 6] >>> offset) & 1;
      }
      return kept;
    };
  }

  /// Passes on the lists in order, a chunk at a time, and counts the postings that it decoded.
  long read(Selector.Lists lists, Filter filter, Receiver receiver) {
    long decoded = 0;
    for (int i = 0; i < lists.size(); i++) {
      if (i % Cursor.BATCH == 0 && !run.inMemory()) {
        prefetch(lists, i, Math.min(lists.size(), i + Cursor.BATCH));
      }
      list.open(lists.starts()[i], lists.counts()[i]);
      int next = from == 0 ? 0 : list.chunkOf(from, likelyChunk());
      for (int previous = list.seek(next); next < list.chunks() && previous < to - 1; next++) {
        int count = list.next(next, previous, chunk, 0, to);
        previous = chunk[count - 1];
        decoded += count;
        count = filter.keep(chunk, chunk[0] < from || previous >= to ? keepInRange(count) : count);
        if (count > 0) {
          receiver.accept(lists.labels()[i], chunk, count);
        }
      }
    }
    return decoded;
  }

  /// The chunk of the open list in which the range would start if its ordinals were evenly spread.
  private int likelyChunk() {
    return (int) (list.count * ((double) from / run.households()) / ListFormat.CHUNK);
  }

  private void prefetch(Selector.Lists lists, int first, int end) {
    for (int i = first; i < end && from > 0; i++) {
      list.open(lists.starts()[i], lists.counts()[i]);
      list.prefetchSkip(likelyChunk());
    }
    double share = (double) (to - from) / run.households();
    for (int i = first; i < end; i++) {
      int count = lists.counts()[i];
      long wanted = Math.min(count, ListFormat.CHUNK + (long) (share * count));
      list.open(lists.starts()[i], count);
      reader.prefetch(list.peekChunk(likelyChunk()), POSTING_BYTES * wanted);
    }
  }

  private int keepInRange(int count) {
    int start = 0;
    while (start < count && chunk[start] < from) {
      start++;
    }
    int end = count;
    while (end > start && chunk[end - 1] >= to) {
      end--;
    }
    System.arraycopy(chunk, start, chunk, 0, end - start);
    return end - start;
  }
}
