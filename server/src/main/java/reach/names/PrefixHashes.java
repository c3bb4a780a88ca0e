package reach.names;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.IntStream;

/// Tells which of many prefixes a name has, with one probe for each length that a prefix has.
///
/// A hash of the first `n` bytes chains the whole words before the last, so the hashes for all
/// lengths take one pass over the name. A bitmap that fits the processor's cache turns most of them
/// away. Immutable.
final class PrefixHashes {
  private static final int FILTER_BITS_PER_PREFIX = 32;

  private final SortedPrefixes prefixes;
  private final int[] lengths;
  private final long[] filter;
  private final Long2IntMap indexes;

  PrefixHashes(SortedPrefixes prefixes) {
    this.prefixes = prefixes;
    int count = prefixes.size();
    lengths = IntStream.range(0, count).map(prefixes::length).distinct().sorted().toArray();
    filter = new long[HashCommon.nextPowerOfTwo(1 + count * FILTER_BITS_PER_PREFIX / Long.SIZE)];
    indexes = new Long2IntOpenHashMap(count);
    indexes.defaultReturnValue(-1);
    for (int index = 0; index < count; index++) {
      long chain = 0;
      int at = 0;
      for (; prefixes.length(index) - at > Long.BYTES; at += Long.BYTES) {
        chain = hash(chain, prefixes.word(index, at), Long.BYTES);
      }
      long hash = hash(chain, prefixes.word(index, at), prefixes.length(index) - at);
      filter[cell(hash)] |= 1L << hash;
      indexes.put(hash, index);
    }
  }

  /// The index of the prefix that a name starts with, or -1.
  int prefixOf(byte[] name) {
    long chain = 0;
    int at = 0;
    long word = NameWords.word(name, at);
    for (int i = 0; i < lengths.length && lengths[i] <= name.length; i++) {
      while (lengths[i] - at > Long.BYTES) {
        chain = hash(chain, word, Long.BYTES);
        at += Long.BYTES;
        word = NameWords.word(name, at);
      }
      long hash = hash(chain, word, lengths[i] - at);
      int index = (filter[cell(hash)] & 1L << hash) == 0 ? -1 : indexes.get(hash);
      if (index >= 0) {
        // If two texts share a hash, a search settles it.
        return prefixes.compare(name, index) == 0 ? index : prefixes.search(name);
      }
    }
    return -1;
  }

  private int cell(long hash) {
    return (int) (hash >>> Integer.SIZE) & (filter.length - 1);
  }

  /// Adds the first bytes of a word to a chain.
  private static long hash(long chain, long word, int bytes) {
    long kept = bytes == 0 ? 0 : word >>> (Byte.SIZE * (Long.BYTES - bytes));
    return HashCommon.mix(chain + HashCommon.mix(kept) + bytes);
  }
}
