package reach.store.engine;

import java.util.function.IntSupplier;
import reach.store.tree.TreeName;

/// One store's cached lists and rows. They are apart, so that long rows do not push out the lists,
/// which save more for their size.
record Caches(PairCache lists, PairCache rows) {

  /// @param capacity of each, in ints
  static Caches of(IntSupplier capacity) {
    return new Caches(
        new PairCache(TreeName.LISTS, capacity), new PairCache(TreeName.ROWS, capacity));
  }

  void clear() {
    lists.clear();
    rows.clear();
  }
}
