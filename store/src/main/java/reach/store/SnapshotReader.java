package reach.store;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import reach.question.Tally;

/// One group's live pairs at one snapshot, by segment (*lists*) and by household (*rows*). It shows
/// the same pairs however the store changes meanwhile. For one thread.
///
/// Households go by the store's own [numbers][HouseholdNumbers]. One that has a pair keeps its
/// number while this is open. Numbers differ between replicas, so they must not decide an answer.
public interface SnapshotReader extends AutoCloseable {
  /// What [#find] gives for a household that has no number.
  int ABSENT = -1;

  /// A household may be in every segment. A row of more than this many must be read by itself.
  int LONG_ROW = 1 << 18;

  /// Takes pairs as [keys][PairKeys], ascending within a call and from one call to the next.
  @FunctionalInterface
  interface Sink {
    /// The first `count` keys are the sink's to read and overwrite, until it returns. It must not
    /// read lists or rows meanwhile.
    void accept(long[] keys, int count);
  }

  long snapshot();

  /// A reader of the same pairs for another thread, if one is cheap to make. It need not be closed,
  /// and must not be used once this one is. It agrees with what [#numbersIn] has said so far.
  default Optional<SnapshotReader> fork() {
    return Optional.empty();
  }

  /// The households that have a live pair.
  long population();

  /// The live pairs.
  default long pairs() {
    return sums(0).total();
  }

  /// How many households a segment holds. One that was never seen holds none.
  int size(int segment);

  /// Many sizes, in any order. That may cost far less than asking for each.
  default int[] sizes(int[] segments) {
    return Arrays.stream(segments).map(this::size).toArray();
  }

  /// Sizes that may be those of a slightly later snapshot, for choosing how to read.
  default int[] approximateSizes(int[] segments) {
    return sizes(segments);
  }

  /// How much each segment's size, and the population, changed since an earlier snapshot. A segment
  /// whose size is the same may be left out.
  ///
  /// @param after 0, which gives the sizes, or else no older than the horizon
  Tally sums(long after);

  /// The same, but it tells `checkpoint` the tally's bytes as they grow, and ends if that throws.
  default Tally sums(long after, IntConsumer checkpoint) {
    return sums(after);
  }

  /// How many numbers a bucket has given out, from its first on. It does not change while this is
  /// open. Some of them may have no live pair.
  int numbersIn(int bucket);

  /// A household's number, or [#ABSENT]. One that has a number may still have no live pair.
  int find(long position, int placement);

  long position(int household);

  int placement(int household);

  /// How many segments hold a household.
  int degree(int household);

  /// Many degrees, as for [#sizes].
  default int[] degrees(int[] households) {
    return Arrays.stream(households).map(this::degree).toArray();
  }

  /// The degrees of a few thousand consecutive numbers at most, which have all been given out.
  default int[] degreesFrom(int household, int count) {
    return degrees(IntStream.range(household, household + count).toArray());
  }

  /// As [#approximateSizes]. A row that has become [long][#LONG_ROW] since is given as long.
  default int[] approximateDegrees(int[] households) {
    return degrees(households);
  }

  /// Reads distinct ascending segments' households in some buckets, as keys of segment and then
  /// household. Each stored block is decoded once a call, so ask for many at once. All that a call
  /// reads may be in memory together, so the caller bounds it, by [#size].
  ///
  /// @param endBucket the one after the last
  void lists(int[] segments, int firstBucket, int endBucket, Sink sink);

  /// Reads distinct ascending households' segments, as keys of household and then segment. The
  /// caller bounds a call as for [#lists], by [#degree]. A [long row][#LONG_ROW] that is asked for
  /// by itself comes in pieces, of which only one is in memory at a time.
  void rows(int[] households, Sink sink);

  /// As [#lists], for segments in any order and at least one bucket. Each list takes its segment's
  /// place in the buffer, perhaps as a bitmap. They may come from a cache, and be added to it.
  void readLists(int[] segments, int firstBucket, int endBucket, PairBuffer out);

  /// As [#readLists], for rows. None is a bitmap.
  void readRows(int[] households, PairBuffer out);

  /// How many of these segments' lists are in a cache, for choosing how to read.
  default int cachedLists(int[] segments) {
    return 0;
  }

  default int cachedRows(int[] households) {
    return 0;
  }

  /// How many pairs of rows this reader may add to a cache.
  default int cacheablePairs() {
    return 0;
  }

  /// About what share of the stored pairs cannot be in memory, from 0 to 1.
  default double shareOnDisk() {
    return 0;
  }

  @Override
  void close();
}
