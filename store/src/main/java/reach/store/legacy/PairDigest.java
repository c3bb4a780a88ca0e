package reach.store.legacy;

import it.unimi.dsi.fastutil.HashCommon;

/// The count of a set of pairs, and the sum of their hashes. It does not depend on their order, and
/// the digests of disjoint sets add up.
record PairDigest(long pairs, long hash) {
  static final PairDigest EMPTY = new PairDigest(0, 0);

  static long hashOfHousehold(long position, int placement) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(position) + placement);
  }

  PairDigest plus(PairDigest other) {
    return new PairDigest(pairs + other.pairs, hash + other.hash);
  }

  static final class Builder {
    private long pairs;
    private long hash;

    void add(long hashOfHousehold, int segment) {
      pairs++;
      hash += HashCommon.murmurHash3(hashOfHousehold + segment);
    }

    PairDigest build() {
      return new PairDigest(pairs, hash);
    }
  }
}
