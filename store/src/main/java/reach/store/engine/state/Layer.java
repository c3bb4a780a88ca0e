package reach.store.engine.state;

import reach.store.record.RecordSource;
import reach.store.tree.RangeReader;
import reach.store.tree.TreeName;

/// The net changes of some consecutive snapshots, as lists and as rows.
public sealed interface Layer permits Delta, Flushed {
  /// The first snapshot that it covers.
  long first();

  long last();

  /// The change in the population.
  long gained();

  long records();

  /// Adds its lists or its rows to a reader's sum.
  void addTo(RangeReader reader, TreeName order);

  RecordSource scanLists();
}
