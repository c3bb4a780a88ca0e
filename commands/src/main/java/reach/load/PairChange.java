package reach.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/// An add or a removal of one pair, with its IDs as CSV cells.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record PairChange(byte[] segment, byte[] household, boolean removes, @Nullable LocalDate day) {
  /// The same for all spellings that a cluster may fold into one pair, and rarely for others.
  /// Millions of one segment's pairs are compared by it, so their households need all 64 bits.
  long hash() {
    Hasher64 hasher = Hashing.xxh3_64();
    return 31 * hasher.hashBytesToLong(segment) + hasher.hashBytesToLong(Lanes.caseless(household));
  }
}
