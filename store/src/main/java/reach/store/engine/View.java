package reach.store.engine;

import reach.store.record.Probe;
import reach.store.run.RunReader;
import reach.store.tree.TreeName;

/// A whole state of a store: its files and its memory, which hold no change twice between them. Its
/// runs stay mapped until it is closed.
record View(Index index, Memory memory, Runnable release) implements AutoCloseable {
  /// The oldest snapshot that can be read.
  long oldest() {
    return Math.max(index.trimmed(), memory.totals().imported());
  }

  /// Offers the probe every record of its pairs. Only for the thread that applies.
  void search(TreeName order, Probe probe, RunReader runs) {
    index.tree(order).search(probe, runs);
    // Last, so that the filter's words are still cached when the new pairs are added to them.
    memory.memtables().forEach(memtable -> memtable.search(order, probe));
  }

  @Override
  public void close() {
    release.run();
  }
}
