package reach.store.engine.read;

/// The [Pieces] that hold one range of several lists or rows, in their order.
final class WantedPieces {
  /// Where each list's or row's pieces start, and where the last one's end.
  final int[] starts;

  final int[] pieces;
  final int[] keys;

  WantedPieces(int[] majors, byte[] depths, MinorRange range) {
    starts = new int[majors.length + 1];
    for (int place = 0; place < majors.length; place++) {
      starts[place + 1] = starts[place] + Pieces.countIn(range, depths[place]);
    }
    pieces = new int[starts[majors.length]];
    keys = new int[pieces.length];
    for (int place = 0; place < majors.length; place++) {
      int piece = Pieces.holding(range.first(), depths[place]);
      for (int i = starts[place]; i < starts[place + 1]; i++, piece++) {
        pieces[i] = piece;
        keys[i] = Pieces.key(majors[place], piece);
      }
    }
  }
}
