package reach.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import reach.api.DigestForm;
import reach.api.DigestText;

/// The loader's one answer to whether two rows may be about the same pair.
///
/// A cluster may take a digest's cases and forms for one household, or keep them apart, and the
/// loader does not know which. So rows with one key keep their order, and a row is dropped only for
/// another that is spelled exactly like it.
final class PairKey {
  private static final byte CASE_BIT = 'a' - 'A';
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private PairKey() {}

  /// Millions of one segment's pairs are compared by it, so their households need all 64 bits.
  static long of(byte[] segment, byte[] household) {
    return 31 * HASHER.hashBytesToLong(segment) + ofHousehold(household);
  }

  /// The same for all spellings that a cluster may fold into one household, and rarely for others.
  static long ofHousehold(byte[] id) {
    byte[] bytes = DigestText.converted(id, DigestForm.HEX).clone();
    for (int at = 0; at < bytes.length; at++) {
      bytes[at] |= CASE_BIT;
    }
    return HASHER.hashBytesToLong(bytes);
  }
}
