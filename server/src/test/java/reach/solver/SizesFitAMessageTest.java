package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reach.names.Dictionary;
import reach.plan.SizeTable;
import reach.rpc.Transport;
import reach.wire.WireWriter;

/// A gateway copies another's sizes in one message. This packs a fiftieth of the worst table.
class SizesFitAMessageTest {
  private static final int SCALE = 50;
  private static final long PAIRS = 3_000_000_000_000L;

  /// A block is as wide as its largest size needs. So the longest table spends all pairs on one
  /// segment in each block, and spreads them over the least sizes of two neighbouring widths.
  @Test
  void theMostSegmentsWithThreeTrillionPairs() {
    int blocks = Dictionary.MAX_NAMES / SCALE / WireWriter.PACKED_BLOCK;
    int lower = Integer.highestOneBit((int) (PAIRS / SCALE / blocks));
    long wider = PAIRS / SCALE / lower - blocks + 1;
    SizeTable table = new SizeTable();
    for (int block = 0; block < blocks; block++) {
      table.add(block * WireWriter.PACKED_BLOCK, block < wider ? 2 * lower : lower);
    }
    WireWriter out = new WireWriter();
    table.write(out);

    assertThat(table.pairs()).isGreaterThanOrEqualTo(PAIRS / SCALE);
    assertThat((long) out.size() * SCALE).isLessThan(Transport.MAX_MESSAGE_BYTES);
  }
}
