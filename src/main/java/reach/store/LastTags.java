package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/// The highest tag in each of a run's rows, read when first needed. Only rows carry tags, so a
/// snapshot from part of the way through the run needs them, but only those that changed after it.
/// Thread-safe.
final class LastTags {
  private final Run run;
  private volatile int @Nullable [] tags;

  LastTags(Run run) {
    this.run = run;
  }

  boolean loaded() {
    return tags != null;
  }

  /// The ordinals in a range whose rows have a tag above this one.
  IntArrayList after(int tag, int from, int to) {
    int[] last = load();
    IntArrayList ordinals = new IntArrayList();
    for (int ordinal = from; ordinal < to; ordinal++) {
      if (last[ordinal] > tag) {
        ordinals.add(ordinal);
      }
    }
    return ordinals;
  }

  /// Moves the ordinals whose rows have a tag above this one to a list of their own.
  IntArrayList takeAfter(int tag, IntArrayList ordinals) {
    int[] last = load();
    IntArrayList taken = ordinals.clone();
    taken.removeIf((int ordinal) -> last[ordinal] <= tag);
    ordinals.removeIf((int ordinal) -> last[ordinal] > tag);
    return taken;
  }

  private synchronized int[] load() {
    int[] last = tags;
    if (last == null) {
      last = new int[run.households()];
      RowReader rows = new RowReader(run);
      for (int ordinal = 0; ordinal < last.length; ordinal++) {
        rows.moveTo(ordinal);
        rows.open();
        last[ordinal] = rows.maxTag;
      }
      tags = last;
    }
    return last;
  }
}
