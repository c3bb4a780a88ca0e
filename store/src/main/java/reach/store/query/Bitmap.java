package reach.store.query;

/// Some buckets of a dense list, as a [reach.store.PairBuffer] has them in `[from, to)`.
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Bitmap(int firstBucket, int endBucket, int[] words, int from, int to) {
  int length() {
    return to - from;
  }

  /// How many households it has.
  int size() {
    return Words.count(words, from, to);
  }
}
