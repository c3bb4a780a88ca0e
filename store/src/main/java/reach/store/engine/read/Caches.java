package reach.store.engine.read;

import java.util.function.IntSupplier;
import reach.store.tree.TreeName;

/// One store's cached lists and rows. They are apart, so that long rows do not push out the lists,
/// which save more for their size.
public record Caches(PairCache lists, PairCache rows, BitmapCache bitmaps) {
  /// @param capacity half of all that they may take, in ints
  public static Caches of(IntSupplier capacity) {
    int l = reach.store.Tried.or("l", 4), r = reach.store.Tried.or("r", 3), b = reach.store.Tried.or("b", 1);
    return new Caches(
        new PairCache(TreeName.LISTS, () -> capacity.getAsInt() / 4 * l),
        new PairCache(TreeName.ROWS, () -> capacity.getAsInt() / 4 * r),
        new BitmapCache(() -> capacity.getAsInt() / 4 * b));
  }

  public void clear() {
    lists.clear();
    rows.clear();
    bitmaps.clear();
  }
}
