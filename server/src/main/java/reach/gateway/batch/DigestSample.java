package reach.gateway.batch;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/// Some digests of one or more batches, by the form in which they came. Not thread-safe.
record DigestSample(LongSet inHex, LongSet inBase64) {
  /// Two such samples of the same 900M households still share a few.
  private static final int MOST_OF_A_FORM = 60_000;

  DigestSample() {
    this(new LongOpenHashSet(), new LongOpenHashSet());
  }

  /// What stands for a digest in either set.
  static long keyOf(byte[] digest) {
    return Hashing.xxh3_64().hashBytesToLong(digest);
  }

  void addAll(DigestSample other) {
    if (inHex.size() < MOST_OF_A_FORM) {
      inHex.addAll(other.inHex);
    }
    if (inBase64.size() < MOST_OF_A_FORM) {
      inBase64.addAll(other.inBase64);
    }
  }
}
