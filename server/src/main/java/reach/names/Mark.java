package reach.names;

import com.dynatrace.hash4j.hashing.Hashing;

/// What a table holds when it has the names of the log's first `entries`, and no others.
///
/// @param chain the [#link]ed hash of those entries
record Mark(long entries, long chain, int names, long textBytes) {
  static final Mark START = new Mark(0, 0, 0, 0);

  static long link(long chain, byte[] entry) {
    return Hashing.komihash5_0(chain).hashBytesToLong(entry);
  }

  long locatorBytes() {
    return (long) names * NameText.LOCATOR_BYTES;
  }
}
