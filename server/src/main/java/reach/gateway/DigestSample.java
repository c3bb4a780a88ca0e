package reach.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import reach.base.DigestCases;
import reach.base.IdRules;

/// The digests and UUIDs among one batch's households: the cases of those that it adds, and some of
/// those whose length has no case yet. Not thread-safe.
final class DigestSample {
  private static final int MOST_BYTES = 256 << 10;

  private final DigestCases settled;
  private final List<String> unsettled = new ArrayList<>();
  private int keptBytes;
  private long added;

  DigestSample(DigestCases settled) {
    this.settled = settled;
  }

  void add(byte[] bytes, int from, int length, boolean removes) {
    long bits = IdRules.caseBits(bytes, from, length);
    added |= removes ? 0 : bits;
    if (bits != 0 && keptBytes < MOST_BYTES && !settled.hasLengthsOf(new DigestCases(bits))) {
      unsettled.add(new String(bytes, from, length, US_ASCII));
      keptBytes += length;
    }
  }

  DigestCases added() {
    return new DigestCases(added);
  }

  List<String> unsettled() {
    return unsettled;
  }
}
