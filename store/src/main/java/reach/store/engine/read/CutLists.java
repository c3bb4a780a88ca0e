package reach.store.engine.read;

/// The depths at which a cache may have [Pieces] of each list, so that a change need be looked for
/// only there. Lists with the same low bits share a cell, and nothing is removed, so its owner fills
/// it anew once it is crowded. Not thread-safe.
final class CutLists {
  private static final int CELLS_A_LIST = 8;

  /// A bit for each depth.
  private char[] cells = new char[1];

  /// How many more bits may be set.
  private int room;

  /// Never has the bit of a whole list.
  int depthsOf(int segment) {
    return cells[segment & (cells.length - 1)];
  }

  /// Notes a piece that is not whole, and returns false if that has made it crowded.
  boolean add(int segment, int piece) {
    int bit = 1 << Pieces.depthOf(piece);
    room -= (depthsOf(segment) & bit) == 0 ? 1 : 0;
    cells[segment & (cells.length - 1)] |= (char) bit;
    return room >= 0;
  }

  void clear() {
    makeRoom(0);
  }

  /// Empties it, and makes room for twice as many lists.
  void makeRoom(int lists) {
    cells = new char[Integer.highestOneBit(Math.max(1, 2 * CELLS_A_LIST * lists))];
    room = 2 * lists;
  }
}
