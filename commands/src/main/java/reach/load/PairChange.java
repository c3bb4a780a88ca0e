package reach.load;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import reach.wire.Checksum;

/// An add or a removal of one pair, with its IDs as CSV cells.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record PairChange(byte[] segment, byte[] household, boolean removes, @Nullable LocalDate day) {
  /// The same for all spellings that a cluster may fold into one pair, and rarely for others.
  long hash() {
    return (long) Checksum.of(segment) << Integer.SIZE
        | Integer.toUnsignedLong(Checksum.of(Lanes.caseless(household)));
  }
}
