package reach.question;

import static reach.base.Checks.require;

import reach.sketch.Arc;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Says which households' rows to send. Some picks are cut into blocks, and a household's block is
/// that of the first pick that holds it, or one past the last.
///
/// @param ends the place among the picks after each block
/// @param thresholds for each block and one more, the sampling hash under which a row is sent
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Guide(int[] picks, int[] ends, long[] thresholds) {
  /// A block's number must fit a byte, and a row's mark.
  public static final int MAX_BLOCKS = 127;

  public static final Guide EVERY_ROW = new Guide(new int[0], new int[0], new long[] {Arc.CIRCLE});

  public Guide {
    require(
        ends.length <= MAX_BLOCKS && thresholds.length == ends.length + 1,
        "a guide needs a threshold for each block, and one more");
  }

  void write(WireWriter out) {
    NumberFormat.write(picks, out);
    NumberFormat.write(ends, out);
    out.writeLongs(thresholds);
  }

  static Guide read(WireReader in) {
    return new Guide(NumberFormat.read(in), NumberFormat.read(in), in.readLongs());
  }
}
