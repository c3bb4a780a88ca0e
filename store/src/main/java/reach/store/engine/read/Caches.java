package reach.store.engine.read;

import java.util.function.IntSupplier;
import reach.store.tree.TreeName;

/// One store's cached lists and rows. They are apart, so that long rows do not push out the lists,
/// which save more for their size.
public record Caches(PairCache lists, PairCache rows, BitmapCache bitmaps) {
  /// @param capacity half of all that they may take, in ints
  public static Caches of(IntSupplier capacity) {
    return new Caches(
        new PairCache(TreeName.LISTS, capacity),
        new PairCache(TreeName.ROWS, () -> capacity.getAsInt() / 4 * 3),
        new BitmapCache(() -> capacity.getAsInt() / 4));
  }

  /// Their capacity falls as the tables grow, whether or not anyone reads them.
  public void fit() {
    lists.fit();
    rows.fit();
    bitmaps.fit();
  }

  public void clear() {
    lists.clear();
    rows.clear();
    bitmaps.clear();
  }
}
