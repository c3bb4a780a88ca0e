package reach.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/// An add or a removal of one pair, with its IDs as CSV cells.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record PairChange(byte[] segment, byte[] household, boolean removes, @Nullable LocalDate day) {
  /// See [PairKey].
  long key() {
    return PairKey.of(segment, household);
  }

  /// Both IDs, byte for byte.
  String spelling() {
    return new String(segment, ISO_8859_1) + ',' + new String(household, ISO_8859_1);
  }
}
